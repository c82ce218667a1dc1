# Sanitizers and fuzzers

## What they found

Both defects gave wrong values, and the release build passed its tests with them.

**`derive` of a pure condition overflowed its stack slot** (AddressSanitizer). A program whose
instructions all work on bitmaps runs in blocks of 512 words. `derive` widens the result to 64-bit
integers, which is 64 times larger than the slot. Unit tests used buffers of a few cells, and the
conformance suite compares nearcut with itself. The block size now also fits the result.

**GCC 12 miscompiled an AVX-512 mask** (the ThreadSanitizer build, at -O1). About half of the reference
tests failed with no race report. The first guess was timeouts on the overloaded machine. In fact
`decode` marked valid int16 cells as missing, deterministically, from bit 32 of a validity word on. The
object file spills masks to the stack with 32-bit `kmovd`, which fits a widened mask being reloaded as
64 bits. An empty `asm` on the mask, between the comparison and the widening, removes the fault. The
release build never showed it, but a change in register pressure could have.

One leak of 98 bytes is inside libhdf5, and is suppressed.

## Coverage

Tests that measure resident memory are left out. Neither `./run asan` nor `./run tsan` has run as one
command, and the C++ unit tests have not run under either.

| Build | Commit | Cluster tests | Result |
|---|---|---|---|
| ASan + UBSan | db32991 | About 730 | The overflow and the leak above. About 30 tests failed, most of them after the overflow had ended shared nodes; their causes were not read one by one. |
| ASan + UBSan | a9ba884 | 374: conformance, registered filters, delivery, replication, admission, combiner faults and others | All pass, with no report |
| TSan | a9ba884 | 874 of 992, without `tests/faults` | No report. One browser test clicked the wrong button; its selector is fixed. |
| TSan | a9ba884 | 36: replication, shared scans, combiner faults and others | No report. The shared-scan test fails: its answers are right, but it reads 0.99 of the sequential bytes, against a limit of 0.8. |

The cause of the shared-scan failure is not known. The release build reads 0.25 to 0.30 in 11 runs.
The fault tests of the other four roles have not run under a sanitizer.

The four libFuzzer targets ran four times for 40 to 45 s, keeping their corpus, with no finding. Only the
last run had the time and space analyses. Its inputs numbered 65,000 to 1.2 million per target. These runs
are short; the query target is the one that would gain most from hours.
