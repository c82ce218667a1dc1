# Named inputs and coordinates

## Problem

A second dataset had to have the query's grid and time steps, and passed through the query's filters. So a bathymetry, a saved climatology, a sea level of another
resolution and a climate index all had to be combined in the client: a regression on an index delivered 3,817 MB for an answer of 1 MB.

Inputs differ by nine orders of magnitude in size. An index has one number per step but may read a terabyte, and no task may repeat that. A regridded sea level is as
large as the query, and no node can hold it.

## The join

The planner inserts a stage before each filter that mentions an input or a coordinate. The stage adds columns, which that filter consumes, so earlier filters never see them and no
filter knows where a column came from. A variable without horizontal axes is a column of zeros whose offset is the step's value, and is marked as uniform: an expression reads one
byte per cell from the cache, and `regression` reads one number per buffer.

An input is planned like any query, and pinned, authorized and recorded through the same list of sources. Its computation id is part of the query's. The box that it inherits
[covers all that its filters read](../bugs/input-inherited-box.md).

## Where an input is computed

| Option | Outcome |
|---|---|
| **`broadcast`: run it first as a job in the query's slot, and let nodes fetch the table with the plan** | Chosen for inputs that are repeated or reduce their data at least twice, up to 4 MiB per query. The table is charged to the plan pool, which bounds it on a node of 128 MiB. |
| **`in_tasks`: a pipeline inside the join, which runs on a fiber and yields one plane per step** | Chosen for all others. Its memory is declared with the task's. |
| Run the input's pipeline anew for each window, without a fiber | Rejected: it repeats the baseline of an `anomaly` and the halo of a `rolling` for each window. |
| Fetch each task's window from the gateway | Rejected: the gateway would hold a table of any size, and serve every task. |
| Keep a task's window in the node's partial store | Rejected: `"cache": false` and a full store would bring the repetition back. |
| Save a large input as a temporary dataset | Not built. It is the next step for a computed map above 4 MiB, such as a global mean at 0.25 degrees. It needs quota, a lease and garbage collection for interactive queries. |

The mode depends only on the query and its datasets, and changes no bit: the differential test runs each random query in both modes and at random cuts. Since the table is a deterministic function of pinned versions,
a gateway that takes over a job computes it again, and nothing is stored. The partitions of a job fetch it from the gateway of their slot, so it is computed once. Concurrent jobs of one plan share its memory,
and a difference between their bytes is an error: that is how a nondeterministic user filter in an input shows.

## A repeated input that is too large

Each task in time needs the whole input. The join therefore removes the boundaries between segments if the repetitions would add 10% to the query's bytes, and those between runs at 40%, since a task that spans runs
reads the query's own data from other nodes. For ten years at 0.05 degrees, the plan then reads the data of a mean at most 1.01 times, and that of a monthly climatology at most 4 times, since
its tiles are smaller than a chunk (`named_input_test.cc`). Without the rule it was 15 times.

CPU seconds of the cluster for the standard deviation of 1.9 GB (ten years at 0.5 degrees), on a busy machine:

| Query | Mode | CPU seconds |
|---|---|---|
| No input | | 1.14 |
| After a mask on `lat` and `month` | | 1.18 |
| Less a saved monthly climatology | `in_tasks` | 2.07 |
| Less the mean, computed in the query | `broadcast` | 2.85 |
| Less the monthly climatology, computed in the query | `in_tasks` | 3.35 |
| After the filter `anomaly`, for comparison | | 3.59 |

## Studies

`./run bench operations --parts studies --scales 1 10`, three runs with the cluster, the client and Dask pinned to 4 cores of a busy 32-core machine. No idle machine was measured. Each study is one query with
`"cache": false`, equals xarray, and delivers at most 1.0 times its answer's bytes. The peer reads uncompressed Zarr, and Dask's threads were faster than its processes. The target is 5.

| Study | 0.19 GB: median seconds, peer's | Speedup in each run | 1.9 GB: median seconds, peer's | Speedup in each run |
|---|---|---|---|---|
| `saved_climatology` | 0.13, 1.17 | 8.3, 9.6, 11.2 | 0.65, 12.9 | 19.1, 22.4, 21.6 |
| `shelf_mask` | 0.07, 0.72 | 9.0, 10.0, 11.0 | 0.49, 7.3 | 16.8, 14.7, 14.9 |
| `sea_level_correlation`, one of the ten years | 0.09, 0.58 | **3.6**, 8.1, 9.8 | 0.64, 7.5 | 13.9, 11.2, 12.4 |
| `nino_regression` | 0.29, 1.04 | **3.8, 3.6, 4.0** | 1.35, 12.0 | 8.1, 8.9, 11.4 |

Both misses are queries of one task, so they use one of the four cores. A regression with `lags` reads the whole series of its cells, and dividing the small grid would repeat those reads: the planner declines that even with 2.5 times the
reducer's declared cost. The same data has four tasks in time without `lags`. With a series as the covariate, each lag could shift the series instead, and merge in the [canonical order](reduction-order.md) like any reduction.
That needs a reducer with one covariate per lag, and is not built.

## Costs that remain

- The join and the coordinates have no normal form, so their partials are keyed by the computation id. A repeated query is served from the store, but another box or a longer series is not. `refresh` does recompute only the affected steps.
- A join before `regrid` leaves the fused path, though a mask on the quality is still pushed down. The main job on 1.2 GB takes 0.21 CPU seconds, 0.29 with a mask by a series, and 0.55 with
  one on `lat`. After `regrid`, the same mask costs nothing measurable.
- A large `in_tasks` input that lacks `lat` or `lon` is computed again for each tile.
- A task runs where the query's own data is, even if the input is larger.
