"""The concepts of the OHDSI vocabularies that an export needs no `concept` table for."""

_VITAL_SIGNS = """
3027018 8867-4    3024171 9279-1    40762499 59408-5  3016502 2708-6    3020891 8310-5    3020716 3150-0
3004249 8480-6    3012888 8462-4    3027598 8478-0    21492239 76534-7  21492240 76535-4  21492241 76536-2
3025315 29463-7   3036277 8302-2    3038553 39156-5   3016335 9267-6    3009094 9270-0    3008223 9268-4
3032652 9269-2
"""
_LABORATORY_TESTS = """
3016723 2160-0    3020564 14682-9   3051825 38483-4   3013682 3094-0    3004295 6299-2
3023103 2823-3    3019550 2951-2    3014576 2075-0    3016293 1963-8    3004501 2345-7    3000483 2339-0
3000963 718-7     3023314 4544-3    3009542 20570-8   3024929 777-3     3000905 6690-2    3003282 804-5
3020416 789-8     3023599 787-2     3012030 785-6     3009744 786-4     3019897 788-0     3037278 1863-0
3012095 2601-3    3001420 19123-9   3015377 2000-8    3006906 17861-6   3011904 2777-1    3024128 1975-2
3013721 1920-8    3006923 1742-6    3035995 6768-6    3024561 1751-7    3022217 6301-6    3034426 5902-2
3013466 3173-2    3047181 32693-4   3014111 2524-7    3010421 11558-4   3013290 11557-6   3027315 11556-8
3012501 11555-0   3020460 1988-5    3004410 4548-4
"""
_UNITS = """
8876 mm[Hg]    8554 %         8541 /min      8483 /min      8840 mg/dL     9557 meq/L     8848 10*3/uL
8815 10*6/uL   8713 g/dL      8555 s         8583 fL        8587 mL        8923 [IU]/L    8645 U/L
9289 [degF]    586323 Cel     8698 L/min     8564 pg        8753 mmol/L    8749 umol/L    8751 mg/L
8636 g/L       8842 ng/mL     8845 pg/mL     9529 kg        8582 cm        9531 kg/m2     44777590 cm[H2O]
"""


def _parse_pairs(text: str, vocabulary: str) -> dict[int, str]:
    words = text.split()
    return {int(key): f"{vocabulary}//{code}" for key, code in zip(words[::2], words[1::2], strict=True)}


LABORATORY_CONCEPTS = _parse_pairs(_LABORATORY_TESTS, "LOINC")
COMMON_CONCEPTS = _parse_pairs(_VITAL_SIGNS, "LOINC") | LABORATORY_CONCEPTS | _parse_pairs(_UNITS, "UCUM")
"""By `concept_id`, the codes of vital signs, common laboratory results and their units."""
