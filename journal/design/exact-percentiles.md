# Exact percentiles in bounded memory

## Problem

A task has at most 32 MiB, and a stored chunk is one time step of about 30,000 cells. Thirty years of
packed days are 22 kB per cell. A tile is then a small part of a chunk, and every tile decompresses
the whole chunk, so the work grows with the square of the series' length.

## Options

CPU seconds of all nodes for `p90` of int16 values on 120 x 240 cells. They are single runs on an
8-core machine with a load average of 30 to 45, which punishes cache misses most.

| Method | 1,096 days | 10,958 days | Reads of each chunk |
|---|---|---|---|
| Store the packed samples; quickselect without branches | 0.35 | 8.6 | 4 and 32 |
| Radix selection, each sample added to its histogram on arrival | 0.7 to 1.4 | 9.7 to 11.1 | 6 and 8 (2 tiles) |
| Radix selection, samples added in batches of 48 per cell | not run | 11.7 to 12.3 | 16 (4 tiles) |

Considered and not built: sampling schemes after Munro and Paterson (only 10 times less memory at
30 years, and they sort), and two fixed passes over 16-bit codes (wrong as soon as packing varies
between files or a filter has computed values).

## Wrong guesses

- Radix selection was expected to take 4 ns per value, and took 30 or more. Half of the time of the
  first version was cache misses in the histograms.
- Batching was expected to halve that. It gained nothing measurable: the transposition costs about
  what the misses did, and the run also had twice the tiles. It is kept because its cost does not
  depend on how much cache other queries leave; that benefit is not measured.

## First choice

Groups up to 6,912 bytes per cell and percentile are stored. Longer ones use radix selection, whose
time is linear in the length. For 30 years of int16 it is about 1.4 times slower than storing, with
half the reads. By calculation it wins for float32 and float64 columns of that length, for which
storing reads each chunk 64 and 128 times, and for any longer series.

A filter declares the worst case of 12 passes, and the driver skips those that it turns out not to
need. If the chain is cut before the filter, the producer sends all 12.

On 8 quiet cores, 1,096 days took 0.115 s and 10,958 days 2.9 s, so the time per value still rises
2.5 times between the two methods. The long query has only 4 tasks, because its grid is one chunk.

## Vectorized passes

The selection now works on whole rows: vector instructions find the extremes, the first bins and the few
candidates of later passes. The first histogram is linear in the value, since key bins are wasted on
data of both signs. Later passes count distinct values and fall back to a histogram above 42, so packed
data usually need three passes at any length. Samples are stored only while a chunk's cells need at most
24 MiB, or a cell twice the selector's memory.

| Method | 1,096 days | 10,958 days |
|---|---|---|
| First choice, CPU seconds at a load average of 40 | 0.26 | 9.4 |
| Vectorized passes, one task, the same machine | 0.32 | 2.6 to 4.8 |
| The same with bins counted in batches of 32, and the declared cost doubled | 0.46 | 4.5 |
| Batches of 128 (chosen), elapsed seconds on 8 and on 16 cores of a larger machine | 0.25, 0.19 | 1.93, 1.58 |

The time per value no longer grows, partly because the short query became slower (0.115 s before): a grid
of one chunk gives few tasks, and each pass reads the remote runs again. On the loaded machine the
batches showed no gain; they were not compared on quiet cores.

## Heatwave thresholds

The filter stored the whole baseline and two bits for every output day: 29 kB per cell at 30 years. It
now reads the baseline in blocks of calendar days and writes 2,048 steps at a time, which needs about
6.5 kB at any length. CPU seconds for 1,096 and 10,958 days went from 1.26 and 16.4 to 1.24 and 9.6. The
comparison with the thresholds, then 17% of the samples, was vectorized afterwards.
