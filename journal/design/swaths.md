# Swaths

## Problem

Half of the archive is Level 2 data, whose pixels have their own positions and times, and ingest refused all of it. The main job must bin them without reading
granules that miss the box, and with memory that their density cannot change. Granules arrive late, twice and reprocessed. Positions are most of the bytes.

## Layout

| Option | Outcome |
|---|---|
| **A page of a granule is a time step, and each tile has a page-sized block in which the other tiles' pixels are fill values** | Chosen. Shards, codec, parity, repair, garbage collection, versions and readers are those of grids. A pixel keeps its neighbours, so the codec predicts its position from the scan line before, and its origin costs nothing. |
| Ragged segments: the sorted pixels of a tile in chunks of bounded length | Not built. It needs a second shard geometry and reader, columns for the origin, and loses the prediction along the track. A late granule rewrites every tile that it touches. It would not have the empty shards below. |
| A day is a time step, and an append merges into it | Not built. Each of 288 granules would rewrite the day, and the order of pixels would need a sort by origin. |
| No index: tasks skip chunks by their statistics | Not built. Admission and tiling could not know a query's size, and a small box would open every header of its tile. |

The index is the list of footprints of each page, about 2 kB in the dataset's metadata. It makes `selected_bytes`, the tasks and their memory exact before any read.
A late granule is an inserted step and a reprocessed one a replaced step, so [corrections](corrections.md) and the step ids of a [refresh](saved-datasets.md) apply unchanged.
The time of a step follows from its granule alone, which fixes the order of the sums whatever the order of the ingests.

Granules are identified by platform, instrument, time and [a sample of their cells](../bugs/sw1-simultaneous-granules.md), not by name: reprocessing changes the name, and may move the first scan line.
Scan lines that adjacent granules repeat are [stored once](../bugs/sw3-repeated-pixels.md).

## Edges

A position on an edge belongs to the northern or eastern cell. Files state decimals, which binary arithmetic misses: one pixel of ASCAT orbit 45146 is stored as
-4725000 times 1e-5, which gives -47.25000000000001, and no float32 equals the edge 0.2. A position within 1e-9 degrees of an edge, or the float32 nearest to it, is therefore on it. The reference of the
tests bins the decimals. A plain `floor` in NumPy differs by that one pixel at 0.25 degrees.

## Pixels as a result

The result stream needs its shape before the first buffer. The gateway therefore runs a job that counts the kept pixels of each band of scan lines, and puts the counts into the query, so that a
resumed stream needs no state. The first version had an index coordinate, which took 53 bytes of plan and description memory per pixel. Without it they take 10, which still limits nodes of 1 GiB to 6 million pixels.

## Measurements

`./run bench swaths` at commit 3af7fd94, on an idle 32-core machine: 5.13 GB of deflated granules with 1.32 billion pixels, binned to 0.25 degrees, from the page cache and without reuse.
The three programs alternated. Counts equal NumPy's, and means agree within 1e-12.

| Program | Seconds | nearcut's speedup |
|---|---|---|
| nearcut | 0.71, 0.65, 0.67 | |
| pyresample's bucket resampler on Dask | 49.4, 51.5, 47.7 | 74 (target 10) |
| `numpy.bincount` on the same Dask workers | 6.48, 6.45, 6.59 | 9.6 |

The ingest took 28 s, and the shards have 0.75 of the files' bytes (target 1.2). A pixel costs 9.9 ns of CPU time. The profile is flat: reads 17%, decoding of positions 15%, finding cells 12%, sums 10%.

### Cold disks

The frames of a shard are ordered by chunk and then by time, but a task reads page after page. The first version thus read a shard in as many passes as it has pages. A task now loads all its
footprints of a shard when it reaches the first. These are single runs on 561 MB, with two disks of 150 MiB/s and 200 requests per second:

| Box | Requests before | After | Seconds before | After |
|---|---|---|---|---|
| The globe | 2,358 | 816 | 6.7 | 2.3 |
| 60 by 80 degrees | 213 | 99 | 0.83 | 0.27 |
| 5 by 5 degrees | 17 | 11 | 0.04 | 0.03 |

A wrong guess came first: extending the [prefetch of shared scans](scan-prefetch.md) changed nothing, since a lone job does not use it.

### Small datasets miss the target for bytes

Every tile has a shard of at least 12 KiB for each variable, even without a pixel. That dominates a dataset of one small granule, and each append of one until its segment is rewritten.

| Real sample | Shards | Stored bytes over the files' | With one tile (`--segment-shape 64,180,360`) |
|---|---|---|---|
| AMSR2 | 270 | **4.76** | **1.34** |
| MODIS | 128 | **1.94** | 0.73 |
| Two ASCAT orbits | 96 | 0.47 | 0.26 |
| Jason-1, without its 20 Hz variables | 238 | 0.80 | 0.40 |

## Next steps

- Omit the shards of tiles without footprints. Repair, scrubbing and the commit would have to read the footprints to know which files to expect.
- Keep the footprints of old segments in blobs. Ten years of one scanner have a million pages, whose metadata no node of today's sizes holds.
- Keep binned days in the [partial store](partial-store.md). It has only the partials of reductions, since its entries of regridded steps assume one stored step for each.
- A target of 0.05 degrees divides the tiles for lack of memory, and reads the data 2.2 times.
