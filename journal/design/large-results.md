# Large results

## Problem

`large-result --gigabytes 25 --resolution 0.08` on 32 idle Zen 3 cores gave 0.70 GB/s into a file, 2.69 for the same
client without a disk and 0.36 for Python. The target is 2.5. The result compresses 6.1 times, so the link allows 7.3 GB/s.
Its plan has no partials. Figures marked "busy" come from 8 cores at a load of 30 to 50, with top CPU priority.

## The file

A script wrote 0.8 GB in the client's pattern: direct writes of 750 kB, and a sync every 250 ms. Busy, three runs each.

| Variant | GB/s |
|---|---|
| One thread, and the partial pages at both ends through the page cache, as before | 1.05 to 1.09 |
| From a huge page | 1.18 to 1.32 |
| That on 8 threads | 1.26 to 1.35 |
| One thread, huge page, no partial pages | 1.24 to 1.38 |
| 8 threads, no partial pages | 1.56 to 1.61 |
| **8 threads, huge page, no partial pages** | 1.76 to 1.91 |
| The disk: sequential writes of 8 MiB on 4 threads | 1.93 to 1.95 |

This corrects output-layout.md, where threads did not help: in ext4 a buffered write excludes all direct writes of the
file. The partial pages now wait in memory until the next sync. Eight threads each decompress into a huge page and write it.
For boxes that start inside a segment, whose writes are buffered, one thread gave 484 to 558 MB/s, eight with one lock 460
to 590, and eight with a lock per chunk 436 to 597: no clear difference.

The disk of the 32-core machine has no single rate. It took three files of 4 GB at 6.3 to 6.8 GB/s, and then 25 GB at
1.26 GB/s. Presumably its host caches a burst. The benchmark therefore measures it with as many bytes as the result has.

## The C++ decoder

It took 1.4 ns per byte on cloudy daily fields (busy), so its four threads were the limit of 2.69 GB/s. A third of that
was a `memmove` and a fill for each run of missing cells. One loop over the set bits now sums, expands and applies the
gradient. Decoding and the benchmark's checksums take 0.75 ns per byte on the idle machine.

## Python

Decoding a buffer of 750 kB takes 1.1 ms (busy), of which Zstandard is 0.29; no other step exceeds 0.17.

| Option | GB/s of decoding alone, busy |
|---|---|
| The existing code on 1, 4 and 6 threads | 0.60, 0.54, 0.35 |
| Fewer and larger NumPy calls on 1, 4 and 6 threads | 0.51, 0.64, 0.37 |
| An encoding for Blosc or numcodecs | Not built: neither expands a validity bitmap, without which daily fields are 1.4 times as large |
| **Worker processes with shared memory** | 1.81 end to end on the idle machine |

Threads lost because every handover of the GIL wakes a virtual CPU. The calling thread now decodes, until that has taken
0.2 s and 40% of the time. Five workers of 20 MB each then start, for one response per process at a time. They run
`python -c`, because `multiprocessing` would fork a threaded process or import the user's script again.

The main process is now the limit: the interpreter takes 24% of it, the kernel 24%, TLS 15% and the copy out of shared
memory 22%. Views of that memory would save the copy, but a forked child would see its arrays change.

## Regressions on loopback

| Symptom | Cause | Change | Before, after, release |
|---|---|---|---|
| OPeNDAP | libnetcdf in the netCDF4 wheel accepts gzip by default | No content encoding on a fast link, except for curl, whose user asked | 103, 345, 355 MB/s |
| Some Python streams | Probably three samples that looked slow or congested, which switched compression on for 30 s. Not reproduced. | Rates are summed per user, a connection must be busy for the whole sample, one fast sample ends the state, and congestion does not count for a local client | Worst of 12, 6 and 12 streams: 0.48, 2.28, 1.88 GB/s |
| Python over TLS | The stall detector ran for each record, and probably the previous cause | It runs only for a read that may wait | `python_xarray`: 310 to 519, 819, 696 to 737 MB/s |
| Zarr from the command line | Not found | Parallel writes | 581 to 664, 834, 694 to 703 MB/s |

"After" is one run. Fragments that follow the connection's rate cost nothing measurable on a fast link: a subset of 207 MB
over TLS gave 256 to 346 MB/s, and 266 to 395 with fragments fixed at their maximum (busy, five runs).

## Partials

The scheduler copied a partial to send it, to checkpoint it and to finalize it. It now shares one block. Only a combiner
on the producer's node copies, because merging overwrites; for a packed partial, that copy has the packed size.

The work's thread packs a partial: it omits words that repeat their predecessor, and narrows counts below 256. The combiner
unpacks on arrival, and briefly holds both forms of one partial, beyond its reservation. Checkpoints of merged subtrees are
not packed. The link queue and the placement model use the packed size.

The main job on 256 days at 0.5 degrees, 32 tasks, TLS, six queries, busy. The builds also differ in their chunk codec.

| Target grid | Median MB between nodes: before, after | Node CPU seconds: before, after |
|---|---|---|
| 0.625° | 18.4, 13.4 | 2.42, 2.19 |
| 1° | 6.4, 4.4 | 1.81, 1.48 |
| 2°, whose partials are too small to be packed | 1.8, 1.5 | 1.18, 0.90 |

The last row shows the noise, so only the saving of about 30% of the bytes is established. The number of partials is unchanged.

## Result

One run each on the idle machine, before the changes to partials and the lock per chunk.

| `large-result --gigabytes 25 --resolution 0.08`, 121 s in all | Before | After |
|---|---|---|
| To a file, GB/s; the disk alone wrote 1.26 | 0.70 | 0.87 |
| The same client without a disk | 2.69 | 3.01 |
| Python | 0.36 | 1.81 |
| Peak MiB of a client, workers included | | 166 |
| Extra seconds with the gateway killed | Did not finish | 1.8 |

The file followed 12 GB of disk tests and the dataset's generation, and the disk's figure followed 17 s without writes, so
their ratio of 0.69 may understate the writer. The phases have since been reordered. Without a disk, the client's receiving
thread was 85% busy and the gateway's two network threads 70 to 75%; the gateway makes a system call per TLS record.

`client-link --seconds 10 --skip-samples` gave 3.06, a utilization of 0.96, an index of 0.999 and a p99 of 34 ms. The link
is full, so only a better predictor would add margin; none was tried.

### The final code

One run each on 32 idle Zen 3 cores, with `--resolution 0.08`. Rates are GB/s.

| `large-result` | File | Disk alone | Without a disk | Python | Client's MiB | Extra seconds of the kill |
|---|---|---|---|---|---|---|
| `--gigabytes 50 --seed 2`, 223 s in all | **0.85** | 1.69 | 2.88 | 1.74 | 172 | 1.3 |
| `--gigabytes 8 --seed 3`, within the disk's burst | **2.32** | 5.78 | 2.78 | 1.50 | 162 | -0.2 |

The guess that the order of the phases understated the writer was wrong: the file now gets half of the disk's rate. No
thread is more than 52% busy meanwhile, so it waits for the disk. The host may write back scattered ranges, or blocks that
it has never stored, more slowly than the sequential test that follows on the freed blocks. Neither was tested.

`client-link --seconds 10 --skip-samples --seed 2` gave 3.07. In `interfaces`, two large reads are still more than 5%
below both earlier runs of the release: `cli` over TLS (495 MB/s against 556 and 577), and `opendap_fetch_disk` without TLS
(321 against 362 and 366).
