# Overlapping main jobs are slower than in 0.2.0

**This is still open.** The change below recovers only a few percent. No answer is wrong.

**Symptom.** On cached data and an idle 32-core machine, commit 1335913c ran `mixed --main-only` at 0.76 of the rate of 0.2.0 (commit ddc321e), with equally busy cores.
On 8 cores, `shared-scan` ran at about half, and its `decompressed_fraction` was 0.85 instead of 0.22.

**Cause.** Members on the [fused path](../design/fused-path.md#shared-scans) share frames, but each selects the quality levels and decodes for itself. 0.2.0 did both once per scan,
and members with equal masks also shared the masked rows. Fused members share rows only if their resolutions are equal too. That costs little with `quality_level >= 4`, which is
the bitmap of the upper layer. But `>= 3` decodes two layers and the quality, and `>= 5` the quality. Those are half of the queries of `mixed`, and two thirds of `shared-scan`.

## Measurements

The 40 queries of `shared-scan` with seed 1 select 29 GB of 128 cached days. They ran at once on four storage nodes of two threads, on a busy machine. Figures are ranges of one to three
batches, with the CPU seconds of all nodes. Those double with the machine's load, so only the two of one row compare. Answers were not verified.

| Load | CPU seconds: 0.2.0 | Now | Rate over 0.2.0 | GB read: 0.2.0; now | GB decompressed: 0.2.0; now |
|---|---|---|---|---|---|
| Masks of 3, 4 and 5 | 19.0 to 20.5 | 26.2 to 26.7 | **0.75** | 1.1 to 1.2; 1.6 to 1.8 | 7.4 to 7.7; 22.4 to 22.6 |
| The same without the fused path | The same | 24.8 to 27.2 | 0.76 | The same; 1.7 to 2.0 | The same; 10.5 to 11.9 |
| All `>= 3`, one batch | 18.3 | 24.0 | 0.76 | 1.2; 1.6 | 5.6; 18.5 |
| All `>= 4` | 8.3 to 9.4 | 8.9 to 9.8 | 0.95 | 0.9 to 1.0; 0.7 to 0.8 | 4.1 to 4.7; 11.7 to 12.2 |
| 16 jobs on two nodes, 4 with `>= 3` and 12 with `>= 4` | 3.7 to 4.1 | 4.3 to 4.7 | 0.86 | 0.6; 0.8 to 0.9 | 3.6 to 3.9; 8.4 to 8.9 |

- **The guess that a later change broke sharing was wrong.** The [earlier 0.91](../design/integer-blocks.md) was of the last load, whose figures repeat within about 0.08. That commit was not run on the other loads.
- **It is not the order of jobs.** A temporary log of one batch showed 91 scans with 963 of the 1,004 tasks as members, of which 6 were detached.
- `decompressed_fraction` no longer shows whether scans are shared, since a fused member counts each frame that it unpacks. `read_bytes` does.
- The CPU time explains a rate of 0.75, but not the half of `shared-scan` on 8 idle cores. That run was not profiled.

In the profiles of the first row, the query threads had 8,860 samples against 6,890. Loading and unpacking bands took 1,390, where the decoder's main function in 0.2.0 had 350 and the copies of masked cells 310.
`select_levels` took 450 against 220, and the copy from the page cache 490 against 270.

## The change

A member that has read only the upper layer cannot lend its frames to a member with another mask. Members ran in the order of their widths, so a chunk was read up to three times. Now those that
need both layers run first, and all others can borrow from them. A single scan, the memory of a task and the schedulers are unchanged.

The first load then read 1.3 to 1.6 GB in five batches, instead of 1.6 to 1.8. At the same moment, it took 14.0 and 13.4 CPU seconds against 14.1 and 13.9, which is within the noise.

**Test.** `AMemberThatNeedsBothLayersReadsForTheOthers` in `src/plan/fusion_test.cc`.

## Not built

| Option | Assessment |
|---|---|
| The general path for scans with many members | No gain: the second row above. Its members would also have to borrow across layers, and reserve other memory. |
| One selection for the fused members with equal masks | At most 2 to 3% of the CPU time, by the profile |
| One unpacked band for the members with equal masks | The largest step: loading and unpacking are 16% of the query threads' time. Each member would need its own decoder state and window in a band that it does not own. |
