# An evaluation applied the class minimum to each output

**Found by** an independent test of privacy and access. With `class_minimum_scope = "site"` and held-out classes of 40, 40 and 1 subjects, the site sent the counts of two outputs, which both include that one subject.

**Cause.** Each output was tested alone, while the admission for training takes the rarest class of all outputs.

**Fix.** A task has counts only if every output with labels meets the minimum.

**Cost.** A site that applies the minimum itself adds nothing to a task with one rare class or interval.

**Test.** `test_an_evaluation_needs_the_minimum_in_the_rarest_class`.
