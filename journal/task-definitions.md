# Shared task definitions

## Problem

A task was only a name. Each hospital wrote its own labels, and they could disagree unnoticed.

## Design

**The format is that of ACES**, which MEDS users already have definitions in. SQL or Python would run the coordinator's code at a
hospital. ACES itself is no dependency: it needs another version of Polars, and has only binary labels. The extensions add the other four
task types, censoring, changes from a baseline, and repeated prediction times.

**A site accepts a hash**, because a definition chooses what is computed from its records. The hash ignores comments and descriptions.
The texts are in the settings, and no round's plan repeats them.

**Labels are derived for each event file.** A subject is in one file, so an append costs only the files that it changed. All definitions
share one read. The result is ordinary label files, so the minimum, the budget and the leak checks apply without new code.

**Unfinished follow-up gives no label.** A window that passes the end of the site's data would otherwise be a negative. Under a privacy
budget that end must not depend on another subject, so it is a file's modification time.

## Comparison with ACES 0.7.3

`benchmarks/aces_comparison.py` on the MIMIC-IV demo, with 5 fixed definitions and random ones. The first seed guided the fixes, and the
second was run afterwards.

| Run | Equal definitions |
|---|---|
| Seed 0, the first version | 45 of 65 |
| Seed 0, after fixes | 98 of 105, then 197 of 205 |
| Seed 1, the final version | 205 of 205 |

Two guesses were wrong: that a boundary without its event means no limit, and that an event at a boundary's own time needs both inclusive
flags. Two differences are deliberate, and the comparison allows for them. ACES's rows without a prediction time are omitted. And for
`start: end - 6h` with `index_timestamp: end`, ACES gives the window's start.

## Cost

`benchmarks/label_derivation.py`, 200,000 stays and 40 million events, CPU time of one run with 3 threads on an overloaded Xeon. The peak
memory is 0.4 GB.

| Step | Measured | At 1 million stays, calculated |
|---|---|---|
| Reading the events once | 6.0 s | 30 s |
| Kidney injury | 26 s | 130 s |
| All six templates | 52 s | 260 s |
| Nothing changed | 0.0 s | |
| A night that changed about 100 files | 15.7 s | The same |

The aim was about one pass over the events for a definition. A definition alone takes four times a bare read, and each of six together
1.4 times. For comparison, a site's first load of its features took 655 s at that size.

## Not done

No template is clinically validated. That of sepsis is a surrogate, and has no positive label in the samples, which lack the LOINC code of
a blood culture. Only constructed events test it.
