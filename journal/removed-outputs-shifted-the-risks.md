# Removing codes shifted the risks of subjects that never had them

**Found by** an independent test of the operator's tools. A custom encoder had outputs for each code. After six codes were removed, the mean risk of the subjects without them went from .071 to .183.

**Cause.** An absent code's outputs are constants, and not zero. The migration dropped their head weights, and with them a constant term of every prediction. Its check compares only the outputs that remain, and the existing test compared only differences between rows.

**Fix.** `admin apply` measures the mean of each output that the heads lose, and the step carries these values. Each head and training head adds their terms to its bias. The tester's case now stays at .071, with a largest change of .000.

**Cost.** The migration's format is now 2. The means are those of the version that `admin apply` saw. If a training round commits before the migration, they are one step old.

**Test.** `test_the_bias_takes_over_the_outputs_of_a_removed_code`.
