# C16: a printed time did not select its step

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With fractional seconds in early years or at 1970, a box that ended at a printed time lacked that step, and
OPeNDAP failed.

**Cause.** The period of a label with six decimals was shorter than the ulp of the time, and parsing rounded differently
from ingest.

**Fix.** Both ends of a parsed period are rounded like coordinates, and it is at least one ulp long.

**Cost and limits.** None.

**Test.** `test_indexed_reads.py::test_fractional_seconds_select_their_step`
