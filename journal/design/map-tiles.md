# Map tiles and the console's map

## Problem

The console drew every 48th cell of the first time step. A day at 0.01 degrees has 648 million cells in 1,800 segments, and a tile must arrive within 100 ms.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Coarse levels | A query with `regrid`, which the [partial store](partial-store.md) keeps | Pyramids at ingest cannot apply a mask that the user types. `stride` reads as many chunks, and drops sparse data. |
| Resolutions | 0.25, 0.1, 0.05, 0.02 degrees and so on, with boxes on their edges | The pixel's own width, 360 / 256 / 2^z, is no whole number of source columns, which the fused path needs. |
| The projection | The gateway averages the result's cells into Mercator pixels | A Mercator target grid would be a second regrid kernel, with entries that no other query uses. |
| Repeated tiles | The gateway keeps 256 x 256 values per tile in the cache pool | Keeping images would run a job for each change of the colour limits. |
| Default limits | The 1st and 99th percentile of the whole map | Limits per tile give seams. `valid_range` is far too wide, and the extremes made chlorophyll one colour. |
| Land | Natural Earth's polygons below the data, drawn by the browser | Few datasets have a land flag, and none names it alike. GSHHG is finer, but Debian has it only in bins, whose polygons must be reassembled. |
| The link | The query as JSON in the URL's fragment | The earlier draft stored fields by position, which a new parameter of a filter would shift. |

The rejected options were not built. Leaflet's controls write markup, which the console's Trusted Types forbid, and an image element cannot send a bearer token.
So the console has its own buttons, and fetches tiles into canvases.

## One job for all coarse tiles

**Wrong guess:** that the partial store alone would make coarse tiles fast. With a job per tile (bcb2a133), the first request for zoom level 0 read nothing, and still took
2.7 CPU seconds against 1.9 for the scan. Each of its 1,800 tasks listed all entries of the day. The gateway now regrids the whole map once, and
samples the 21 tiles of levels 0 to 2 and the legend's overview from it. The store has since [grouped its entries by tile](partial-store.md).

`./run bench tiles --days 2 --tiles 30`, alternately on an idle 32-core machine, three runs each. With 30 tiles per level, p99 is nearly the maximum. The times include the client's decoding of the image. Three tiles of each level equalled NumPy's means of an uncached query.

| Figure | A job per tile | One job for levels 0 to 2 | Target |
|---|---|---|---|
| A global view without page cache, s | 0.46 to 0.63 | 0.40 to 0.46 | 2 |
| p99 of a tile's first request after that, ms: level 0 | **348 to 364** | 5 to 9 | 100 |
| level 1 | **152 to 161** | 4 to 5 | |
| level 2 | 96 to **104** | 4 to 5 | |
| the worst of levels 3 to 10, which is 3 | 36 to 40 | 31 to 35 | |
| p99 of a repeated tile at the worst level, ms | 6 to 9 | 6 to 9 | 100 |
| The same view at a second gateway, s | | 0.37 to 0.49 | |

The last row precedes the store's change: it saved the disks' reads, but no time. Afterwards it took 0.56 s against 0.92 s in one run on a busy machine.
So the first coarse tile of a day at each gateway still exceeds 100 ms, even if the store has all its entries. Its 1,800 tasks stand in the way; a kept
root for a regrid without a reduction would remove it. The disk was the machine's own, so a slower one adds the time to read 210 MB.

## Screenshots

They showed OISST, a day of 0.02-degree SST, SeaWiFS chlorophyll, NEMO, polar sea ice and four swaths, and changed these things:

- A whole zoom level that contains the data often showed it at half the size, so the first view may crop 12% at each edge.
- The outlines of small islands and lakes covered the data of a global view, and are left out below 4 pixels.
- Missing cells had nearly the white of a diverging scale's centre.
- An altimeter's track was drawn in bins of 2 degrees, because the size of a pixel is estimated from the rectangles around it. Bins are now at most 0.5 degrees.

Mercator tiles end at 85 degrees, and swath bins have gaps near the poles. A polar projection would need another tile scheme.
