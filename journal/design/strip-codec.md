# The strip codec and the reader of format 2

[packed-groups.md](packed-groups.md) has since replaced the Rice codes described here.

## Problem

On cold disks, throughput is proportional to the compression ratio, which was 2.93 with LZ4
([chunk-codec.md](chunk-codec.md)). The goals were 1.7 times fewer bytes on generated data and 2.2 on the
full-day GHRSST sample, halos that add at most 10% to the decompressed bytes, and twice the main job's
rate per core. **The first three are met. The last is missed: the main job runs 1.1 to 1.2 times
as fast with AVX-512, and 0.95 times with AVX2.**

All numbers are from a Zen 5 virtual machine beside other builds, so variants were compared within one
process or alternated. Chunks are 100 x 300 cells. The rejected variants were NumPy models and estimates, and are
not in the history.

## Libraries

Mean bytes per chunk, and microseconds to decode it. The libraries got only the valid cells in row order, so their
sizes and times lack the validity bitmap (about 1,000 bytes on generated data, 400 on GHRSST) and the expansion
into rows. Vortex 0.90 chose among its encodings, which include FastLanes and ALP.

| Data | Format 1 | Strips, AVX-512 / AVX2 | pcodec 1.1 | Vortex |
|---|---|---|---|---|
| Generated `sst` | 22,275; 6.3 | 13,102; 3.7 / 6.4 | 11,692; 35 | 18,611 (FastLanes) |
| GHRSST temperature | 5,650; 3.7 | 2,854; 2.3 / 3.5 | 2,313; 8 | 3,520 (dictionary) |
| OISST L4 | 22,740; 5.7 | 11,585; 5.6 / 8.6 | 12,253; 98 | 26,364 (FastLanes) |
| NCEP air, int16 | 51,239; 6.0 | 34,457; 8.1 / 12.6 | 24,775; 106 | 38,287 (dictionary) |
| A1B, float32 | 75,038; 18.6 | 60,638; 16.4 / 19.3 | 62,911; 74 | 80,640 (ALP-RD) |
| OSTIA, float32 | 57,899; 20.5 | 40,097; 12.7 / 14.7 | 40,061; 53 | 54,961 (ALP-RD) |

pcodec is about as small and 3 to 17 times slower. It is 30% smaller on NCEP and on `sst_dtime`, probably because
it finds common multiples. No library predicts from the row above or decodes a part of a chunk, so none is used.

## Choices

- **Rice codes instead of packed groups of 16.** The prototype with packed groups was 1.63 times smaller than
  format 1, and this is 1.83. The quotients have their own stream, so that they decode as the gaps between listed
  set bits, without a branch. That listing takes 14% of the decoder with AVX-512 VBMI2 and 33% with AVX2, where the
  decoder is therefore no faster than LZ4, and slower on dense fields. Size decides the cold throughput, so it won.
- **Strips of 32 columns.** Prediction runs down the columns, so strips are independent for the price of one
  base each. Their offsets are not stored, because bit counts give them.
- **No restart within a strip** (estimated: 1.6% for bands of 34 rows). Tasks instead own the target cells whose
  first source row they store, so a halo is the first rows of a chunk.
- **Bit planes for flags.** A mask evaluates a truth table on them, in 1.5 us against 3.0 for restoring the bytes.
  Rice codes were estimated 5% smaller in all, and five times slower.
- **The row above as the only predictor.** In bits per valid cell, generated and GHRSST:

  | Predictor | Bits |
  |---|---|
  | The last valid cell above | 6.36, 6.95 |
  | A moving average down the column, weight 3/4 or 1/2 | 6.35, 6.97; 6.48, 7.08 |
  | Three cells above, 1:2:1, with gaps filled from their neighbours | 6.13, 6.76 |
  | That, less half of the previous residual | 6.02, 6.53 |

  The guess that averaging would remove much noise was wrong. The last two make each row wait for shuffles of
  the one before it, for 3 to 4% of all bytes. Smooth fields get a second difference, chosen per chunk.
- **Two bitmaps for zero residuals,** before and after the second difference. The second was missing at first,
  and a placement test showed it: random rows that are constant along longitude, which LZ4 stores almost for
  free, took about 10 bits per cell.
- **No Zarr index.** The frames of the GHRSST day were much smaller, but its files only 1.49 times: each
  one-step shard had index entries for 64 steps, 22 of 57 MB. The header has the same locations, and Zarr needs a
  plug-in for the frames anyway.

Stored files, format 1 over format 2: generated (seed 7) 1.82, GHRSST day 2.47, OISST L4 2.69, SeaWiFS 2.74, sea
level 1.70, NCEP 1.51, OSTIA 1.37, A1B 1.24, and at least 1.08 (a 20-cell file) on all other samples. Encoding a
generated pair of chunks takes 56 us instead of 99.

## The reader

`storage_benchmark --days 32`, alternated three times, in GB per CPU second. Format 1 gave 5.0 to 6.5 for the first
row on another day.

| Change | Rate |
|---|---|
| Strip codec, with both variables copied into rows | 6.3 to 7.1 |
| And the mask evaluated on bit planes | 7.5 to 7.7 |
| And a whole row of chunks decoded straight into the filters' input | 8.7 to 8.9 |

- A decoder that resumes after each buffer was estimated to spend on seeking what the copy costs. So the source
  reads a band of whole chunks and passes it on as several buffers.
- A shared scan decodes the bounding box of what its members need, once. Members with the same mask as the one
  that read the chunk share its bitmap.
- Regridding 0.1 to 0.9 degrees decompresses 1.01 times the selection instead of 1.39, against 0.93 without halos.
  The bitmaps and bit counts before a strip are not counted, and a halo chunk is still read and verified whole.
- Fewer instructions (parameters unpacked once, 256 quotient bits per step, vector bit counts) took a chunk from
  5.3 to 3.8 us with AVX-512, and from 7.5 to 6.4 with AVX2. The fuzzer found a missing mask in that change
  before it reached main. Prefetching the destination of the next strip cost 2 to 7%.

The main job on 64 days, alternated five times with ab8f75c, gave 3.66 (3.27 to 3.77) against 3.06 (2.96 to 3.27) GB
per CPU second of the nodes. Under more load, a second run gave 3.52 (3.01 to 3.81) against 3.11 (2.92 to 3.49), and
with `NEARCUT_SIMD_TARGET=avx2` 2.87 (2.70 to 2.99) against 3.03 (2.79 to 3.08). The reader is still half of the
profile:

| Part | Share | Why it stays |
|---|---|---|
| Decoding `sst` | 20% | A value depends on all valid cells above it, so masked cells cannot be skipped. |
| Copy from the page cache, checksum | 11% | A mapping would turn a failing disk into SIGBUS or a thread that hangs outside the disk's owner. |
| Selecting quality levels | 9% | Row-major planes would need no prefix scan or transposition, and save an estimated 5%. Not built. |
| Validity pass | 4% | The codec's bitmap would need the same transposition, and a proof from the statistics that no other value is missing. Estimated gain 2%. |
| Copy of the frame into its slot | 2% | |

Kernels on the valid cells as stored were not tried. They could save only the expansion, 7% of the profile,
which is also the step that undoes the prediction.
