# The cold archive on separate machines

## Question

Control groups on one machine gave a `disk_efficiency` of 0.60 to 0.93, but there the nodes share eight cores and one
disk. Do the gains hold on four one-core machines with their own limited disks? Five machines answer that.

## Benchmark

- Limits and counters are the kernel's: control groups locally, and node exporters on deployed hosts.
- Needed bytes cannot come from a load's own `read_bytes`, which include the waste that is being measured. They are one full
  scan's bytes, divided between chunk columns by their clear days. The overlapping load needs nearly every chunk, so only
  the regional figure depends on that estimate.
- The dataset exceeds a client's memory. Each large answer is checked at those of 198 fixed cells that it contains, and
  each small one at its first cell.
- The overlapping load selects 140 GB, not the 105 GB of the design's run, and 40 different users submit it. ab8f75c reached
  0.39 to 0.56 GB/s here, against 0.77 to 1.08 there, and read 34 to 38 GB instead of 15 to 19. Against the design's
  rates, the speedup would be 3 to 9, not 8 to 17.

## Runs

The candidate was b9eb44e before its last rebase. Both releases ran on the same machines, one idle while the other was
measured, with 1.3 GB for their memory and the page cache together. Format 2 has 3.7 GB per node, so it fits the cache
better than the 6.8 GB of format 1, and is less than five times its size. Seed 1 had been used for tuning; 12 and 13 had not.

| Load | Figure | Target | With the request limit | In 0.1.0 | Without it | In 0.1.0 |
|---|---|---|---|---|---|---|
| `overlapping` | GB/s | | 6.0, 6.8, 3.4 | 0.56, 0.39, 0.42 | 7.8, 7.9, 7.7 | 2.8, 2.7, 2.8 |
| | Speedup | 7; 2 | 10.8, 17.1, 8.0 | | 2.7, 2.9, 2.8 | |
| | `disk_efficiency` | 0.85 | **0.51, 0.57, 0.29** | 0.06 to 0.09 | **0.66, 0.67, 0.66** | 0.42 to 0.44 |
| | Slowest small query, ms | 400; 100 | 200, 361, **666** | p99 3,900 to 5,000 | 87, 62, 89 | 321 to 416 |
| | Median large query, s | | 19, 18, 37 | 126 to 173 | 16 | 19 to 22 |
| `regional` | GB/s | | 1.06 | 0.049 | 1.59 | 0.74 |
| | `disk_efficiency` | 0.85 | **0.59** | 0.05 | 0.88 | 0.74 |
| | Slowest small query, ms | 400; 100 | 356 | p99 4,300 | **131** | 145 |
| `points` | Seconds | 0.4 | 0.10 to **0.66** | 5.7 to 8.4 | | |

| Limit | Seed | Seconds | GB read; 7.46 needed | Requests | Hedges |
|---|---|---|---|---|---|
| 200 per second | 1 | 23.4 | 8.21 | 12,313 | 3 |
| | 12 | 20.8 | 8.12 | 11,729 | 0 |
| | 13 | 41.4 | 14.48 | 24,835 | 16 |
| | 11 | 27.7 | 8.92 | 13,969 | 5 |
| None | 1, 12, 13 | 17.8 to 18.1 | 8.15 to 8.29 | 11,600 | 0 or 1 |

Seed 11 gave 5.06 GB/s, and its slowest small query took 1,355 ms. It is not in the manual's table, because the
matching run of ab8f75c is void: the next run was started while it was still going.

## What limited it

[scan-prefetch.md](../design/scan-prefetch.md) has the remedies and the later runs.

- **The one core.** In the first half of seed 1, the cores were mostly idle for only 3 to 25%, the host took about 10%, and three disks
  delivered 50 to 100 MB/s. Without the request limit the time is still 18 s, against 12 s of disk. Popular tiles come
  first, so the processor's work and the disk's do not overlap.
- **Requests.** 11,700 of 0.7 MB need 14.6 s at the limit, more than the bytes do.
- **Unstable sharing.** Seed 13 read almost everything twice. The cause was not examined; it had the most hedges, and moving
  scans away from a node that seems slow is a suspect.

## Beside it

- The benchmark uses generated data, so it could not show that `nearcut ingest` still wrote chunks in time order. A unit
  test did, and the assembler now writes columns.
- `mixed` from the page cache gained nothing, and its whole invocation takes 115 s instead of 88. The extra time is outside the
  measured load, in generation or in the reference's read of whole subsets. It was not examined.
