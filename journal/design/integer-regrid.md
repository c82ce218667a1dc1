# Integer sums along longitude

[fused-path.md](fused-path.md) has since removed this arithmetic, because it made the bits of a cell depend on the box.
[integer-blocks.md](integer-blocks.md) describes its successor.

## Problem

The regrid took 19% of the main job with AVX2, because it converts every int16 to float64, four at a time.
An earlier integer sum gained nothing at a ratio of 5 ([filter-kernels.md](filter-kernels.md)).

## Design

Between regular grids with float64 coordinates, every longitude weight is a multiple of one unit: 1, 1, 1, 1, 1 from 0.1
to 0.5 degrees, or 1, 2, 2, 2, 2, 1 with shifted centres. Multipliers up to 100 are accepted, so the ratio need not be an integer.

The kernel transposes 8 target cells into lanes. `vpsignw` clears the multipliers of missing cells, and `vpmaddwd` sums pairs
exactly. Only one sum and one weight per target cell and source row are converted: 36 vector operations per 40 cells, against 50
and the separate longitude pass. The scalar code computes the same integers, so bits agree on all instruction sets.

A weight may differ from its multiple by 4e-12, which is the rounding noise of coordinates at 0.05 degrees. A mean then changes by at
most that fraction of the largest input. The main job differs from ab8f75c by at most 1.7e-13 K, and the kernel version
already differed. The unit is a divisor of 360 degrees, so that queries with different boxes can share regridded cells.

## Results

`filter_kernels_benchmark`, ps per cell of `regrid`, in the second of two alternated pairs on a busy Zen 4:

| Ratio | AVX2, before | After | AVX-512, before | After |
|---|---|---|---|---|
| 5 | 463 | 393 | 351 | 343 |
| 20 | 325 | 266 | 220 | 244 (220 in the first pair) |

The estimate was 30%. The kernel skips only groups of 40 columns, and makes ten 128-bit loads for each. AVX-512 gains nothing, but must
use the same arithmetic. Fewer than 5 or more than 30 taps, other types and float32 coordinates keep the sums in float64.

Counted and not built, since none saves operations: fixed-point row weights in three parts, weight sums by permutation tables, and a
conversion by shuffling cells into a mantissa.
