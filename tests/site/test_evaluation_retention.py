"""A tagged version keeps its evaluation."""

import pytest

from mtfed.admin.evaluation import evaluate_version, read_model_card


@pytest.mark.parametrize("last_version", [2, 3])
async def test_evaluations_of_a_moving_tag_do_not_drop_that_of_another_tag(
    start_federation, monkeypatch, last_version
):
    """The index has 2 entries instead of 64."""
    monkeypatch.setattr("mtfed.aggregation.evaluation.MAXIMUM_INDEX_LENGTH", 2)
    federation = await start_federation(last_version=3)
    federation.start_site(await federation.enroll_site())
    await federation.wait_for_version(3)
    await federation.apply_settings(last_version=None)
    for version in range(1, last_version + 1):
        await federation.admin.set_tag("candidate" if version > 1 else "clinical", version, allows_move=True)
        await evaluate_version(federation.admin, version)
    assert (await read_model_card(federation.admin, 1)).evaluation_version is not None
