# A non-reactive pupil stopped a site

**Found by** loading the MIMIC-IV demo's published shards under their own schema of 3,000 codes. They were refused with `wrong_unit`.

**Cause.** The pupil's response is `Brisk` or `Sluggish`, and `Non-reactive` in one held-out subject. That word is also a negative test result, which is
refused where it would equal a positive one.

**Fix.** If the schema has the code's text results and no mean, and the data has no positive word, a negative word is one more category. It has no cost.

**Test.** `test_a_word_is_a_further_category_of_a_code_whose_text_results_are_in_the_schema`.
