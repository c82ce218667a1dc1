# Fused and general members of a scan each read every frame

**Symptom.** A masked regrid beside a job with the same mask and no regrid reported twice the `read_bytes` of one scan.
No answer was wrong, and no release had the defect.

**The disks delivered the bytes once.** Both jobs were members of the same scans, so the page cache served the second read.
But `disk_read_bytes_per_second` counts cached reads too, so under that limit the pair took twice as long.

| A regrid by 40 and `reduce_space`, over one job alone | `read_bytes` | Bytes from the disks | Seconds (1.6 alone) |
|---|---|---|---|
| Before | 2.00 | 1.05 to 1.26 | 3.2 to 3.4 |
| After | 1.10 to 1.14 | 1.04 to 1.09 | 1.8 |
| With `reduce_time` instead, before | 2.00 | 1.06 to 1.13 | 3.2 to 3.4 |
| After | 1.11 to 1.31 | 1.04 to 1.23 | 1.9 to 2.2 |

Six cold runs each, with starts 20 ms apart in either order, on a busy machine. Two storage nodes of one thread read 182 MiB at
60 MB/s each. Control groups counted their disk reads, and limited memory and page cache to 160 MiB per node.
Of four earlier runs of the fix, one took 19 s with a `read_bytes` of 1.5. That did not recur, and its cause is unknown.

**Causes.** The suspected scan keys were equal.

1. A fused member can borrow only frames. A general member that ran first had already decoded them.
2. If the mask equals the upper layer, a fused member loads no quality. A general member borrowed the values, and then read
   the same frames again to derive its selection.
3. A member asked only the first holder of a chunk. If that one had too few layers, it read the chunk, although a later holder had all.

**Fix.** At each position, fused members run first. They load an implied selection if a general member needs those cells.
`find_lender` passes over unsuitable holders, and prefers decoded cells, so general members still decode once for all.
Keeping the frame in a general member's slot was rejected without a measurement: each general member would decode it again.

**Remaining.** A masked regrid beside an unmasked job has a `read_bytes` of 1.64 times the unmasked job, and 1.15 times its bytes
from the disks. The regrid could borrow both layers, but decodes them [at half the rate](../design/fused-path.md).

**Tests.** The tests of members in `src/plan/fusion_test.cc`.
