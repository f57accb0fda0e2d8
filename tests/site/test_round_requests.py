"""A site wakes an idle federation once for each change."""

from mtfed.site.rounds.requests import RoundRequests


def test_a_site_requests_a_round_after_a_load_and_after_one_absence_but_not_after_further_ones():
    requests, admission = RoundRequests(), object()

    def poll(last_round):
        requests.record_idle_poll(admission, last_round)
        return requests.round_number

    assert poll(30) == 31
    requests.record_update(admission, 31)
    assert [poll(last_round) for last_round in (31, 32, 33, 34)] == [31, 33, 33, 33]
    admission = object()
    assert poll(34) == 35
