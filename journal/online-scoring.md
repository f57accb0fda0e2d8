# Scoring one patient

## Problem

A ward system needs one patient's prediction in milliseconds, equal to what `predict` writes. Reading one patient by the rules took 19 ms,
nearly all of it in the planning of Polars queries.

## Options

| Option | Decision |
|---|---|
| A second, small reader for requests | No. The rules for times, units and words would exist twice, and a difference is a wrong prediction |
| A temporary MEDS directory for each request | No: files of patient data, and far too slow |
| The same rules on NumPy arrays, with each rule on text evaluated once per distinct text and cached | Chosen |

Measured: one patient takes 2.1 ms. 1.9 and 3.5 million events take 0.72 and 1.32 CPU seconds, against 0.72 and 1.36 before. On 1,993 random
frames, the old and the new code gave the same rows, except that the fillers 99999999 and 999999999 are now recognized in float32.

## The server

- It scores in the event loop. A thread would only add waits for the GIL, and several processes scale further.
- A request reads the current model once, so no lock is needed to keep an answer of one version.
- The adaptation to a new version runs in another process, because it would hold the GIL. It writes an ordinary export, which the
  server loads like any other. A restart therefore needs neither the coordinator nor the site's data.
- The mapping was at first only that of the export, so `predict` used a corrected one while the server ignored it. It now reloads at an edit.
- An approval is also an export, not a pointer to a retained version. The site deletes a version when its tag moves, and the adaptation
  depends on the labels of the day.

The goals were a 99th percentile of 10 ms with "small" and 30 ms with "40m". Under a load of 95 they are missed, with 14 and 54 ms; no idle
machine was available. "small" spends 8.5 ms of CPU time, spread over a few hundred NumPy and Polars calls, and the same with 50,000 codes.
"40m" spends 31 ms, of which reading its weights takes 17. Four threads made it 140 ms on that machine, so the default is one.

## Explanations

| Option | Decision |
|---|---|
| Integrated gradients | No. A code's channels (value, age, count) have no meaningful path from "absent", and a custom encoder need not be differentiable in them |
| The prediction without each code | Chosen. It is exact, in the prediction's unit, and a test can compare it with `score` on fewer events |

It costs one more row for each code of a patient. The effects of correlated codes do not add up to the prediction.

## Monitoring

A subject in a window is the unit, because hourly rows of one stay would otherwise look like much evidence. A finding needs both a size and 4
standard errors: size alone alarms at small sites, and significance alone at large ones. The monitor uses the served export and does not adapt
again, because heads fitted to the recent labels would hide a miscalibration.
