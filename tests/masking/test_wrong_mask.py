"""One site whose mask differs from its seeds' streams in a packed residue, which no range proof covers."""

import functools
from unittest import mock

import pytest

from mtfed.masking import envelopes
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from tests.masking.faults import run_faulty_round

FAULTY_SITE_ID = "site-002"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every round is refused, and no site is named")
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
