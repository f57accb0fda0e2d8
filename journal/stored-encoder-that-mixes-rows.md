# Sites trained a stored encoder that mixes rows

**Found by** reading the project's records. A federation from before the encoder checks kept training a model that `predict`
refuses.

**Cause.** Only `init`, `apply` and inference checked a custom encoder.

**Fix.** A site runs the check of `predict` before a trainer's first round, and declines with `training_error`. Its log has the
remedy. The cost: such a federation stops until the administrator applies a correct encoder, and a custom encoder is built
once more on the CPU after each change of a site's data.

**Test.** `test_a_stored_encoder_that_mixes_rows_is_not_trained`.
