# A restore after 10 million rounds reused round numbers

**Found by** a reading of the code in an independent test of the core. At 4 rounds a second, that count takes a month.

**How it showed.** A backup whose round number was set to 10,000,005 was restored into epoch 2, whose first round is 10,000,001.

**Cause.** The new epoch followed only the earlier epochs' numbers.

**Fix.** It is also high enough that its first round follows the backup's last.

**Cost.** None. **Test.** `test_a_restore_reuses_no_round_number_of_a_long_epoch` in `tests/admin/test_recovery.py`.
