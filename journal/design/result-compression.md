# Compressing results

## Problem

The typical large query returns 50 GB, which is 40 s of the shared 10 Gb/s link. `client-link` and the `full-load`
simulation were bound by that link. Three decoders are needed: C++, pure Python and a browser.

## The transform

Float32 means of generated 0.1-degree SST and one real field, nine tiles each, one Zstandard frame per byte plane. The
rates are those of Zstandard alone, in GB of values per CPU second on the second data column, on a busy machine.

| Transform | 64 days, 0.5° | 64 days, 0.125° | Months, 0.25° | Days, 0.5° | OISST | Compress, decompress |
|---|---|---|---|---|---|---|
| None, level 1 | 1.64 | 1.79 | 1.71 | 2.32 | 3.70 | 0.6, 0.9 |
| Differences along rows, byte planes | 2.39 | 2.65 | 2.42 | 2.52 | 3.46 | 0.5, 1.4 |
| The same with zigzag coding | 2.80 | 3.29 | 2.91 | 2.77 | 4.30 | 1.3, 3.1 |
| That, after differences along columns | 2.95 | 3.35 | 2.98 | 2.57 | 4.70 | 1.5, 4.3 |
| Zigzag, with a bitmap and only the valid cells | 2.96 | 3.35 | 3.04 | 3.95 | 4.58 | 2.9, 4.9 |

- Removing the missing cells halves Zstandard's time, because it no longer codes a match for every cloud.
- A higher level was expected to be the way to spend more effort. Level 3 was worse (3.25 against 3.35) at a fifth of
  the rate. The smallest hash table is best; on counts it gives 13.0 against 12.0. The higher effort is therefore the
  choice of the predictor, from a sample. It gains 1% on generated data, 6% on OSTIA and 12% on OISST.
- Predictors that average two neighbours would suit noisy data, but NumPy cannot vectorize their inverse.
- Chromium 156 has no `DecompressionStream("zstd")`, so the console gets the same planes with DEFLATE.

The final codec on the whole second field, in CPU nanoseconds per byte of values, checksum included:

| Codec and effort | Ratio | Compress: AVX2, AVX-512 | Decompress |
|---|---|---|---|
| Zstandard, low | 3.55 | 0.64, 0.50 | 0.33, 0.29 |
| Zstandard, high | 3.60 | 0.57, 0.56 | 0.31, 0.30 |
| DEFLATE, high | 3.48 | 4.0, 4.3 | 0.78, 0.75 |

## Where and when

- The producer compresses after it has the permit to write a frame. That permit reserves 1 MiB, which holds the planes,
  and the output overwrites the values. Only the codec's 256 KiB and a bitmap are new memory.
- The header carries the checksum of the uncompressed frame, so gateways advance and verify cursors without decoding.
- A slow Python client on the same host and a slow link both block the gateway's writes, and only the second gains. TCP
  tells them apart, except behind a tunnel. Below 100 MB/s decoding costs little, so any backlog counts there. Three
  samples of 100 ms switch the high effort on for 30 s. These constants were not swept.
- Remote clients never go down to no compression: a client limited by decoding would alternate between both states.
- The link queue charged estimates. A small query starts all its tasks before any ratio is measured, so the charge is
  now corrected when a task reports its bytes.

## Other routes

- Content encoding goes through a temporary file. Streaming it would lose the `Content-Length`, fail for HTTP/1.0
  proxies, and hold an encoder for as long as a client stalls. The cost is that compressing and sending do not overlap.
- Buffers fill output chunks in any order, and HDF5's chunk index is not crash-safe. Compressed outputs therefore use
  the spool of CSV and PNG, which already resumes, and need its disk space. Shuffle and zlib are the only filters that
  every libnetcdf has. Level 1 was chosen for its speed; other levels were not measured.

## Large results

The first 50 GB run (`large-result --gigabytes 50 --resolution 0.08`, 32 cores) gave the command line 0.67 GB/s and Python
less than 0.6 GB/s, on a machine that was 90% idle. Profiles of a small run found these causes:

| Cause | Change | Effect |
|---|---|---|
| NetCDF values began at an odd offset, so decompressed values were copied before each direct write | HDF5 aligns large objects | The copy took 64% of the writing thread |
| A tile of 375 rows became frames of 349 and 26 rows, and the short one went through the page cache | Bands of equal height | Not measured alone |
| glibc trimmed Python's heap after each buffer | One large array raises the threshold | 224,000 page faults fell to 3,000 for 618 MiB, and CPU time from 1.66 to 1.17 s |
| A combiner was chosen without regard to the input | With up to four tasks, it is a replica of the first | 7.8 MB between nodes fell to 5.4 MB, for two tasks per result segment on eight storage nodes; one run |

NumPy's `cumsum` along the first axis is not vectorized, and took 0.6 ms per MiB. Python still hands over the GIL about 30
times per buffer, which limits what its threads gain. large-results.md continues from here.

## Figures

`client-link --seconds 12` on 32 cores with AVX2, one run: 3.08 times the link's rate in values, a utilization of 0.96,
a fairness index of 0.997, and a p99 of 39 ms for small queries. Ratios of the real samples' time means, headers included:

| Sample | Ratio | Sample | Ratio |
|---|---|---|---|
| `ghrsst_l3s_full_day.nc` | 23.5 | `seawifs_l3m_chlorophyll.nc` | 69 |
| `ghrsst_l3s_daily` | 2.99 | `glorys_sea_ice.zarr` | 67 |
| `sst_cci_l3c_19910916.nc` | 19.2 | `gridmet_unsigned.nc` | 7.25 |
| `oisst_l4_20050101.nc` | 5.28 | `tas_noleap_gaussian.nc` | 2.29 |
| `oisst_2deg_zlev.nc` | 2.53 | `a1b_360_day.nc` | 1.83 |
| `ostia_monthly.nc` | 3.28 | `ncep_air_temperature_6hourly.nc` | 1.73 |
| `sea_level_daily` | 1.67 | The other two are below 256 bytes | Uncompressed |

With a ratio of 3.3 and 0.6 ns per byte, the `full-load` simulation is bound by the **disks**. On 600 nodes at 5% of its
size, they are 90% used, the client link 75% and the storage processors 19%.
