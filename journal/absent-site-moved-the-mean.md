# An absent site moved a head's mean

**Problem.** A site with a tenth of the subjects and half of the positives left during a cycle. No code explained its prevalence, so the bias fitted the other sites, and the mean risk over all was .52 to .56 of the observed one.
[A first attempt](finishing-rounds.md#a-site-that-leaves-before-the-cycles-end) kept the error of the absence's first round, and with it the encoder's drift in that round, up to 48%.

**Design.** The drift moves the mean prediction, but hardly the squared error. An absence of such a site moves both: here the squared error fell from .073 to .039. So the bias keeps an error only if

1. fewer subjects have delivered than in the last round,
2. the squared error has changed enough to explain it, and
3. it exceeds two standard deviations of the noise, the drift and the last round's error.

It keeps it until those subjects are back, or the squared error confirms less than half of it. The finishing rounds then keep it too. No site sends anything new.

## Results

Measured on three sites with 6,000 subjects. A cell is the range of the mean risk over the observed one, on all sites' subjects, for three cohorts.

| The site that leaves | After round 3 | 4 | 6 | 9 |
|---|---|---|---|---|
| Half of the positives, which no code explains | .49 to .53 | .80 to .93 | .87 to .91 | .92 to .95 |
| A high risk that a code explains | 1.03 to 1.21 | 1.03 to 1.13 | 1.03 to 1.12 | 1.01 to 1.13 |
| An ordinary one | .99 to 1.03 | 1.00 to 1.03 | 1.00 to 1.02 | .94 to .99 |
| An ordinary one, with a strong interaction that is still being learned | 1.01 to 1.02 | 1.01 to 1.02 | 1.00 to 1.01 | .97 to .98 |

An error was kept in one of the last three rows' 36 runs, which is the 1.21. The others are the former code's. A regression whose absent site raises the mean by 0.4 standard deviations ended 0.03 to 0.08 low, for a departure after rounds 3 to 8.

| Attempt | Result |
|---|---|
| Without the last round's error in the third condition | All three strong interactions kept .30 to .50 after round 3, where the first Newton step swings, and ended at 1.11 to 1.18. But the first row had .81 to .89 there |
| The error in the unit of its own round | The unit follows the squared error, so the first row had .78 to .86 after round 4, and .84 to .91 after round 6 |
| Each site sends its error of the last round again, which has no drift | Not built. It needs state at the site and a new sum, and a returning site has no such error |

**What remains.** A head first has a measured bias in its third round, so a site that leaves by then counts as if it had never trained. The sites that stay are overpredicted while the error is kept, 1.8 times here, as under a pooled model. A task whose sites all have a privacy budget keeps no error.
