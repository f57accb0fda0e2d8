# A stored text refused every append

**Found by** an independent check of the data fixes. After `about 2 L`, no result in mL could be appended.

**Cause.** The search for stored liters read only the text.

**Fix.** It also needs a number, without which nothing can be misread. There is no cost.

**Test.** `test_a_stored_text_that_ends_in_liters_refuses_no_append`.
