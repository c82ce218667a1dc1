# Synthetic data

## Problem

Benchmarks on generated data are misleading if it is easier to compress or to skip than real data.
The reference is the valid regions of the full-day GHRSST L3S sample. That term needs a definition,
because the ratio follows the share of fill values:

| Chunks of 200 x 400 cells | Valid cells | Blosc lz4 | Blosc lz4hc |
|---|---|---|---|
| Real, any valid cell | 21% | 5.80 | 7.31 |
| Real, over 10% valid | 35% | 3.61 | 4.53 |
| **Real, over 25% valid** | 47% | 2.92 | 3.61 |
| Real, over 50% valid | 68% | 2.41 | 2.87 |
| **Synthetic, 0.1 degrees, seed 1, day 0** | 51% | 3.01 | 3.65 |

## Calibration

| Property | Real, over 25% valid | Synthetic |
|---|---|---|
| lz4hc ratio of temperature / quality level | 3.01 / 6.00 | 3.01 / 6.28 |
| Changes of quality level per cell | 0.144 | 0.147 |
| Changes between valid and missing per cell | 0.060 | 0.037 |
| Median difference of valid neighbours, 0.01 K (whole day) | 8 | 11 |

Real cloud edges are more ragged, so real temperature decodes 10 to 25% slower with our codec. Under
`quality_level >= 4`, 6.5% of the synthetic 100 x 300 chunks are skippable.

Clouds and eddies are three octaves of integer value noise, with scales in cells, so that the ratio
changes little with the resolution. Land has scales in degrees and ignores the seed, so that the
skippable share is stable. The first continents covered the Niño 3.4 box; the Pacific is now lowered.

## Speed

Scalar code with a branch per cell took 16 ns per cell (with page faults), and 6.6 without the branch.
Compiling the loops and the chunk statistics for AVX-512 raised generation with compression and
commit from 0.16 to 0.29 GB per CPU second. A test pins checksums of the values.
