# Class labels with only 0 and 1 were stored as booleans

**Found by** a test as a new user.

**How it showed.** If the first file of an ordinal task lacked the higher classes, `site enroll` refused the directory, and the import refused the first label of class 2.

**Cause.** Only a column `float_value` kept 0 and 1 as numbers.

**Fix.** `integer_value` does too, and the refusal of a later class names that column. A binary task reads such numbers as before.

**Cost.** The import's summary calls a binary task in `integer_value` a regression.

**Test.** `test_class_indexes_stay_numbers_if_the_first_file_lacks_the_higher_classes`.
