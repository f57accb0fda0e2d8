"""An earlier release has not recorded the sites that a head was fitted to."""

from tests.aggregation.directives import convert_to_release_state
from tests.aggregation.federation import SITE_IDS
from tests.aggregation.test_schedule import ValidatingFederation
from tests.support.open_bugs import mark_open_bug


def test_a_site_that_is_excluded_at_the_upgrade_returns_without_a_cycle():
    federation = ValidatingFederation()
    federation.finish_cycle()
    federation.manifest = convert_to_release_state(federation.manifest)
    label_counts = federation.label_counts.pop(SITE_IDS[0])
    assert federation.run_rounds(1) == []
    federation.label_counts[SITE_IDS[0]] = label_counts
    assert federation.run_rounds(3) == [] and not federation.manifest.stale_tasks


@mark_open_bug("each member at the upgrade counts as fitted, so a challenger gains nothing by including it")
def test_a_site_that_joined_after_the_last_cycle_of_an_earlier_release_starts_one():
    federation = ValidatingFederation()
    label_counts = federation.label_counts.pop(SITE_IDS[0])
    federation.finish_cycle()
    federation.label_counts[SITE_IDS[0]] = label_counts
    federation.run_rounds(1)
    federation.manifest = convert_to_release_state(federation.manifest, next_reason=None)
    assert federation.run_rounds(3)
