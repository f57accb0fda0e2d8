"""The fixed functions of a series that the input layer of a built-in encoder reads."""

import pytest
import torch

from mtfed.data.features import BIRTH_CODE, CHANNEL_COUNT, LAST, LOG_COUNT, VALUE_LIMIT
from mtfed.model.encoders.architectures import WideEncoder
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.series_basis import BASIS_SIZE, SeriesBasis
from mtfed.protocol.definition import FeatureSpec


def compute_curves(mean, std, standardized_values):
    """Return the sigmoids of the last value."""
    rows = torch.zeros(len(standardized_values), 1, CHANNEL_COUNT)
    rows[:, 0, LAST], rows[:, 0, LOG_COUNT] = standardized_values, 1
    basis = SeriesBasis([FeatureSpec(code="code", mean=mean, std=std)])
    return basis.compute_values(Batch.from_dense(rows))[:, :4]


@pytest.mark.parametrize(
    ("mean", "std"), [(0, 1), (7.4, 0.07), (1.4, 1.4), (-44, 88), (-0.6, 4), (1e-300, 1e300), (1e300, 1e-300)]
)
def test_the_curves_rise_with_the_value_under_any_scaling(mean, std):
    curves = compute_curves(mean, std, torch.linspace(-VALUE_LIMIT, VALUE_LIMIT, 101))
    assert (curves.diff(dim=0) > -1e-4).all()
    assert (curves[-1] - curves[0] > 0.5).all()


def test_the_curves_resolve_the_low_values_of_a_skewed_code():
    low, higher, high, highest = compute_curves(1.4, 1.4, (torch.tensor([0.7, 1.0, 6.0, 6.3]) - 1.4) / 1.4)
    assert (higher - low).sum() > 10 * (highest - high).sum()


def test_the_curves_do_not_depend_on_the_unit():
    values = torch.linspace(-1, 3, 9)
    torch.testing.assert_close(compute_curves(1.4, 1.3, values), compute_curves(123.76, 114.92, values))


def test_only_a_code_with_a_quantity_has_rows_for_the_basis():
    features = [
        FeatureSpec(code="lactate", mean=2, std=2),
        FeatureSpec(code="diagnosis"),
        FeatureSpec(code="culture", mean=0.2, std=0.4, kind="flag"),
        FeatureSpec(code=BIRTH_CODE),
    ]
    row_counts = Encoder("small", features).module.code_rows.row_counts
    assert (row_counts - 6).tolist() == [BASIS_SIZE, 0, 0, BASIS_SIZE]


def test_a_code_without_a_value_has_two_rows_in_40m_which_a_migration_pairs_by_their_filters():
    features = [FeatureSpec(code="culture", mean=0.2, std=0.4, kind="flag"), FeatureSpec(code="diagnosis")]
    compact, full = WideEncoder(features), WideEncoder(features, is_compact=False)
    assert compact.code_rows.row_counts.tolist() == [6, 2]
    pairs = full.code_rows.pair_rows(compact.code_rows, {0: 0, 1: 1})
    assert pairs == [*((row, row) for row in range(6)), (10, 6), (11, 7)]
    batch = Batch.from_dense(torch.rand(3, 2, CHANNEL_COUNT))
    source_rows, target_rows = map(list, zip(*pairs, strict=True))
    expected = full.compute_layer_inputs(batch)[:, source_rows]
    torch.testing.assert_close(compact.compute_layer_inputs(batch)[:, target_rows], expected)


def test_40m_reads_a_schema_in_which_no_code_has_a_value():
    module = WideEncoder([FeatureSpec(code="diagnosis"), FeatureSpec(code="procedure")])
    assert module.compute_layer_inputs(Batch.from_dense(torch.rand(3, 2, CHANNEL_COUNT))).shape == (3, 4)
