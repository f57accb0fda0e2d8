"""Which versions are served with a mapping line that the site has edited and then trained with."""

import pytest
from msgspec.structs import replace

from mtfed.data.rules.records import MappingRecord
from mtfed.protocol.definition import FeatureSpec
from mtfed.site.schema_history import (
    AcceptedMapping,
    SchemaHistory,
    TrainedEdit,
    read_schema_history,
    record_first_update,
)
from mtfed.site.state import SiteState, encode_file
from tests.aggregation.federation import Federation


@pytest.mark.parametrize(
    ("epoch", "version", "expected_factor"), [(1, 50, 1), (1, 71, 0.45), (2, 21, 1), (2, 22, 0.45)]
)
def test_an_edit_applies_to_the_versions_of_a_restored_federation(tmp_path, epoch, version, expected_factor):
    state, features = SiteState(tmp_path), (FeatureSpec(code="WEIGHT", mean=80, std=20),)
    line = MappingRecord(local_code="WEIGHT", code="WEIGHT", factor=1)
    edits = (TrainedEdit(lines=(replace(line, factor=0.45),)),)
    accepted = AcceptedMapping(features=features, mapping=(line,), edits=edits)
    history = SchemaHistory(features=features, tasks={}, accepted=(accepted,))
    state.schema_history_path.parent.mkdir(exist_ok=True)
    state.schema_history_path.write_bytes(encode_file(history))
    for base in [(1, 70), (1, 75), (2, 21), (2, 30)]:
        record_first_update(state, *base)

    manifest = Federation().manifest
    heads = {task: replace(head, changed_version=version) for task, head in manifest.heads.items()}
    mapping = (
        read_schema_history(state).accepted[0].create_mapping(replace(manifest, epoch=epoch, heads=heads))
    )
    assert [line.factor for line in mapping.records] == [expected_factor]
