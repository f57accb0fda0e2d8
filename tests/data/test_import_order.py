"""Any sequence of late, repeated, undone and killed imports equals one import of the same exports.

`MTFED_EXAMPLE_COUNT` runs more seeds.
"""

import os
import random
import shutil
import subprocess
import sys
from datetime import timedelta

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.importing.undo import undo_batch
from mtfed.data.meds.directory import list_event_files
from mtfed.data.store.batches import list_batch_numbers
from mtfed.protocol.errors import DataError
from tests.data.changing_records import START_TIME, SUBJECTS, create_history, write_export
from tests.data.samples import read_events
from tests.support.open_bugs import create_open_case

DAY_COUNT, STEP_COUNT = 5, 10
PREDICTION_TIMES = [START_TIME + timedelta(hours=hours, minutes=30) for hours in range(24 * DAY_COUNT)]
STYLES = ["table", "table_issued", "fhir", "fhir_issued", "omop", "omop_renumbered"]
KILLING_PROGRAM = """
import itertools, os, sys
from mtfed.cli.main import main
counter, index = itertools.count(), int(sys.argv.pop(1))
def kill_at_rename(event, values):
    if event == "os.rename" and ".pyc" not in str(values[1]) and next(counter) == index:
        os.kill(os.getpid(), 9)
sys.addaudithook(kill_at_rename)
main()
"""


def list_known_events(directory):
    """List the events that count at each of `PREDICTION_TIMES`."""
    events = read_events(directory)
    end_time = pl.col("superseded_time") if "superseded_time" in events else pl.lit(None, pl.Datetime("us"))
    rows = events.select("time", "subject_id", "code", pl.col("numeric_value").fill_null(0), end_time).rows()
    return {
        now: sorted(row[:-1] for row in rows if row[0] <= now and not (row[-1] and row[-1] <= now))
        for now in PREDICTION_TIMES
    }


class ImportSequence:
    def __init__(self, root, style, seed):
        self.root, self.style, self.directory = root, style, root / "meds"
        self.generator = generator = random.Random(f"{style} {seed}")
        self.options = {"source_format": style.partition("_")[0], "is_append": True}
        self.exports, self.paths, self.labels = [], [], []
        self.imported_days, self.steps = [], []
        """The day of each batch's export, and a log for the failure's message."""
        for day, records in enumerate(create_history(generator, DAY_COUNT, style)):
            overlap = DAY_COUNT if style == "omop_renumbered" else generator.choice([0, 1, DAY_COUNT])
            self.exports.append([item for item in records.values() if item.day >= day - overlap])
            path = write_export(
                root / f"day_{day}", style, self.exports[-1], day * (style == "omop_renumbered")
            )
            self.labels.append(
                {subject: generator.randint(0, 1) for subject in generator.sample(SUBJECTS, 2)}
            )
            lines = (f"{subject},2024-03-01,{label},{day}\n" for subject, label in self.labels[-1].items())
            (label_path := root / f"labels_{day}.csv").write_text(
                "subject_id,prediction_time,label,export_number\n" + "".join(lines)
            )
            self.paths.append((path, label_path))
            for file_path in (path, label_path, *path.glob("*")) if seed % 2 else ():  # Or else a copy.
                os.utime(file_path, ((START_TIME + timedelta(days=day + 1)).timestamp(),) * 2)

    def import_export(self, day):
        """Answer each question truthfully. A refused import must change nothing."""
        (path, label_path), answers = self.paths[day], {}
        while True:
            try:
                options = ImportOptions(**self.options, **answers)
                import_csv([path], self.directory, labels=[LabelSource(label_path, "task")], options=options)
                break
            except DataError as error:
                is_late = day < max(self.imported_days)
                answer = {"export_order": "older"} if "--export-order" in str(error) and is_late else {}
                answer |= {"changed_results": "replace"} if "--changed-results" in str(error) else {}
                assert answer.keys() - answers.keys(), (self.steps, error)
                answers |= answer
        self.imported_days.append(day)

    def undo_import(self):
        undo_batch(self.directory)
        self.imported_days.pop()

    def kill_command(self, *arguments):
        index = self.generator.randint(0, 3)
        result = subprocess.run([sys.executable, "-c", KILLING_PROGRAM, str(index), "data", *arguments])
        list_event_files(self.directory)
        return result.returncode

    def kill_import(self, day):
        path, label_path = self.paths[day]
        options = ["--format", self.options["source_format"], "--labels", f"task={label_path}", "--append"]
        self.kill_command("import", path, *options, "--output-directory", self.directory)
        self.imported_days += [day] * (len(list_batch_numbers(self.directory)) - len(self.imported_days))

    def kill_undo(self):
        if self.kill_command("undo", self.directory):
            undo_batch(self.directory)
        self.imported_days.pop()

    def check_directory(self):
        """One export has the last imported version of each record, or each version that has a time."""
        days, versions, labels = sorted(set(self.imported_days)), {}, {}
        for day in days:
            labels |= self.labels[day]
            for item in self.exports[day]:
                has_time = self.style.endswith("issued") and item.kind == "result"
                versions[item.number, has_time and item.day] = item
        (root := self.root / "expected").mkdir()
        path = write_export(root / "export", self.style, versions.values())
        import_csv([path], root / "meds", options=ImportOptions(**self.options))
        assert list_known_events(self.directory) == list_known_events(root / "meds"), self.steps
        stored = pl.read_parquet(self.directory / "labels/task").select("subject_id", "boolean_value").rows()
        assert sorted(stored) == sorted(labels.items()), self.steps
        assert len(list_batch_numbers(self.directory)) == len(self.imported_days), self.steps
        shutil.rmtree(root)

    def run_steps(self):
        generator = self.generator
        kill_index = generator.randrange(1, STEP_COUNT)
        for index in range(STEP_COUNT):
            missing_days = [day for day in range(DAY_COUNT) if day not in self.imported_days]
            day = generator.choice(missing_days * 3 + self.imported_days)
            is_undo = len(self.imported_days) > 1 and generator.random() < (
                0.5 if index == kill_index else 0.2
            )
            if is_undo:
                action, arguments = self.kill_undo if index == kill_index else self.undo_import, ()
            else:
                action, arguments = self.kill_import if index == kill_index else self.import_export, (day,)
            self.steps.append((action.__name__, *arguments))
            action(*arguments)
            self.check_directory()


@pytest.mark.parametrize("seed", range(int(os.environ.get("MTFED_EXAMPLE_COUNT", 2))))
@pytest.mark.parametrize("style", STYLES)
def test_any_sequence_of_imports_equals_one_import_in_the_true_order(tmp_path, style, seed):
    ImportSequence(tmp_path, style, seed).run_steps()


@pytest.mark.parametrize(
    ("seed", "days"),
    [
        (3, (1, 0, 2, 3, 2)),
        create_open_case(7, (0, 4, 1, 0, 4), reason="the repeated file shows no renumbering of its patient"),
    ],
)
def test_a_renumbered_export_that_is_imported_again_raises_no_question_about_visits(tmp_path, seed, days):
    sequence = ImportSequence(tmp_path, "omop_renumbered", seed)
    for day in days:
        sequence.import_export(day)
    sequence.check_directory()
