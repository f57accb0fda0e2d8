# Ordinary names of blood specimens matched no predicate

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** With "Blood specimen" or "Blood - Central Line", 4 of 5 septic patients were negative.

**Cause.** The whole text had to consist of listed words.

**Fix.** After blood, serum or plasma, listed words of the collection may follow. Allowing any text took `Blood-tinged sputum` for blood, as an independent test found.

**Test.** `test_a_predicate_matches_only_the_specimens_of_the_patients_blood`.
