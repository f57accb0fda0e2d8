# Time was quadratic in the outputs

**Found by** an independent test at the stated limits. With 256 tasks of 16 to 32 outputs, a site was still loading after 4 minutes, and a commit took up to 200 s.

Profiles of 16 and of 64 tasks of 16 classes, with two sites of 500 subjects and three rounds, showed four calls that grew 13-fold or more. The seconds are those of 64 tasks, under the profiler on a busy machine.

| Call | Seconds | Fix |
|---|---|---|
| The sampler made a pass over the rows for each pair of outputs | 17 | It adds up each row's weight when it needs the batch size. A bound from the subjects' weights spares a large site that pass, because its batch size is at the limit |
| Each round added up those pairs | 11 | The same |
| Each output's prior joined all heads | 10 | It gets the joined heads |
| Each output listed all squared errors | 6 | The state caches them |

The model's hash after three rounds is unchanged. The later rounds took 20 and 25 s in place of 29 and 38, and no call's count grows over 8-fold any longer, apart from one of 0.02 s. It was not run with 256 tasks.
A Gram matrix from BLAS would have stayed quadratic, at 0.5 GB for 8,192 outputs.

**Test.** `tests/model/test_many_outputs.py`, which was an expected failure.
