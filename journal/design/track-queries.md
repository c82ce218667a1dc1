# Long tracks

Problem: a track of 8,760 positions ran at 0.3 times the speed of xarray on 20 MB. `perf` showed JSON
numbers and dates: Python formatted them twice, the gateway parsed them three times, and each storage
node once more.

| Change | CPU ms of nodes and client, loaded machine | Speed-up on 8 quiet cores |
|---|---|---|
| None | 226, 34 | 0.3 |
| Positions as base64 arrays; points sorted by runs in one chunk | 71, 9 | 0.9 (49 ms against 46) |
| The gateway parses the request once, and planners keep the text as it is | not measured | 1.1 (41 ms against 45) |

Sending each node only its own points was not built: every node derives the whole plan from the query
text, which resumption and the computation id rely on. Most of the remaining time is nlohmann/json
scanning and escaping 280 kB of base64 one byte at a time. Queries that list their positions as text,
such as those of the command line, gain only from the second change.

## Unsorted positions

Problem: result segments held at most 4,096 consecutive positions, and each read every chunk that one of its positions
touched. 100,000 random points read 24 scans.

| Option | Outcome |
|---|---|
| Sort the result, and let clients restore the order | Not built: clients of 0.2.0 must keep working. |
| Merge spatial tasks, each with a partial of all points | Not built: a partial has 800 kB per time step, about the size of a task's input. |
| Sample in windows of time steps, to bound the memory | Not built: the list of input regions would grow by the number of windows. |
| **`points`: one row holds all positions, and tasks divide time** | Chosen. A row of 100,000 float64 values fits a frame. Samples stay packed, so a segment of 64 steps takes 13 MB. |
| **`track`: a reducer that merges along time** | Chosen. Its partial is the one row, and a merge is a bitwise or. |

Both apply only if the given order would read over 1.5 times the distinct chunks, because their tasks read all spatial tiles,
mostly from other nodes. Sorted positions keep their local tasks.

128 generated days at 0.1 degrees on 4 storage nodes, with `read_bytes` as a multiple of that of a full scan. The points lie
between 60 S and 60 N. The values of the series and tracks have equal bits in both versions.

| Random positions | 0.2.0 | Now | Network bytes, in scans |
|---|---|---|---|
| 10,000 points | 3.0 | 0.74 | 1.5 to 0.36 |
| 100,000 points | 24.0 | 0.79 | 12.2 to 0.54 |
| Their time mean | 24.0 | 0.74 | 12.0 to 0.37 |
| A track of 100,000 | 4.1 | 0.73 | 0.08 to 0.33 |

What remains: that time mean has only one task per stored time segment, and the track sends more bytes between nodes than before.

## Cost after pruning

The cost of a query was that of its box, so one point of that dataset counted 1,659 MB instead of 256 bytes, and waited for a
slot of large queries. The planner now scales the sizes of the streams before such a filter by the fraction of its input that it
requests, and counts the segments of the requested regions.

## Interpolation, windows and levels

Problem: a 5 x 5 median took 25 queries, and there was no interpolation.

| Option | Outcome |
|---|---|
| Extend each chunk's region by a halo | Not built: with dense positions, each region would touch nine chunks. |
| Sample all cells of a stencil as points, and reduce afterwards | Not built: 100,000 windows are a partial of 20 MB. |
| **Divide each stencil among its chunks, and reduce it within its time step** | Chosen. A partial has one value per output and step, so merges stay a bitwise or, and no bit depends on the tasks. |

Tracks of nearest cells use the same sampler, as stencils of one cell. Their cost had been the opening of one region per step and chunk:
decoding was 4% of the profile. A chunk that is needed in half of a segment's steps is now read as one region. CPU seconds of all nodes
for 40,000 random positions in 1,461 days at 0.5 degrees, at load averages of 26 (before) and 94, where a time mean took 0.5 to 0.6:

| Query | Before | Now |
|---|---|---|
| Nearest | 0.95 | 0.64 to 0.72 |
| 5 x 5 median | 25 such queries | 0.70 to 0.74 |
| Linear | | 0.73 |

That decodes 2.4 times the bytes. About a third of what remains is planning, which the gateway and then every node repeat: JSON, the search of
each position's cell, and sorting.

A first version cached only the schedule of the last range of positions. With several result segments, planning then rebuilt one for each count
of tasks, and `explain` of 80,000 sparse positions took 23 CPU seconds. With one schedule per segment it takes 1.5 s.

Linear weights snap to a centre only within 2 ulp of the stored coordinate. The coordinate tolerance of 1e-4 degrees would make about one random position in
1,000 differ from SciPy.

## Against xarray

Three runs of `./run bench operations --parts studies` at commit 53eedcd3 on 8 cores of an idle 32-core machine, with verified answers. The positions are unsorted,
in ten years of days. xarray indexes uncompressed Zarr, and decodes only the gathered cells.

| Study | Positions, data | Seconds | CPU seconds | xarray's seconds | Speedup |
|---|---|---|---|---|---|
| Nearest | 10,000, 0.19 GB | 0.083 to 0.091 | 0.13 to 0.17 | 0.12 to 0.15 | **1.4 to 1.6** |
| | 100,000, 1.9 GB | 0.55 to 0.63 | 1.5 to 1.8 | 1.2 to 1.3 | **2.0 to 2.2** |
| 5 x 5 median | 10,000, 0.19 GB | 0.095 to 0.118 | 0.13 to 0.19 | 0.29 to 0.38 | **2.9 to 3.2** |
| | 100,000, 1.9 GB | 0.62 to 0.79 | 1.6 to 2.0 | 2.9 to 3.3 | **4.1 to 4.6** |

All miss the target of 5. The larger queries keep under three of the eight cores busy, so about 0.4 s is serial. By the profile above, that is probably the
query's JSON and its planning, first on the gateway and then on the nodes. Positions in a binary part of the request, and a direct search on evenly spaced axes, would shorten both.

## A million positions

| Option | Outcome |
|---|---|
| Raise the limits | Not built. 100,000 positions take 19 MB of a planning pool of 27 MB on every node of 512 MiB. |
| Send each node only its positions | Not built: see above. |
| Batches in the given order, streamed | Not built: ten batches of unsorted positions read the data ten times. |
| **The clients sort them into batches by time or latitude** | Chosen, although both clients need the code, and a detached job keeps the limit. |

A million linear match-ups took 4.8 s through Python on the dataset above, at a load average of 34. From a CSV file the command took 27 s under `perf`, mostly in
its checks of each row; the regular expressions for time zones, 29% of that, now run only on fields that could match.
