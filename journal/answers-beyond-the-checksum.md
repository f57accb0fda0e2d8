# A wrong answer passed the checksum, and a correct key holder was blamed

**Found by** an independent test that altered one answer in each round.

| How it showed | Cause | Fix |
|---|---|---|
| Two flipped bits that were 4,093 residues apart were committed in 11 of 11 rounds | The checksum first added the residues into 4,093 columns, where the two cancelled | It adds them into 4,093 and into 4,091 columns |
| The wrong pair was committed although a third answer contradicted it, and that one was blamed | The first pair with a valid checksum was taken for correct | Two valid checksums on different sums refuse the round, and blame nobody |
| One flipped bit in a share's last residue blamed a correct key holder in 7 of 48 rounds | A segment of odd length had a residue of padding in its share, outside the checksum | A task's segment ends with a zero if its length would be odd |

The first attempt at the padding kept the format, and blamed the first key holder of the only pair that failed. Its test showed that an error in the middle residue of the second key holder gives the same results, so no rule can tell them apart.

A linear checksum detects accidents. A key holder that crafts its error can still pass it, if the round has no third answer.

**Cost.** Updates have format 5. A checksum of 400 kB takes 93 µs in place of 54.

**Tests.** `tests/masking/test_third_answer.py`.
