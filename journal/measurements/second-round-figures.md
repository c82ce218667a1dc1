# Figures after the second round of speed work

`docs/operations/performance.md` has the figures. `mixed`, `scan`, `peers`, `interfaces`, `limits`, `ingest`, `placement`, `shared-scan` and
`registered-filters` are of commit fb1f2c7 on 32 Zen 3 cores. All but the first two ran four at a time, on 8 cores each. `faults`,
`straggler` and the fairness of `mixed` are of a1f0b0b, on an otherwise idle 8-core machine with AVX-512. `baseline` was not run.

| Figure | ab8f75c | fb1f2c7 |
|---|---|---|
| `ingest`, GB/s | 0.91 | 1.10 |
| `limits`: file, stream in GB/s; p50 in ms | 1.03, 2.29; 4.5 | 1.36, 3.34; 2.0 |
| `limits`: cold scan over the disk's rate | 1.35 | 1.08 |
| `interfaces` without TLS, MB/s: command line | 731, 794 | 979, 663 |
| HTTP download | 737, 728 | 653, 637 |
| Python to NetCDF | 567, 557 | 595, 448 |
| OPeNDAP | 307, 297 | 335, 290 |
| Small query through the command line, ms | 28.8, 32.3 | 16.6, 20.4 |

The slower HTTP download did not recur with generated data on the idle machine: 0.46 to 0.53 s against 0.46 to 0.50 s in three
alternated runs. The larger tiles of `ingest`, which `generate` does not use, are an untested suspect.

With 32 storage nodes on 8 cores, small queries had a p99 of 232 ms, against 31 ms with four.

A review by reading found four defects in that commit, which f3d6b9f fixes: a stopped fork server blocked registered filters,
prefetched jobs waited for sibling partials, the new HTTP client accepted partial wildcards in certificates, and the changed
frames and kernels kept their version numbers.
