"""A power loss at all sites closes no connection."""

from mtfed.protocol.site_api import Caller
from tests.coordinator.test_key_holder_selection import Sites, can_answer, create_context
from tests.support.open_bugs import check_setup, mark_open_bug


@mark_open_bug("a silent site counts as running until its timeout, which ends after the refusal")
def test_the_round_after_a_refusal_does_not_name_other_sites_that_have_lost_power():
    sites = Sites(dict.fromkeys("abcdef"))
    for site_id in "abcdef":
        sites.table.record_delivery(Caller(site_id=site_id, known_version=None, instance_id=1), 1)
    holders = sites.select_holders()
    is_refused = not can_answer(holders, (), sites.table, create_context(9), "continuous")
    check_setup(is_refused, "the round still waits for its key holders")
    assert sites.select_holders(now=9, refusal_counts={holder.site_id: 1 for holder in holders}) is None
