# Importing CSV exports

**Problem.** `01/02/2024` and `1,234` have two readings, and the wrong one corrupts a dataset without an
error. The cell that settles it may be the last of 50 million.

| Option | Verdict |
|---|---|
| Infer the format from the first rows | A file sorted by date can start with 12 days of ambiguous rows |
| Always require options | Refuses ordinary files |
| Read the file twice | Doubles the slowest part |
| **Stage both readings, and choose at the end of the file** | One pass. Without a deciding cell, the error names the line and the option |

Only the last was built. Each file decides for itself, because labels and events often come from different
programs. The standard `csv` module reads the rows: it gives line numbers, takes any encoding, and also serves
features.csv in processes that must not import Polars. The price is speed, 130,000 to 150,000 rows per CPU-second
when nearly every timestamp is distinct. An import runs once, so there is no vectorized path.

**Identifiers** are hashed instead of numbered. With row numbers, a later export would give a patient another
`subject_id` and move them between training and validation.

## What testing changed

- The first version refused any cell that contradicted `--number-format`. A file of decimal points with one
  mistyped `1,5` could then not be imported with or without the option. Now an unambiguous cell keeps its only
  reading, and the option is refused only if cells contradict it and none supports it.
- Sample files were rewritten in 256 ways in which people and spreadsheets save them. That led to a specific
  message for serial dates, to stripping NUL padding, to skipping a label file's total row, and to a fix for a
  crash when the summary printed Chinese text under an ASCII locale.
- Rules for a total row in features.csv and for Markdown fences were added, and later removed: no export has them.
- PhysioNet's set C, written with semicolons, decimal commas and `01.01.2000 00:07`, imports to bit-identical
  features.

## Silent misreads

| Misread | Cause | Now |
|---|---|---|
| `14.45` as 14:00:00.45; `2024-03-14+08:00` as 08:00 | `fromisoformat` accepts any separator and fractional hours | It gets only full ISO times. Other cells are split, and `strptime` reads the parts |
| A pH of `7.350` as 7350 | One list, `1,2`, settled the whole file | Evidence counts for its own code. Other codes need a cell with both marks, three codes, or the separator's usual convention; dots as grouping marks need the first, or both of the others |
| `00417` and `417` as two patients | Only labels without events were compared | All identifiers are compared. Merging by default was rejected: it cannot be undone, and hexadecimal `3e3` is not 3000. Removing all punctuation was rejected too, because it joins `003-11234` and `031-1234` |
| `03.04.2024` as 3 April beside `03.25.2024` | Dots were taken to mean day first | The column decides, as for `/` |
| Rows inside two stray quotes | Valid CSV | Refused if a line of the cell has the shape of the row. Refusing every multi-line cell would refuse clinical notes |
| `1,250` before an empty last column | Surplus empty cells were ignored | Only if every row has as many, and the value is not followed by digits |

On 3 million PhysioNet 2019 events the checks cost 23.6 to 24.5 CPU-seconds against 20.9 to 22.5 at 63de519 (three
alternating runs), with 0.69 to 0.73 GB against 0.83 to 0.87. The events are identical, also for the MIMIC-IV demo.

`dateutil.parser` was tried in place of the splitting. Of 8 spellings it refused 4, among them `2024年3月4日` and SAS's
`04MAR2024:15:06:00`, and misread 3: it completes `2024-02` and `08:30` from today's date, and reads `GMT+8` as -08:00.

## Times

Importing 3 million events of PhysioNet 2019 takes 24 to 25 CPU-seconds and 0.7 GB (three runs, `POLARS_MAX_THREADS=4`,
a shared and heavily loaded machine). Appending 100,000 rows to them took 5 CPU-seconds and 0.8 GB (one run). Memory
holds one shard of 2 million events, the identifiers and the imported labels.
