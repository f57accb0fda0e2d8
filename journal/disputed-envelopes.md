# A key holder was blamed for a site's invalid envelope

**Found by** a reading of the project's own records.

**How it showed.** A site's envelope was invalid for one key holder. The alert said that this key holder had given a wrong answer, and it was avoided for 1,000 rounds. So was each successor.

**Cause.** A dispute was recorded like a wrong share. One dispute has two valid readings: the site's envelope is corrupt, or the key holder's decryption is.

**Fix.** The round's record keeps the disputed sites, and later rounds decide.

| Evidence | Verdict |
|---|---|
| One dispute | Nobody is blamed or avoided. The alert names both |
| The same pair again | Another key holder takes over, as a test |
| Two key holders dispute one site | The site is named, and both are cleared |
| One key holder disputes two sites that nobody else does | It is named and avoided |

A proof of decryption would decide at once, but it opens two of the site's three seeds, and the HPKE library has no interface for it.

**Cost.** Up to three rounds depend on both other key holders, as do later ones while a named site keeps its fault.

**Tests.** `test_a_key_holder_is_not_avoided_for_a_sites_invalid_envelope` and `test_disputed_envelopes_blame_the_side_that_they_have_in_common`.
