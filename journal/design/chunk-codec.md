# Chunk codec

## Problem

With libblosc's lz4 (commit 60ceae2) the whole read path ran at 1.3 to 1.5 GB per CPU second. The
goal was 8, with shards that stay standard Blosc.

All numbers are from a Zen 5 virtual machine that was running other builds, at an effective 2.7 GHz.
Repeated runs differ by up to 30%, so variants were compared within one process, and tables are not
comparable with each other. Chunks are 100 x 300 cells. "Real" is the chunks of the full-day GHRSST
L3S sample that are over 25% valid. The rejected variants were throwaway programs or changed
constants, and are not in the history.

liblz4 spends 7 to 30 ns per sequence, and these data give it only 10 to 60 bytes per sequence. So
there are two things to reduce: the number of sequences, and the time of each.

## Fewer sequences

Byte planes of both synthetic variables, LZ4 decoding only:

| Encoder | Ratio | Bytes per sequence | liblz4, GB/s | Fixed 64-byte copies, GB/s |
|---|---|---|---|---|
| lz4 | 2.75 | 18 | 1.6 | 1.1 |
| lz4hc | 3.42 | 33 | 2.9 | 4.2 |
| Runs of 16 or more only | 2.06 | 100 | 3.5 | 7.1 |
| Anchors, matches of 8 or more | 3.03 | 39 | | 6.8 |
| Anchors, 12 or more | 2.81 | 48 | | 7.8 |
| Anchors, 16 or more | 2.53 | 61 | | 8.5 |

The last three rows copy 32 literal bytes. Neither half helps alone: the wide decoder is slower than
liblz4 on lz4's output, whose short overlapping matches take its byte loop.

The first guess, that long matches alone would approach memcpy, was wrong. Real cloud masks change
every 16 cells and quality levels every 6, so matches of 32 or more leave a ratio below 2. Runs alone
are slow too: an offset of 1 needs its own branch. The encoder therefore copies a run from an earlier
run of the same byte.

## Encoder speed

| Variant, minimum match 12 | Ratio | MB/s |
|---|---|---|
| Search at every change of byte (minimum match 16) | 2.66 | 103 |
| Search after runs of 2 / 3 / 4 | 2.86 / 2.83 / 2.78 | 395 / 469 / 514 |
| 1 / 2 / 4 / 8 candidates per bucket | 2.69 / 2.77 / 2.83 / 2.86 | 607 / 548 / 469 / 379 |

Chosen: runs of 3 and 4 candidates, each compared with one 64-byte vector.

## Each change by itself

Microseconds to decode one synthetic chunk, with the chosen design first:

| Change | Variable | Time | Ratio | Kept |
|---|---|---|---|---|
| Minimum match 12 / 8 / 16 / 24 | `sst` | 6.35 / 6.86 / 5.74 / 4.88 | 2.53 / 2.61 / 2.41 / 2.18 | 12 |
| The same | quality | 2.82 / 3.26 / 2.51 / 2.22 | 3.46 / 3.73 / 3.26 / 3.01 | 12 |
| Split matches into 64-byte pieces up to 256 / 140 / never | `sst` | 6.35 / 6.54 / 7.78 | 2.53 / 2.56 / 2.59 | 256 |
| Split up to 256 / 512 / 900 | `sst` | 5.71 / 5.75 / 5.79 | 2.52 / 2.51 / 2.51 | 256 |
| Next token's address by arithmetic / from a table | `sst` | 6.35 / 7.31 | | arithmetic |
| Literal copy of 32 or 128 bytes by stream / always 64 | `sst` | 6.35 / 6.94 | | by stream |
| Match copy of 64 / 128 bytes | `sst` | 5.71 / 6.06 | 2.52 / 2.57 | 64 |
| Long copies in steps of 256 / 128 | `sst` | 6.35 / 6.27 | | no difference |
| Bit shuffle / none | quality | 2.18 / 3.79 | 3.46 / 3.69 | bit shuffle |
| Bit unshuffle by transposition / by mask registers (from profiles) | quality | about 1.2 / 2.3 | | transposition |

Rejected:

- **Bit shuffle for int16.** At a minimum match of 16 its LZ4 decodes at 21 GB/s, but the ratio falls
  from 2.41 to 1.92, because runs of fill values become eight times shorter.
- **A vector pass that computes the sequence size at every input byte.** Parsing alone takes 4.2 of
  5.4 ns per sequence, so this looked promising. The high byte plane rose from 8.7 to 10.0 GB/s, but
  the low plane fell from 16.1 to 11.4.
- **Two streams interleaved in one loop,** to hide that latency: 0 to 9% on the high plane and nothing
  on the low one. It would need two Blosc blocks per chunk.
- **Byte interleaving instead of widening for 4-byte elements:** 0 to 4% of decoding plus copying.
- **Leaving the low byte plane uncompressed and using it in place** (estimated, not built): it saves
  2.2 us of decoding and adds 1.2 us of reading, at a ratio of 2.1.

Unshuffling bytes is fused with the copy into rows. Both take 1.1 us, no more than the memcpy of the
rows after libblosc.

## Result

The read path runs at 5.4 to 6.5 GB per CPU second, in runs that alternated with the old one's 1.3 to
1.5, and at 5.0 to 5.4 in three later runs.
The ratio went from 2.88 to 2.93. That includes the gain from large folios in
[segment-reads.md](segment-reads.md). **The goal of 8 is missed.**

In a profile of the main job on a cluster, LZ4 takes 24% of all CPU time, the kernel's copy 8%, the
copy into rows 6%, and the checksum and the bit unshuffle 3% each.

The remaining parameter is `kMinMatchLength`, which can change without a new format version. After
the cost of reading more bytes, 16 would save about 5% of the read path for 5% more disk, and 24 about
10% for 15%. On 4 PB that is a poor trade, and 12 already needs 23 to 30% more disk than lz4hc.

## Second look at the decoder

Microseconds per synthetic chunk with AVX2, as medians within one process. The low and high byte
planes and the quality level have 271, 749 and 193 sequences.

| Variant | Low | High | Quality |
|---|---|---|---|
| Present | 1.95 | 3.21 | 1.33 |
| Next token by a conditional move | 1.95 | 3.10 | 1.33 |
| A branch on extended literal lengths | 2.23 | 3.06 | 1.41 |
| Next token from a table | 2.30 | 4.27 | 1.62 |
| The same without any copy, as a bound | 1.79 | 3.67 | 1.24 |
| Two chunks interleaved, per chunk (the present one took 1.99, 3.29 and 1.35 in that run, with AVX-512) | 2.27 | 3.07 | 1.39 |

None was kept. Latency and instruction count limit the loop almost equally, so only fewer sequences
would help, and those cost disk.

A smaller working set did not help on a host with 512 KiB of L2 either. The main job on 5 GB took
264 and 298 ms with chunks of 100 x 300, 261 and 265 ms with 50 x 600, and 267 and 276 ms with
100 x 600. Buffers of 20 instead of 50 rows took 278 ms in both runs.
