# A command that had taken effect reported only a wrong token

**Found by** a reading of the code in an independent test of the core.

**How it showed.** A command committed, its response was lost, and another copy of `admin/` rotated the token. The error named only the token, which promises that the command had no effect.

**Cause.** The outcome counted as unknown only if the cancellation got no answer, and not if it was refused.

**Fix.** Every failure of the cancellation gives the error that the change may have taken effect.

**Cost.** None. **Test.** `test_a_lost_response_before_a_rotation_of_the_token_has_an_unknown_outcome` in `tests/coordinator/test_commands.py`.
