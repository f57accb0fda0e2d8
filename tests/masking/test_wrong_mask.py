"""One site whose mask differs from its seeds' streams in a residue that no range proof opens."""

import functools
from unittest import mock

import pytest

from mtfed.aggregation.answers import combine_answers
from mtfed.masking import envelopes
from mtfed.protocol.base import encode
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.errors import FaultySiteError
from mtfed.protocol.masking import KEY_HOLDER_COUNT
from mtfed.simulation.cluster import ClusterOptions
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from tests.cluster.broken_builds import sending_wrong_streams
from tests.masking.faults import corrupt_stream, run_faulty_round
from tests.masking.test_protocol import create_round

FAULTY_SITE_ID = "site-002"


def test_a_site_with_a_wrong_mask_in_packed_residues_is_named(small_cohort):
    configuration = read_toml(small_cohort / "federation.toml", FederationConfiguration)
    (definition, model), settings = define_federation(configuration), configuration.get_settings()
    datasets = load_sites(small_cohort / "sites", definition, settings)
    federation = InProcessFederation(definition, model, settings=settings, datasets=datasets)
    create_mask = envelopes.create_mask

    def create_wrong_mask(terms, seeds, name, *arguments, **options):
        mask = create_mask(terms, seeds, name, *arguments, **options)
        if terms.segments[name].packed_length:
            mask.residues[0] ^= 1
        return mask

    patch_mask = functools.partial(mock.patch.object, envelopes, "create_mask", create_wrong_mask)
    outcomes = [run_faulty_round(federation, FAULTY_SITE_ID, context=patch_mask) for _ in range(7)]
    assert any(FAULTY_SITE_ID in named_sites for _, named_sites in outcomes), outcomes
    assert outcomes[-1][0], "the last round was refused"


@pytest.mark.parametrize("seed_index", range(KEY_HOLDER_COUNT))
@pytest.mark.parametrize(("name", "index"), [("", 7), ("", -1), ("common", 56), ("rare", 0), ("rare", -1)])
def test_both_key_holders_of_a_wrong_stream_name_its_site(name, index, seed_index):
    masked_round = create_round(site_count=3)
    with corrupt_stream(name, seed_index, index=index):
        masked_round.add_site({"common": 11, "rare": 11})
    masked_round.add_site({"common": 11, "rare": 11})
    answers = [masked_round.request_answer(item) for item in range(KEY_HOLDER_COUNT) if item != seed_index]
    with pytest.raises(FaultySiteError) as refusal:
        combine_answers(masked_round.terms, list(map(encode, answers)), ["common", "rare"])
    assert refusal.value.site_ids == ["site-3"]


async def test_a_site_with_a_wrong_stream_is_suspended_and_the_rounds_continue(start_cluster):
    options = ClusterOptions(site_modules=[sending_wrong_streams.__name__])
    cluster = await start_cluster(site_count=5, options=options, minimum_site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    assert [result.version is None for result in await cluster.admin.get_rounds(1)] == [True, False]
    status = await cluster.admin.get_status()
    assert [site.site_id for site in status.sites if site.is_suspended] == [sending_wrong_streams.SITE_ID]
    assert not any("are avoided" in alert for replica in status.replicas for alert in replica.alerts)
