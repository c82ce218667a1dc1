# Projected, rotated and curvilinear grids

## Problem

PROJ and libm differ between nodes, so positions must be stored. A grid of 4,000 by 3,000 cells has 480 MB of centres, vertices and areas in float64.
A node of 256 MiB has 15.5 MiB for all plans, and every node derives every plan.

## Where the geometry is

| Option | Assessment |
|---|---|
| Stored variables | Not built. Segments are deep in time, so positions would repeat for each step, and planning a box would read shards. |
| Blobs that tasks fetch on demand | Not built. Planning would wait for I/O, and repair, backups and garbage collection would need a new kind of object. |
| Compressed tiles in the dataset's header | Chosen. They are replicated, versioned and cached with it. Each tile's extents answer most boxes without decoding. |

Positions are smooth, so a tile is a polynomial and [its residuals](../../docs/internals/grid-geometry.md). Generated grids of 4,000 by 3,000 cells, on a busy machine:

| Grid | Geometry | Ingest |
|---|---|---|
| Tripolar, with bounds | 4.82 MB | 5.6 s, 524 MB of memory |
| Tripolar, without bounds | 3.54 MB | |
| Polar stereographic | 3.33 MB | 6.4 s |

Nodes of 256 MiB peaked at 93 MiB in queries on them. A large grid with noisy positions would exceed the limit of 12 MiB, and needs the blobs.

## Regrid weights

A table for the whole grid fits in no plan, and depends on the target. So each task computes the weights of its region, at about 400 ns per cell, in memory that it has declared. If they
overflow it, the task works in windows of rows.

- A cap on the table's declared size was a mistake: the size no longer fell when the tiler divided a region, and a query was refused for 164 MiB.
- A kernel without branches gave no measurable gain. It scatters into the targets' sums, and appears to be bound by the cache.
- A counting sort and compact copies of the centres halved the CPU time of `nearest`.

`./run bench native_grids --cells 4e8` masks, regrids to 0.5 degrees and averages over time. Ranges of six runs on 32 idle cores, each the median of three:

| Grid | nearcut | CPU per cell | SciPy with CDO's weights | Ratio | `cdo gencon`, not included |
|---|---|---|---|---|---|
| Polar, 448 by 304 | 0.70 to 0.82 s | 35 to 39 ns | 0.75 to 1.02 s | 1.07 to 1.24 | 0.3 s |
| Tripolar, 1,021 by 1,442 | 0.72 to 1.08 s | 42 to 48 ns | 0.77 to 0.88 s | **0.80 to 0.96** | 1.9 to 2.3 s |

That misses twice the peer's speed. Next: share the weights between the tasks of a region, apply each weight to several steps at once, and give these stages keys in
the [partial store](partial-store.md), which they lack.

## Accuracy

The northern sea-ice sample has its published extent of 13,234,552 km² within 0.5 km² with its area file, and within 100 km² from the projection. The largest
difference from `remapcon` on the NEMO sample was 0.0033 K, at 0.25 degrees.

## The coordinate system of outputs

- `crs` is a data variable, as in the files that xarray opens. As a coordinate, it made arrays from nearcut differ from equal ones of other origin.
- CDO crashes on a zonal mean whose variables name a grid mapping. They name it only if `lat` and `lon` have the same rank.
- GDAL 3.6 ignores CF grid mappings in Zarr, and reads `pam.aux.xml`. The Zarr endpoint does not serve that file.
