# Keys and entries of the partial store

## Problem

Only scans that ran at the same moment shared work. After a one-day append, ten years were read again, and one month of heatwaves
cost three quarters of ten years. An entry must serve other boxes, periods and versions, and must never change a bit.

## Where the lookup runs

Only the chosen options were built.

| Option | Outcome |
|---|---|
| A source that runs the prefix as a pipeline of its own for what is missing | Rejected. Shared filters link the stages of one driver, so concurrent first runs would have lost them. |
| A filter that reads entries when it reaches their steps | Rejected. A read can fail after the input regions are fixed, so each needs a fallback region, and the filter of a follower must not block. |
| **Pin the entries at the start, and rewrite the work's stages** | A plan after the regrid, or around the reducer or the baseline filter, requests only the missing regions. Fusion, cuts, shared scans and prefetching see an ordinary pipeline. |

The tiling and the declared memory ignore the cache, because the tiling is part of the computation id. Pins and entries under
construction come from the store's own budget; without memory, a task computes.

## Inner boxes

A key per stored tile would serve no regional query, whose tiles are mostly cut by its box. A key per exact region would serve no
inner box. So the key has a group for the chain and the stored steps, and a variant with the ranges, by which the index predicts
what an entry covers. The entry has a digest of the taps, weights and threshold of each row and column, and only equal digests match.
Cut cells and the longitude seam need no rule: their taps differ. What is left is computed as strips, unless those touch over 75% of
the chunks. Baselines use the same format, with calendar phases as steps, so another tiling finds them too.

A partial's key lists each step's group, ordinal, weight and covariate, relative to the first group that the task touches. Any chain
that is no prefix with a reducer over time is keyed by its computation id and query text. That covers divided spatial tiles and
area-weighted histograms, whose order depends on the query. Registered filters get no reuse.

## Results

`./run bench reuse --hard-disks`: 3,653 days, disks of 150 MiB/s and 200 requests per second. Nodes restart before the later query,
so entries come from the disks. Each answer equals that of `"cache": false`. A ratio is that of the grid spacings.

On an idle 32-core machine, with four disks and 17.8 GB at 0.2 degrees; three runs in alternating order, at an earlier base of commit 49e0c6a1:

| Query | Seconds without the cache | With it | Share of the disk bytes | Target |
|---|---|---|---|---|
| Again, ratio 25 | 3.35 to 3.46 | 0.13; 0.21; 0.18 | 0.15% | 20 times: 26, 16 and 19, **missed** |
| Again, ratio 10 | 3.23 to 3.40 | 0.48; 0.22; 0.22 | 0.7 to 1.1% | 20 times: 7, 15 and 16, **missed** |
| Again, monthly at ratio 4 | 3.53 to 3.69 | 0.56; 0.44; 0.53 | 7.7% | 5 times: 6.5 to 8.1 |
| First run, ratios 25, 10 and 4 | 3.37 to 3.65 | 0.96 to 1.012 times that | | At most 3% slower |
| The next month of heatwaves | 2.89 to 3.20 | 0.25 to 0.35 | 26 to 28% | |
| Another month of anomalies, with the same calendar months | 0.26 to 0.36 | 0.03 to 0.05 | 10% | |

A run of this dataset takes 160 ms to read, and its partials at least one request of 5 ms, so about 30 times is the limit from disk. The
control groups limit reads and writes separately, and writes may follow the query, so **the first runs understate the cost on a real disk.**

At commit e0c23b0, three more runs took 0.12 to 0.22 s at ratio 25, 0.21 to 0.22 s at ratio 10 and 0.44 to 0.56 s at ratio 4. With the
entries in memory they took 0.036 to 0.043, 0.040 to 0.041 and 0.11 to 0.12 s: at least 78, 77 and 28 times as fast as without the cache.

Shares of the disk bytes on a busy machine, with two disks at 0.3 degrees; one run each, at ratio 25 unless stated:

| Later query | Both kinds | Only regridded steps | Only partials | Target |
|---|---|---|---|---|
| Again | 0.4%, on 2,000 days | 3.0% | 0.08% | |
| Again, ratio 10 | 3.0%; 1.0% on 2,000 days | 13.8% | 0.45% | |
| Another period | 1.1% | | 6.3% | 10% |
| Another grouping; statistic | 3.0%; 3.0% | | 100%; not run | 10% |
| An inner box on the target grid | 4.8% | | | 10% |
| An inner box that cuts cells on all four sides | 103% | | | 10%, **missed** |
| After an append of one day | 0.7% | 3.0% | 0.25% | 3% |
| After a correction of one day | 2.2% | | 1.8% | 3% |

Both kinds stay: only partials serve fine grids and make a repetition cheap, and only steps serve another grouping. The dataset has two
tiles, so the strips of the cut box touch most of their chunks. In a box of many tiles, only the outer ones are read.

## The threshold for regridded steps

At first they were kept up to 1/16 of the uncompressed input. That excluded 0.5 degrees from 0.1, the commonest grid of `working-day`,
of which only 43% was cached. Commit 3f7c2f1f tried 1/8. It has a price where processors are the limit. For the 120 large queries of
`mixed` on a page-cached dataset, with an empty store on a busy machine:

| Threshold | Cached bytes | Storage CPU time over `"cache": false` |
|---|---|---|
| 1/16 | 6 to 10% | 1.15 to 1.19 |
| 1/8 | 16% | 1.46 and 1.67 |

At 1/8, a node wrote 285 MB for about 930 MB that it read, and most of the added time was the kernel's, for new pages and writes.
**So jobs that share little are more than 3% slower on cached data.** On the limited disks, a first run at ratio 5 took 0.99 to 1.03 times
as long, with 31% more CPU time in the one run for which it was printed. Another statistic then took 1.6 instead of 3.4 s, and 47% of the
disk bytes. The first run writes that much, so on a disk that shares its time between reads and writes, such an entry pays from its first
hit on, and costs up to 47% without one.

**The threshold is 1/16 again,** because the working day had about the same disk traffic with either, and twice the writes at 1/8. The other
figures of this entry and of [the store's](partial-store.md) at ratio 5, and the run at full size, are from builds with 1/8.

The next step is to keep entries of ratios 5 to 9 only on their
second miss, with a marker entry for the first. It would cost one of the about three hits that such an entry gets in a working day.

## Checks

`src/plan/reuse/work_reuse_test.cc` runs 12 seeded sessions of 30 queries with and without a store. With one part removed from the keys:

| Removed | Packings | Halo: all of a cell's taps but the first index | Step weights | Mask | Generation |
|---|---|---|---|---|---|
| Failing sessions | 2 | 10 | 8 | 6 | 8 |

Its first version missed the generation, because a correction of a few days also changed the ranges of steps in the key, and found the
weights only by chance. `tests/query/test_cache.py` adds real processes, the fused path, insertions, removals, restores, purges, corrupt and
deleted files, and restarts.

## Open

- A baseline stays on the replicas of the task's main run. Giving it a fixed home would put all tasks of a tile on two nodes.
- A spatial reducer that is not the merge stage requests several areas, and then no regridded steps are kept or used.
- The hedge policy does not know which tasks were cached, so a task that misses among hits looks slow.
