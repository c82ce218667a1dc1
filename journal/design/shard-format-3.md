# Shard format 3

## Problem

At ddc321e the main job read every value and the whole quality variable, and dropped half of the valid cells. A series of one
0.04-degree cell over 28 years read 200 MB for 1.4 kB. A bad sector on the surviving replica was the largest cause of data loss.
[The format](../../docs/internals/storage-format.md) changes once for all three.

## Layers

Bytes of frames, their checksums and lengths, for the real GHRSST day and for 4000 x 6000 cells of the generator at 0.01 degrees.
Chunks are 100 x 300 in three panels, and each layer is an independent frame. These come from a throwaway program around the encoder.

| MB | Real | Generated |
|---|---|---|
| Format 2: `sst` + quality | 3.11 + 0.86 | 14.54 + 3.63 |
| Two layers: upper + lower | 1.41 + 2.02 | 10.38 + 6.13 |
| One layer per level: 5 + 4 + 3 + the rest | 1.05 + 0.57 + 0.73 + 1.62 | 8.14 + 3.80 + 3.86 + 3.67 |
| Gain of `>= 4`: two layers; per level | **2.80**; 2.45 | **1.75**; 1.52 |
| Gain of `== 5` | 1.74; 3.79 | 1.29; 2.23 |
| Gain of `>= 3` | 0.92; 1.69 | 0.90; 1.15 |
| Storage with the quality | 1.09; 1.22 | 1.11; 1.27 |

Two layers won: one per level misses both targets for the usual mask, and a query without a mask would decode four frames. Its size was
measured, but its reader was not built.

| Choice | Reason |
|---|---|
| The upper bitmap is exactly the membership, also where a member is missing | The source turns that bitmap into a frame of levels, so the mask needs no quality shard and no other code knows. |
| The lower bitmap is arbitrary at members | Real: 0.46 to 0.38 MB. Generated: 1.58 to 1.02 MB. That is 2 and 3% of the storage. |
| The lower layer is not predicted from the upper | It would save 0.6 and 1.3% of the lower residuals. The guess was that this was the main loss. |
| No layers for flags and variables of one byte | The 13 such variables of the real file grew by 10 to 65% each, and the file by 20%. |
| The rule is a range of stored bytes of the same generation | Corrections rewrite all variables of a segment, so no commit has to know about layers. The reader decodes its mask under each packing. |

**The storage target of 1.05 is missed.** The upper bitmap (0.18 and 1.04 MB) repeats what the quality's shard states. The estimate of
-4 and +3% had stored it once, but then one shard cannot be decoded without the other. Entropy coding of the quality would recover
about that much, at an estimated 9 us per chunk for every other mask, which would nearly double their time.

## Panels

| Panels per chunk | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Upper layer, real, kB | 1399 | 1405 | 1414 | 1422 | 1430 |
| Upper layer, generated, kB | 10320 | 10348 | 10378 | 10406 | 10433 |

Strips are independent, so panels cost only frame headers. Three are the fewest that bring the masked series below a quarter.
Rejected without building:

- **Smaller chunks** multiply the records and every cost per chunk, and `dataset rewrite` could not change them.
- **An index into whole frames** reads fewer bytes from the page cache, but not from the disk, where the 64 steps interleave.
- **Panels only for large frames** need a second range per series, and a seek costs more than those bytes.

Filters read step by step while the file is ordered by panel, so six frames per chunk would be six read calls. Each series of frames
therefore has a share of one buffer, which holds about four steps. The first read of a shard is sized from its descriptor instead of 64 KiB.

## Parity

Two interleaved XOR sectors per MiB restore any two adjacent ones, so Reed-Solomon adds nothing. A CRC per sector (0.1%) locates
silent corruption without any knowledge of the contents, and the file size locates both, so the header needs no second copy.

The floor is 12 KiB per shard. That is invisible in full segments, but the single real day with 16 variables has 1,152 shards, and takes
46.4 instead of 33.0 MB. Tails pay this until their compaction. Parity only above some size would avoid it, but would leave the newest days unprotected.

## Writing

The size of the lower layer is unknown until the last chunk, so frames go to a spool, and the file is then written in order. The client
reads the quality variable first and keeps its compressed shard, so that it still stages only one variable uncompressed.

Ingest had copied whole rows of a tile for each column of chunks, and each chunk twice more. It now copies each cell once from the staging pool.

## Result

`python -m bench.scenarios.shard_format --baseline` against ddc321e, on a 32-core machine with a load of 60 to 150; an idle one was not
available. The candidate is the whole product at de0349e (first seed) and 3060bb1 (seed 73), so it includes the fused path. "Real" is the sample
shifted over 91 days, with `sst` and its quality. "Generated" is 128 days in the segments of a grid of 0.01 degrees. "Plain" is that with
`--quality-variable none`. Each cell has both seeds.

| New over old | Real | Generated | Plain | Target |
|---|---|---|---|---|
| Bytes from cold disks, main job | **1 / 2.69**; 1 / 2.06 | **1 / 1.81**; 1 / 1.83 | 0.95; 1.02 | 1 / 2.5 and 1 / 1.55 |
| The same for 12 series of one target cell | 0.26 (one seed) | **0.19**; 0.19 | 0.32; 0.33 | 0.25 |
| Those series without a mask | 0.56 (one seed) | 0.37; 0.38 | 0.35; 0.34 | |
| Storage | 1.06; 1.06 | 1.11; 1.11 | 1.01; 1.01 | 1.05 |
| Storage nodes' CPU time, monthly regrid without a mask | 1.10 (one seed) | 1.28; 1.37 | 0.97; 1.03 | 1.1 |
| The same, area mean | 1.23 (one seed) | 1.25; 1.42 | 1.06; 1.13 | 1.1 |
| The same, `quality_level >= 3` | 1.00; 1.02 | 1.54; 1.67 | 1.34; 1.17 | |
| CPU time of the ingest client, or of `generate` | 0.82; 0.94 | 1.10; 1.11 | 1.01; 1.05 | 1 |

CPU times are medians of two or three alternated runs, and vary by about 20%. Disk bytes are one run each, and include whatever both replicas
read. The 183 MB of the real main job with the second seed were an outlier, probably of hedged tasks: six more alternated runs with that seed read
134 to 139 MB against 368 to 373, which is **1 / 2.73**, in 0.45 to 0.61 against 0.99 to 1.14 CPU seconds. The client needs 1.08 to 1.13 times as long for the single real day.

**Queries that need both layers miss their target.** Decoding two layers takes 2.3 times the samples of one, because each row has two bitmaps
and two expansions, whatever their density. The read buffer is not the cause: with 384 KiB or none instead of 2 MiB, the samples of
the Linux kernel rose by more than those of the copies fell.

Data that ddc321e wrote, 2,352 shards, gave equal values before, during and after `dataset rewrite`, while a storage node was killed four times.

## Not done: direct reads

In a cold main job on generated data, the disk threads took 6% of the storage nodes' samples, and the copy from the page cache 27%.
Most of that copy is the first touch of the memory, which direct reads would move into the checksum. They would also need a buffer for a
task's whole upper layer, 4 to 30 MB, because filters read step by step. The upper layer is one range of the file and the file
ends on a sector before its parity, so the format allows them. [A later prototype](direct-reads.md) gained a tenth.
