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

## ThreadSanitizer on the disk owner, the strip codec and result compression

The first TSan build of this code was that of 6f07657. It showed two defects.

**The mask defect of GCC 12 returned.** Its barrier was in a header of the filters, so result compression, the
strip encoder and the cell selection each called `StoreMaskBits` without it. Clients refused compressed float64
results for their checksum, and there was no race report. `compute_planes_kernel` has `kmovb %k4,0x88(%rsp)`
followed by `mov 0x88(%rsp),%r12`. The release binary of 6f07657 spills three narrow masks to the stack, all in
the strip encoder, and reloads each at its own width, so it is not affected. In the encoder the fault would be
silent, because a chunk's checksum covers its encoded bytes. All kernels now use `base/mask_bits-inl.h`, and
`./run lint` rejects `StoreMaskBits` and `CountTrue` elsewhere. A test of values cannot guard the release
build, since the fault depends on register allocation.

**Disk threads used OpenSSL's locks after they were freed** (10 reports from 4 node processes, one of them a
use after free). The threads were detached, and `RequestQueue::stop()` waited only for a counter. OpenSSL's
thread-local destructor then ran concurrently with its `atexit` handler, which could crash a stopping node.
`stop()` now joins every thread that is not stuck in a request. `OPENSSL_INIT_NO_ATEXIT` would have covered only
one library. A unit test with a slow thread-local destructor fails without the change.

| Run under TSan, at a load average of about 20 on 8 cores | Binary | Passed, failed | Reports |
|---|---|---|---|
| `disk_test`, `storage_test`, `worker_test` | 6f07657 | 108, 0 | 0 |
| Shared scans, disk failures, result compression, compressed outputs, corrections, freshness, cancellation | 6f07657 | 55, 2 | 10 |
| Result compression, freshness, shard format, late writes, the blocked disk; faults of readers, overlapping faults, partitioned corrections | With both fixes | 69, 0 | 0 |
| Busy gateway, revocation, version model | With both fixes | 17, 0 | 0 |

A temporary script also ran 12 concurrent queries of mixed chains on two versions, one with removed steps, with forced
compression, cancelled queries and SIGTERM to nodes. In four rounds, shared bytes were 19 to 31% of the selected
bytes, every digest equalled that of the query alone, and there was no report. The other tests did not run.

## Whole commands

Two commands ran side by side on 8 cores, at a load average of 25 to 83, in up to 26 GB of memory. No run gave
a sanitizer report. A first pair, at 25bd592, was stopped after 5 minutes to wait for a product change.

| Command | Commit | Exit status | Unit test shards | Cluster tests: passed, skipped, failed | Seconds: ctest, pytest |
|---|---|---|---|---|---|
| `./run asan` | fa13dbe | 1 | 52 of 52 | 1,153, 4, 1 | 223, 1,976 |
| `./run tsan` | fa13dbe | 1 | 52 of 52 | 1,152, 4, 2 | 628, 2,883 |
| `./run asan` | 3c1e4ab | 0 | 52 of 52 | 1,154, 4, 0 | 251, 1,339 |

`./run tsan` was not repeated after the fixes below; both tests pass alone under TSan. The four skipped tests,
in `test_placement.py`, run their queries and skip only the check of link bytes or shares.

| Failed test | Build | Cause | Fix |
|---|---|---|---|
| `test_moved_query_waits_for_memory` | Both | Slow planning lets a heartbeat start the response, so the refusal is an error frame. The test took status 200 for an accepted query. | 3c1e4ab checks the refusal in either form |
| `test_file_that_hangs_or_crashes_hdf5_is_refused_by_name` | TSan | TSan defers SIGXCPU until the next libc call, which the loop in HDF5 never makes. The process was killed after 43 minutes. | 0ad41aa uses SIGSYS in TSan builds only |

The hang went unnoticed for 40 minutes, because the other workers kept passing tests.

## Partial sanitizer runs

These ran ctest and pytest with the environment of `./run asan` and `./run tsan`, in several parts and not
through those commands, on 8 cores at a load average of 35 to 110. No run gave a sanitizer report. The
fault tests and the tests that measure memory are included; only their memory assertion is off.

| Build | Product commit | Unit test programs | Cluster tests |
|---|---|---|---|
| TSan | 7ae2ee0, with the fault tests of 88a474d | 13 of 13 | 1,031 of 1,033 pass |
| ASan + UBSan | 09f9937 | 13 of 13 | 1,079 of 1,082 pass |
| TSan | 3070ab0 | Only base, net and node, which pass | 1,024 of 1,099 pass and 4 fail; the run was stopped before the others |

