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
