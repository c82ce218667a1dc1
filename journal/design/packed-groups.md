# Packed groups, and the stored bitmaps in the filters

## Problem

With AVX2, the main job on format 2 ran at 0.95 times the rate of ab8f75c per CPU second. In its profile, decoding
`sst` took 29%, the mask on `quality_level` 9%, the regrid 19%, reads from the page cache about 11%, the validity pass
4% and the copy of frames into slots 2%. The goal was 1.6 times that rate on AVX2 and AVX-512.
**It was missed: the gain is 1.30 with AVX2 and 1.05 with AVX-512.**

The host is a Zen 4 virtual machine whose speed varies twofold with the load of sibling hyperthreads. Codec versions were
therefore loaded into one process and alternated every 24 chunks.

## Residual codes

Bits per valid cell in NumPy models of first differences, parameters included:

| Code | Generated | GHRSST | OISST | NCEP |
|---|---|---|---|---|
| Rice, groups of 32 (commit 0fc44d4) | 6.37 | 6.96 | 6.05 | 10.56 |
| One width per 32 | 6.98 | 7.96 | 6.34 | 11.06 |
| One width per 16 | 6.85 | 7.70 | 6.15 | 10.77 |
| One width per 8 | 6.83 | 7.48 | 6.05 | 10.57 |
| **One width per 32, and 1 bit per 8** | 6.66 | 7.54 | 6.00 | 10.66 |
| The same with 2 bits per 8 | 6.70 | 7.38 | 5.94 | 10.49 |
| The same with 1 or 2 bits per 4 | 6.60, 6.63 | 7.48, 7.15 | 5.97, 5.85 | 10.63, 10.36 |
| One width per 32, and patches of one byte | 6.68 | 7.47 | 6.24 | 10.94 |

The chosen code has one descriptor byte per group. That indexes tables for a shuffle and two multiplications, the second
of which also extends the sign, so zigzag codes are gone too. Patches are no smaller, and need a scalar loop.

Both designs were built. Bytes per chunk that is not constant, and microseconds to decode it:

| Data | Rice | AVX2 | AVX-512 | Packed | AVX2 | AVX-512 |
|---|---|---|---|---|---|---|
| Generated `sst` | 14,271 | 7.95 | 4.56 | 14,880 | 5.11 | 3.84 |
| GHRSST temperature | 6,841 | 5.49 | 3.40 | 7,349 | 3.88 | 3.02 |
| OISST L4 | 11,562 | 10.76 | 6.76 | 13,171 | 6.69 | 6.05 |
| NCEP air | 34,467 | 15.82 | 10.32 | 37,321 | 11.22 | 9.39 |
| OSTIA, float32 | 40,097 | 16.89 | 14.20 | 42,535 | 10.73 | 10.04 |
| Piecewise constant int16 flags | 846 | 5.44 | 2.96 | 851 | 5.07 | 2.89 |

Stored files, format 1 over format 2: generated 1.78 (1.82 with Rice codes), GHRSST day 2.38 (2.47), OISST L4 2.36 (2.69),
SeaWiFS 2.66, sea level 1.62, NCEP 1.40, OSTIA 1.30, and at least 1.16 (A1B) on the other samples. Encoding is as fast as before.
A disk that is the only limit thus delivers 2 to 4% less of the main job's data, and a core with AVX2 16% more.

## Other changes

| Change | Effect alone |
|---|---|
| Branches for empty and full rows of a strip, AVX2 | GHRSST 6.9 to 6.0 us, OISST 11.7 to 10.6, generated 8.4 to 8.3: half of its rows are mixed |
| Tables per descriptor and one load for two quarters, instead of tables per pair of widths | 5.66 to 5.11 us; AVX-512 4.53 to 3.84 |
| Repeating a row without residuals, instead of the branch for empty rows | Nothing on wide flags, whose three bitmaps and stores remain |
| A mask decodes only the planes that decide it, given the frame's extremes | `quality_level >= 4`: 2.02 to 1.10 us; AVX-512 1.70 to 0.95. `>= 3` and `>= 5` need one more plane. |
| The frame's validity bitmap replaces the range test of `decode`, where the extremes prove that only the fill value is missing | 3.6% of the profile to about 0.8% |
| A whole chunk is decoded from the read buffer | `memmove` 2.2% to 0.6% |

Shares refer to the old total. A band with a cropped halo chunk, a raw frame or format 1 still takes the range test.

The main job on 64 days, 2 storage nodes, in GB per CPU second of the nodes. Medians and ranges of 15 alternated runs:

| Version | AVX2 | AVX-512 |
|---|---|---|
| ab8f75c | 1.96 (1.78 to 2.11) | 2.16 (2.02 to 2.46) |
| 6f07657 | 1.86 (1.64 to 2.08) | 2.56 (1.79 to 2.76) |
| Packed groups and fewer planes (a2b745e) | 2.15 (1.83 to 2.53) | 2.74 (2.54 to 3.03) |
| And validity bitmaps, no frame copy, and [integer sums](integer-regrid.md) | 2.41 (2.17 to 2.73) | 2.70 (2.27 to 2.95) |

## Wrong guesses and ideas that were dropped

- Instruction counts predicted a decoder twice as fast. Its loops are half loads and stores, and run at under 3
  instructions per cycle.
- The strided stores down a strip looked like the limit. With a row stride of 0, the ratio between the two decoders hardly changed.
- Reads are now a fifth of the profile, because consecutive chunks of a file are consecutive time steps, and each is one
  call. A C model of the access pattern took 3.7 us per pair of chunks; with 2, 4 and 8 steps per read 3.4, 2.8 and 2.4; and
  with `mmap` 2.3. Four steps would gain about 4% for 850 KB per task, which is most of L2. Neither was built into the reader.
- Row-major planes were not built. With one plane left, they would save about 2%, and their flag bytes would cover
  less compact areas.
- Kernels on the valid cells as stored were not built. A value depends on the cells above it, so it exists only after the
  expansion, and rows that the mask drops must be decoded too. Chunks that the mask drops, and strips and trailing rows that the box drops,
  were already skipped.

What remains with AVX2: decoding 22%, regrid 23%, the kernel 22%, the mask and bitmap copies 8%, the time mean 3%, the checksum 2%.

## Fuzzing

Under ASan and UBSan, `codec_fuzzer` ran 132,000 inputs and `storage_fuzzer` 333,000, in about 6 CPU minutes, without a finding.
The corpus kept 1,300 to 1,600 round trips with corrupted frames for each of scalar, AVX2 and AVX-512.
