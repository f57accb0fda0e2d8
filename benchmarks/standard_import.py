"""Time and peak memory of importing copies of an OMOP or FHIR export, and of appending them again.

python -m benchmarks.standard_import omop|fhir DIRECTORY [--copy-counts 1 10]
"""

import argparse
import re
import shutil
import tempfile
from pathlib import Path

from benchmarks.nightly_import import measure_command

FHIR_IDENTIFIER = re.compile(rb'("id": ?"|"reference": ?"[A-Za-z]+/)')


def write_omop_copy(path: Path, output_path: Path, index: int) -> None:
    """The cells before `person_id` are numbers, and so have no comma."""
    with path.open("rb") as file, output_path.open("wb") as output:
        output.write(header := next(file))
        names = header.lower().rstrip().split(b",")
        if b"person_id" not in names:
            output.writelines(file if index == 0 else ())
            return
        column = names.index(b"person_id")
        for cells in (line.split(b",", column + 1) for line in file):
            cells[column] = b"%d" % (int(cells[column]) ^ index)
            output.write(b",".join(cells))


def write_fhir_copy(path: Path, output_path: Path, index: int) -> None:
    with path.open("rb") as file, output_path.open("wb") as output:
        output.writelines(FHIR_IDENTIFIER.sub(rb"\g<1>%d-" % index, line) for line in file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("format", choices=["omop", "fhir"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--copy-counts", type=int, nargs="+", default=[1, 10])
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    write_copy, pattern = (
        (write_omop_copy, "*.csv") if arguments.format == "omop" else (write_fhir_copy, "*.ndjson")
    )
    for count in arguments.copy_counts:
        with tempfile.TemporaryDirectory() as name:
            (export := Path(name, "export")).mkdir()
            for path in arguments.directory.rglob(pattern):
                for index in range(count):
                    write_copy(path, export / f"{path.stem}_{index}{path.suffix}", index)
            print(f"{count} copies, {sum(path.stat().st_size for path in export.iterdir()) / 1e6:.0f} MB")
            output = Path(name, "meds")
            command = [
                "import",
                "--format",
                arguments.format,
                export,
                "--append",
                "--output-directory",
                output,
            ]
            for _ in range(arguments.repeat_count):
                for step in ("import", "repeat"):
                    print(f"  {step} {measure_command('mtfed', command)}", flush=True)
                shutil.rmtree(output)


if __name__ == "__main__":
    main()
