"""A site wakes an idle federation for each change, and ever more seldom while it keeps missing rounds."""

from mtfed.site.rounds.requests import RoundRequests


def test_a_site_requests_a_round_after_each_load_but_not_after_its_own_update():
    requests, admission = RoundRequests(), object()
    requests.record_idle_poll(admission, 30, now=0)
    assert requests.round_number == 31
    requests.record_update(admission, 31)
    requests.record_idle_poll(admission, 31, now=1000)
    assert requests.round_number == 31
    requests.record_idle_poll(object(), 31, now=1001)
    assert requests.round_number == 32


def test_a_site_that_misses_every_round_doubles_the_interval_of_its_requests():
    requests, admission, request_times = RoundRequests(), object(), []
    requests.record_update(admission, 30)
    for now in range(1000):
        requests.record_idle_poll(admission, 31 + now, now)
        request_times += [now] * (requests.round_number == 32 + now)
    assert request_times == [0, 15, 45, 105, 225, 465, 945]
