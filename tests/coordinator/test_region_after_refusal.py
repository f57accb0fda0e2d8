"""The key holders' regions after a round that was refused because two of them restarted."""

from mtfed.coordinator.rounds.key_holders import KeyHolderHistory
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.masking import MaskingTerms
from tests.coordinator.test_key_holder_selection import Sites

REGIONS = {f"site-{index}": region for index, region in enumerate(["east"] * 3 + ["west"] * 3 + ["north"])}


def test_restarted_key_holders_do_not_leave_two_in_one_region():
    sites, history = Sites(dict.fromkeys(REGIONS, 100_000)), KeyHolderHistory()
    holders = sites.select_holders(regions=REGIONS)
    history.last_terms = MaskingTerms(
        round_number=1, base_model_hash="0" * 64, key_holders=holders, pooled_tasks=(), segments={}
    )
    history.answered_sites = [holder.site_id for holder in holders if REGIONS[holder.site_id] == "east"]
    history.record_outcome(1, RefusalReason.KEY_HOLDERS_LOST)

    later_holders = sites.select_holders(regions=REGIONS, refusal_counts=history.count_refusals(12))
    assert sorted(REGIONS[holder.site_id] for holder in later_holders) == ["east", "north", "west"]
