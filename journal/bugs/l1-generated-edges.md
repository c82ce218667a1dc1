# L1: a packed value at a generated histogram edge fell into the lower bin

**Found by.** A review (model) of the fixes for A21, A28 and A30.

**Symptom.** With 200 bins from -10 to 10 and values in steps of 0.1, some bins near zero were empty and others counted
twice.

**Cause.** The error of a generated edge is relative to the outer edges, but the tolerance of A28 is relative to the
edge itself.

**Fix.** For packed variables, edges that equal those of `numpy.linspace` are first rounded to about 13 digits of the
outer edges. A larger tolerance was rejected: with very wide bins it identifies no stored value.

**Cost and limits.** Such counts change (kernel version 7). Unpacked values are counted as by NumPy. Edges with
accumulated errors, as from `numpy.arange`, count as written.

**Test.** `test_rounding.py::test_generated_edge_near_zero_includes_packed_value`