| Failed test | Build | Cause | Outcome |
|---|---|---|---|
| Link bytes in `test_placement.py` | One test in the first two runs, three in the last | Inferred: the processors are far slower than the 1 Gb/s link, so the scheduler uses both sides. The result digests match. | Under sanitizers, the three tests compare digests and then skip |
| `resume` after a killed client and gateway | ASan, 2 of 3 runs | Polling `job list` was so slow that the download completed before the kill | A proxy holds the download at half. It passes. |
| An example of the manual | ASan | The test's grid lacked the example's position | Passes with the later test |
| The console's filter catalog | First TSan run | The console offered a parameter that the filter lacked | Passes in later commits |
| Overload | Last TSan run, twice | The timeout of 600 s. In the second run, 266 of 303 queries had completed shortly before, at about one per second. The first TSan run took 578 s. | Sanitizer runs have a timeout of 3,000 s. It passes in 172 s on an otherwise lightly loaded machine. |
| `test_explanation_uses_measured_link_rates` | Both builds, in a rerun of `test_placement.py` | `explain` names `client_link` instead of `link`. A burst of a slow query was recorded as the rate of the client link. | Fixed in 89f2007; see `client-link.md` |
| A plan that exceeds its pool | Last TSan run | A request waited over 10 s for planning memory, at a load average of about 100 | Only other planners hold that memory, so the wait always ends. Since 39eb15e, a planner waits for its turn. |

The shared-scan test once shared nothing under TSan, because a member left a scan after a fixed processor
time per byte (`shared-scans.md`). It passes in all three runs.

## The input survey under load

`test_failure_lists_every_unreadable_segment_with_coordinates` failed once in a release build under load.
Its output was not kept, so the cause is inferred: the survey ended after half of `unreadable_timeout`, which
is 0.5 s in that test. Only the message, not the list of ids, showed that a survey was incomplete.

| Option | Outcome |
|---|---|
| Restart the deadline after each finished probe | Not built. Probes read as much as the job would, so a scan of hours would fail only after hours, while the target is 60 s. A stall of 0.5 s would still end the survey. |
| A deadline of at least 25 s, and `is_segment_list_complete` in the error | Chosen. Tasks of unreachable nodes are listed without a probe, so they neither delay the failure nor block other probes. Two simulation tests cover both sides of the deadline. |

## Fuzzer runs

The first seeds were the manual's examples, which named 8 of 20 filters and few operators. No input could
hold the hash of a partly delivered segment, so resuming within a segment was unreachable. The seeds now
name every filter, operator and function, and the stream fuzzer resumes from the decoder's own cursor.

After four earlier runs of 40 to 45 s, the targets ran together for 300 s at 7ae2ee0, from an empty corpus,
sharing about one core. There was no finding in 49,000 to 1.5 million inputs per target.
`-print_coverage=1` on the corpus gave:

| Target | Functions reached |
|---|---|
| `framing_fuzzer` | All 4 of the decoder |
| `storage_fuzzer` | 10 of 12 in `shard_format.cc`; the others compute sizes |
| `result_stream_fuzzer` | All in `cursor.cc`, `stream_decoder.cc` and `description_codec.cc` |
| `query_fuzzer` | All in `query.cc`, and in the expression parser and compiler |

The query fuzzer's dataset has no levels and is too short for the radix selection of percentiles. These
runs are short; the query target is the one that would gain most from hours.

## Version 0.2.0

At 07960b1, `./run fuzz 600` had no finding in 90,000 to 5.6 million inputs per target.

At 0547dc9, `./run asan` and `./run tsan` ran side by side on 32 cores, at a load average near 100 and with
the memory nearly full. All unit tests passed, but **neither command passed as a whole**, and neither was repeated.

| Command | Reports | Failed cluster tests |
|---|---|---|
| `asan` | None | Six, and it was stopped at 99%: a wrong key in a test, a race with a removed etcd member's exit, three that preload a library, and one that never ended under `strace`. The causes are inferred, and these tests were corrected. |
| `tsan` | Two in the cache of `std::ctype::narrow`, now suppressed like those in OpenSSL | Seven of 2,328: the same wrong key, four timeouts or 503s, a killed ingest, and a full test disk. The last six were not examined further. |

The reproductions of all bugs of 2c3af03 also ran at 07960b1: 530 passed, 26 failed and 3 were skipped. Of those 26,
16 passed on a machine with free memory and disk space, four of them after an update of a file name; one of the 16 showed a
remainder of C12. Eight, with their controls, no longer reach their fault. The others were W18 and the remainder of H13.
