# E1: a cut in front of two masks crashed the storage nodes

**Found by.** Independent tester (model), part `engine`.

**How it showed.** Every storage node that ran the query exited within 3 s, also with automatic placement.

**Cause.** A reader delivers a variable that only a mask tests as a bitmap without values. That was disabled only if
the first stage behind the cut had value constraints, so for a second mask `CutStreamWriter` copied from a null
pointer.

**Fix.** Work that writes a cut stream never uses such selections. The other consumers of a column without values
(`decode`, the expression evaluator and `copy_window`) test for it. The readers' other shortcut, replacing chunks that
violate a constraint, delivers values and does not depend on the cut.

**Cost.** A task that is cut decodes the values of one-byte mask variables. Not measured.

**Test.** `tests/test_chain_invariance.py::test_random_chains_have_equal_bytes_at_every_cut` starts with the chain
of three masks that shows the bug, and fails at 2c3af03.
