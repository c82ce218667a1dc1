# Compilers, link-time and profile-guided optimization

## Problem

Does a different build make the main job faster, by enough to pay for longer builds and a training run in CI and packaging?

## Measurement

`filter_kernels_benchmark` and `storage_benchmark --days 16 --threads 1` with AVX2, three runs of each build, all at once
on separate cores of the 32-core machine. The profile came from the same two programs, which favours it. Medians, in GB/s:

| Build | Kernels of the main job | Decompression | Scan, per CPU second | 15 kernel chains over GCC: geometric mean, range |
|---|---|---|---|---|
| GCC 12, `-O2` | 10.0 | 8.1 | 7.4 | |
| `-flto` | 10.0 | 7.4 | 7.4 | 1.01, 0.98 to 1.03 |
| `-fprofile-use` | 10.2 | 7.2 | 6.6 | 1.01, 0.88 to 1.05 |

Single runs of two builds were up to half as fast, so differences below 10% may be noise.

Clang 19's build failed on that machine for lack of `libclang-rt-19-dev`. On the busy 8-core machine, only the five files
with the hottest kernels were compiled with it. The best of four runs gave 10.0 GB/s against GCC's 10.1 for the main job,
and 3.1 against 2.7 for `time_spread`, with a spread of 40%. No whole Clang build was timed.

## Decision

None is adopted. The time is in explicitly vectorized loops within one translation unit each. The event loops, which
have about a fifth of a busy cluster's CPU time and might gain more, were not measured.
