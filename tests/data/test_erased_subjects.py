"""An erased patient stays erased."""

import polars as pl
import pytest

from mtfed.data.importing.erasure import erase_subjects, unblock_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.meds.identifiers import map_identifier
from mtfed.protocol.errors import DataError


def import_subjects(tmp_path, identifiers, day=1, **options):
    for name, header, cells in (("events", "time,code", "K"), ("death", "prediction_time,label", "1")):
        lines = (f"{identifier},2024-01-0{day} 08:00,{cells}\n" for identifier in identifiers)
        (tmp_path / f"{name}.csv").write_text(f"subject_id,{header}\n" + "".join(lines))
    labels, options = [LabelSource(tmp_path / "death.csv")], ImportOptions(is_append=True, **options)
    return import_csv([tmp_path / "events.csv"], tmp_path / "meds", labels=labels, options=options)


def list_stored_subjects(directory):
    tables = map(pl.read_parquet, directory.rglob("*.parquet"))
    return {subject for table in tables for subject in table.get_column("subject_id", default=[])}


@pytest.mark.parametrize("identifier", ["7654321", "MRN-7654321"])
def test_no_import_adds_an_erased_patient_until_it_is_unblocked(tmp_path, identifier):
    directory, subject_id = tmp_path / "meds", map_identifier(identifier)
    import_subjects(tmp_path, ["1", identifier])
    import_subjects(tmp_path, ["1"], day=2)
    erase_subjects(directory, [str(subject_id)])
    undo_batch(directory)
    summary = import_subjects(tmp_path, ["2", identifier], day=3)
    assert [file.diagnostics["skipped: the patient was erased"].row_count for file in summary.files] == [1, 1]
    import_subjects(tmp_path, [identifier], day=4)
    assert list_stored_subjects(directory) == {1, 2}
    for path in filter(lambda path: path.is_file(), directory.rglob("*")):
        assert not any(str(text).encode() in path.read_bytes() for text in ("7654321", subject_id)), path
    unblock_subjects(directory, [identifier])
    import_subjects(tmp_path, ["2", identifier], day=3)
    assert list_stored_subjects(directory) == {1, 2, subject_id}
    with pytest.raises(DataError, match="has no erased subject"):
        unblock_subjects(directory, [identifier])


def test_another_spelling_of_an_erased_patient_needs_an_answer(tmp_path):
    import_subjects(tmp_path, ["1", "mrn-00417"])
    erase_subjects(tmp_path / "meds", ["mrn-00417"])
    with pytest.raises(DataError, match="'MRN417' may be another spelling of an erased patient"):
        import_subjects(tmp_path, ["MRN417"])
    assert import_subjects(tmp_path, ["MRN417"], similar_identifiers="same").subject_count == 1
    assert import_subjects(tmp_path, ["MRN417"], similar_identifiers="distinct").subject_count == 2
