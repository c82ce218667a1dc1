# Studies with the built-in filters

`./run bench operations --parts studies regions`, with `"cache": false`, 4 storage and 3 compute nodes, and every answer compared.
Both sides were pinned to the same 8 cores of a 32-core machine with a load average of 25 to 60. **This is one run, on a busy machine:** each time is the
median of up to five repetitions. The peer reads uncompressed Zarr in chunks that suit the study, and has the faster of Dask's threads and processes. Most peers
are NumPy functions on blocks, since xarray has no method for the study.

| Study | Input at the large size | Small: seconds, peer, speedup | Ten times as large | Delivered over the answer's bytes |
|---|---|---|---|---|
| Cumulative heatwave intensity | 0.2 GB | 0.202, 0.429, **2.1** | 0.709, 2.633, **3.7** | 0.98 |
| Heatwave area from saved thresholds | 0.1 GB | 0.027, 0.076, **2.8** | 0.087, 0.128, **1.5** | 0.52 |
| Degree heating weeks | 0.1 GB | 0.045, 0.172, **3.8** | 0.200, 0.763, **3.8** | 1.00 |
| Eddy kinetic energy | 0.8 GB | 0.093, 0.427, **4.6** | 0.460, 3.695, 8.0 | 1.00 |
| Heat content to 700 m | 0.7 GB | 0.034, 0.084, **2.4** | 0.167, 0.541, **3.2** | 1.00 |
| Mixed layer depth | 1.0 GB | 0.031, 0.104, **3.4** | 0.160, 0.781, **4.9** | 1.00 |
| Means of 66 regions | 1.5 GB | 0.073, 0.565, 7.8 | 0.149, 3.991, 26.8 | 0.97 |

The target of 5 is missed where the figure is bold. The answer's bytes include its coordinates. Eddy kinetic energy first had 3.3 and 6.1, and delivered three times
its answer, because the gradient's components were outputs too.

| 2,000 regions, in scans of their union; 4 cores | Elapsed time | CPU time |
|---|---|---|
| 0.1 degrees, without overlap | **1.72** | 1.44 |
| 0.1 degrees, each cell in four regions | **2.82** | **2.56** |
| 0.25 degrees, without overlap | **2.63** | **1.91** |
| 0.25 degrees, each cell in four regions | **5.84** | **3.38** |

The target is 1.5. [Lags, levels and regions](../design/lags-levels-regions.md#regions) has the causes.

## What stands in the way

| Study | Measurement |
|---|---|
| The small sizes | They have 1 to 7 tasks for 8 cores. The planner divides no task below 25 ms, or at a cost of more than 6% of CPU time. |
| Heatwave intensity | 12 tasks, with a flat profile; see [the thresholds](../design/heatwave-thresholds.md). |
| Heatwave area | One task at both sizes: the dataset has one tile, which a spatial sum does not divide, and the 61 steps are fewer than the halo of 86. |
| Degree heating weeks | 1.17 CPU seconds for 47 million values. A window of 84 steps holds 1 kB per cell, and merging that state is a fifth of the time. |
| Heat content, mixed layer | The filter's kernel is about a quarter of the CPU time. The rest reads, sends and decodes float32 chunks, most of them between nodes, while the peer's are uncompressed and local. Placing a column's levels on the same nodes would remove the sending. |
