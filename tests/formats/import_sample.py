"""Directories that one release has imported, with the features and labels that a release reads from them.

    python -m tests.formats.import_sample RELEASE COMMIT [READER_COMMIT]

adds the sample of `RELEASE`, written by the source at `COMMIT`. The samples of releases up to 0.4.3 have the
results of 0.4.3. All patients are generated.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.formats.import_exports import CASES, write_exports, write_foreign_directory

SAMPLE_DIRECTORY = Path(__file__).with_name("import_samples")
_MAPPING = """local_code,unit,code,factor,offset,verified
CREA,umol/L,LAB//CREATININE,0.011312,,
DOB,,MEDS_BIRTH,,,
BED,,,,,
"""
_STATED_ZONES = {
    "stated_east": {"utc_offset_seconds": 28800, "time_zone": "Asia/Shanghai"},
    "stated_west": {"utc_offset_seconds": -18000, "time_zone": "America/New_York"},
    "stated_offset": {"utc_offset_seconds": -21600},
}


def _run_python(source_directory, *arguments):
    environment = os.environ | {"PYTHONPATH": str(source_directory)}
    subprocess.run([sys.executable, *map(str, arguments)], env=environment, check=True)


def _extract_source(commit, directory):
    archive = subprocess.run(["git", "archive", commit, "src"], check=True, capture_output=True).stdout
    directory.mkdir()
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory / "src"


def _import_case(source_directory, release, case, directory):
    """Write `directory`/meds and features.csv, and keep the imported files in `directory`/exports."""
    meds, can_append = directory / "meds", release >= (0, 2, 0)

    def import_export(day, *options):
        events, *labels = write_exports(
            directory / "exports" / str(day), case, day, is_first_release=not can_append
        )
        options += tuple(argument for path in labels for argument in ("--labels", path))
        options += ("--time-unit", "hours") if case == "relative" else ()
        _run_python(
            source_directory, "-m", "mtfed", "data", "import", events, *options, "--output-directory", meds
        )

    mapping_path = directory / "mapping.csv"
    mapping_path.parent.mkdir(parents=True)
    mapping_path.write_text(_MAPPING)
    options = ("--mapping", mapping_path) if can_append else ()
    if case == "foreign":
        write_foreign_directory(meds)
        options += ("--append",)
    import_export(0, *options)
    if case in _STATED_ZONES:
        path = meds / "metadata/import.json"
        record = json.loads(path.read_bytes()) if path.exists() else {}
        # Only 0.4.3 knows `time_zone`, so the others append before it is stated.
        if release < (0, 4, 3) and can_append:
            import_export(1, "--append")
        path.write_text(json.dumps(record | _STATED_ZONES[case]))
    if can_append and (case not in _STATED_ZONES or release >= (0, 4, 3)):
        import_export(1, "--append", *(("--dated-results", "replace") if release >= (0, 4, 3) else ()))
    (meds / "labels/stay/unit.txt").write_text("days\n")


def main(release, commit, reader_commit=None):
    version = tuple(map(int, release.split(".")))
    with tempfile.TemporaryDirectory() as name:
        source = _extract_source(commit, Path(name, "writer"))
        reader_source = _extract_source(reader_commit or commit, Path(name, "reader"))
        for case in CASES:
            if version < (0, 2, 0) and case in ("relative", "foreign"):
                continue
            directory = Path(name, "sample", case)
            _import_case(source, version, case, directory)
            schema_source = reader_source if case in _STATED_ZONES else source
            arguments = ("data", "schema", directory / "meds", "--output", directory / "features.csv")
            _run_python(schema_source, "-m", "mtfed", *arguments)
            if version < (0, 3, 0):  # The upgrade step for words that these releases stored without numbers.
                mapping = _MAPPING if version >= (0, 2, 0) else _MAPPING.splitlines(keepends=True)[0]
                (directory / "meds/metadata/code_mapping.csv").write_text(
                    f"{mapping}CULTURE,,CULTURE,,,yes\n"
                )
            if version >= (0, 5, 0) and case == "relative":  # A privacy budget needs its rules stated.
                _run_python(source, "-m", "mtfed", "data", "prepare", directory / "meds", "--accept")
            _run_python(reader_source, Path(__file__).with_name("import_results.py"), directory)
        SAMPLE_DIRECTORY.mkdir(exist_ok=True)
        with tarfile.open(SAMPLE_DIRECTORY / f"{release}.tar.xz", "x:xz") as archive:  # Never replaced.
            archive.add(Path(name, "sample"), ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
