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

## Choice

Groups up to 6,912 bytes per cell and percentile are stored. Longer ones use radix selection, whose
time is linear in the length. For 30 years of int16 it is about 1.4 times slower than storing, with
half the reads. By calculation it wins for float32 and float64 columns of that length, for which
storing reads each chunk 64 and 128 times, and for any longer series.

A filter declares the worst case of 12 passes, and the driver skips those that it turns out not to
need. If the chain is cut before the filter, the producer sends all 12.

On 8 quiet cores, 1,096 days took 0.115 s and 10,958 days 2.9 s, so the time per value still rises
2.5 times between the two methods. The long query has only 4 tasks, because its grid is one chunk.
