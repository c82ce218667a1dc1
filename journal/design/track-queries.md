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
