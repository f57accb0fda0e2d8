# A reverted definition removed a head's mark

**Found by** an independent test of the core, with site processes.

**How it showed.** A task had the definition A until version 3, B until version 18, and then A again. The head predicted a mean risk of .301 for a prevalence of .178, `converged`, and no cycle followed.

**Cause.** A [head's record](head-fits.md) had only the definition of its cycle's first round.

**Fix.** Each training and finishing round compares its definition with the record. If they differ, the record says `mixed`, which equals no definition. The head then has a `definition` mismatch, and a cycle follows. The field and its type are unchanged.

**Test.** `test_a_head_is_marked_if_some_of_its_rounds_had_another_definition`.
