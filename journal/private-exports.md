# Every user could read an adapted export

**Found by** a review of the documents and the source.

**Cause.** All exports had mode 0644, although changed heads can reveal single patients.

**Fix.** An export with a changed head has mode 0600, and so have predictions and the unmasked update of `site dry-run`.

**Cost.** Another user needs a `chmod` by the owner.

**Test.** `test_only_its_owner_can_read_an_export_with_changed_heads`.
