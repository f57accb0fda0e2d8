# A non-reactive pupil stopped a site

**Found by** loading the MIMIC-IV demo's published shards under their own schema of 3,000 codes. They were refused with `wrong_unit`.

**Cause.** The pupil's response is `Brisk` or `Sluggish`, and `Non-reactive` in one held-out subject. That word is also a negative test result, which is
refused where it would equal a positive one.

**Failed attempt.** This is open. With the code's text results in the schema and no positive word in the data, a negative word was one more category.
An independent check showed the other reading: under `SMOKER` and `SMOKER//UNKNOWN`, subjects with `no` were scored as smokers, .54 for .12. That
is worse than a refusal that names its remedy, so it was undone.

**Test.** The expected failure `test_a_word_is_a_further_category_of_a_code_whose_text_results_are_in_the_schema`.
