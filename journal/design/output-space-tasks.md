# Tasks are defined in output space

## Problem

A regrid target cell can straddle segments. The starting design sends the numerator and denominator
of such cells, per time step, to a combiner that runs the rest of the chain on them. That needs a
second, sparse form of every downstream filter, and a separate edge rule for stencils, bilinear
regridding, rolling means and second datasets. Chains such as regrid, gradient, regrid compose these.

## Options

| | Exchange of edge partials | Halo reads |
|---|---|---|
| Bytes per time step for a 600 x 600 tile and a misaligned 5 x 5 regrid (estimate) | 480 edge cells x 16 B = 7.7 KB | 2 rows + 2 columns x 600 x 3 B = 7.2 KB |
| Link that carries them | Storage to combiner | Storage to storage |
| Extra decompression | None | The neighbours' edge chunks |
| Filter interface | Dense and sparse forms, edge rules | One function: output region to input regions |
| Bits of a regridded cell | Depend on the segment shape | Independent of it |

Only halo reads were built; the first column is an estimate, not a measurement. Remote reads were
needed in any case for time windows, second datasets, corrupt replicas and the cut before `decode`.

## Costs that remain

- A misaligned regrid decompresses edge chunks twice. Ingest therefore prefers tile edges on round
  degrees.
- A target cell as large as a tile, or a filter that needs a cell's whole time series, moves
  compressed input between storage nodes instead of reducing it in place.

## Related choices

- **One thread per unit of work, with CPU permits.** A result segment can be far larger than a frame,
  so work must block on credit in the middle of a filter. Limiting result segments to 4 MB instead
  would give an anomaly of 10,000 steps a footprint of 100 cells, and decompress each chunk hundreds
  of times. Fibers would need sanitizer annotations. See `cpu-permits.md`.
- **The merge stage is chosen, not fixed.** For monthly mean, anomaly, area mean, merging at the
  first reducer would put every monthly field on one node. The planner tiles the chain for each
  candidate and takes the first that fits without much repeated decompression.
- **Memory is declared by running the allocation code** against an arena that only counts.
