# Journal

Each entry records one decision, measurement or bug, with the options that failed. An entry names files as they were
when it was written. [status.md](status.md) lists the targets of release 0.3. "The brief" is the project's statement of goals, and its
query is the monthly means of 20 TB at 0.04 degrees, which have 55 GB.

## Design

- [Admission without a central process](design/admission.md)
- [The bound plan and its normal form](design/bound-plan.md)
- [The cached catalog](design/catalog-cache.md)
- [One lease for the freshness of the whole catalog](design/catalog-freshness.md)
- [100,000 records in a node of 512 MiB](design/catalog-memory.md)
- [Eight relays talk to etcd](design/catalog-relays.md)
- [Detecting a foreign or older catalog](design/catalog-rollback.md)
- [Chunk codec](design/chunk-codec.md)
- [Sharing links between users](design/client-link.md)
- [Simulating whole clusters](design/cluster-simulation.md)
- [Start-up of a command](design/command-start.md)
- [Metadata that contradicts the data](design/contradictory-metadata.md)
- [Cooperative scans](design/cooperative-scans.md)
- [The coordinator's thread](design/coordinator-threads.md)
- [Corrections, and versions that stay readable](design/corrections.md)
- [CPU permits and thread priorities](design/cpu-permits.md)
- [Detached jobs](design/detached-jobs.md)
- [Differential fuzzing after the fixes](design/differential-fuzzing.md)
- [The path from the disk after format 3](design/direct-reads.md)
- [One owner per disk](design/disk-owner.md)
- [Maintenance, and the repair of a disk](design/disk-repair.md)
- [Dispatch and hedging](design/dispatch.md)
- [Checkpoints on disk](design/durable-checkpoints.md)
- [When an etcd member may vote](design/etcd-start-guard.md)
- [Exact percentiles in bounded memory](design/exact-percentiles.md)
- [One implementation of fair sharing](design/fair-sharing.md)
- [False suspicion, and tasks for empty replicas](design/false-suspicion.md)
- [The independent check of the promises](design/fault-tests.md)
- [Filter kernels](design/filter-kernels.md)
- [The fused path, and one arithmetic for the regrid](design/fused-path.md)
- [Garbage collection deletes only what a record has ended](design/garbage-collection.md)
- [Heatwave thresholds by sorting networks](design/heatwave-thresholds.md)
- [Hedging remote reads](design/hedged-reads.md)
- [Hot regions](design/hot-regions.md)
- [Committing a version](design/ingest-commit.md)
- [Ingest: from daily files to time-deep segments](design/ingest.md)
- [Integer blocks, and frames without copies](design/integer-blocks.md)
- [Integer sums along longitude](design/integer-regrid.md)
- [Chunk order and the I/O scheduler](design/io-scheduler.md)
- [The order of jobs on a large cluster](design/job-order.md)
- [Job profiles](design/job-profile.md)
- [Lags, levels and regions](design/lags-levels-regions.md)
- [Large results](design/large-results.md)
- [Map tiles and the console's map](design/map-tiles.md)
- [The memory bound of a query](design/memory-bound.md)
- [Message batching](design/message-batching.md)
- [Named inputs and coordinates](design/named-inputs.md)
- [Projected, rotated and curvilinear grids](design/native-grids.md)
- [OPeNDAP: failed reads and speed](design/opendap.md)
- [CSV and PNG beside NetCDF](design/output-formats.md)
- [Layout of output files](design/output-layout.md)
- [Tasks are defined in output space](design/output-space-tasks.md)
- [Overload, slow clients and the fixed cost of a small query](design/overload.md)
- [Packed groups, and the stored bitmaps in the filters](design/packed-groups.md)
- [The partial store](design/partial-store.md)
- [Partitions](design/partitions.md)
- [One task for all periods of a run](design/period-tasks.md)
- [Placement groups and repair](design/placement-groups.md)
- [Adaptive placement](design/placement.md)
- [Plans within the memory budget](design/plan-memory.md)
- [Filters in Python](design/python-filters.md)
- [Intended values in queries](design/query-semantics.md)
- [Recovery of running queries](design/recovery.md)
- [A canonical order of sums](design/reduction-order.md)
- [Registered filters](design/registered-filters.md)
- [Repair yields to queries](design/repair-pacing.md)
- [The syncs of a repair](design/repair-syncs.md)
- [Three replicas, shares by capacity, and two racks](design/replica-pools.md)
- [Memory of HTTP requests and responses](design/request-memory.md)
- [Compressing results](design/result-compression.md)
- [The result stream and the cursor](design/result-stream.md)
- [Keys and entries of the partial store](design/reuse-keys.md)
- [Revocation without a dependency on etcd](design/revocation.md)
- [Saved datasets: axes, access, quotas, usage and refresh](design/saved-datasets.md)
- [Prefetching queued scans](design/scan-prefetch.md)
- [Search, and GeoTIFF](design/search-and-geotiff.md)
- [Shard files and their reads](design/segment-reads.md)
- [Shard format 3](design/shard-format-3.md)
- [Sharing filters between the members of a scan](design/shared-prefixes.md)
- [Shared scans](design/shared-scans.md)
- [Small queries on 32 cores](design/small-query-latency.md)
- [Small reads on busy disks](design/small-reads.md)
- [The source profile](design/source-profile.md)
- [The strip codec and the reader of format 2](design/strip-codec.md)
- [Swaths](design/swaths.md)
- [Synthetic data](design/synthetic-data.md)
- [Slow and silent nodes](design/tail-latency.md)
- [Planning reductions over periods](design/time-reductions.md)
- [Long tracks](design/track-queries.md)
- [Transport and HTTP](design/transport.md)
- [Conditional writes, ownership and restore](design/write-tokens.md)
- [The Zarr endpoint](design/zarr-endpoint.md)

## Measurements

- [Studies with the built-in filters](measurements/analysis-studies.md)
- [Baseline](measurements/baseline.md)
- [1,000 nodes on separate machines](measurements/catalog-on-separate-machines.md)
- [The cold archive on separate machines](measurements/cold-archive.md)
- [Compilers, link-time and profile-guided optimization](measurements/compilers.md)
- [Independent review of the durability and freshness changes](measurements/durability-review.md)
- [The cost of a failed node on real processes](measurements/fault-cost.md)
- [The final independent check](measurements/final-check.md)
- [The final check of histories for 0.3.0](measurements/final-history-check.md)
- [Trying the manual as a new user](measurements/first-use.md)
- [Release 0.3.0 on 400 machines](measurements/full-size-0.3.0.md)
- [20 TB on 400 machines](measurements/full-size.md)
- [The features of 0.3 through each interface](measurements/new-features-by-interface.md)
- [Overload and faults with 104 to 240 nodes](measurements/overload-on-one-machine.md)
- [Comparison with other tools](measurements/peer-comparison.md)
- [Forms of the main job](measurements/query-shapes.md)
- [Commit 6f07657 against release 0.1.0](measurements/regression-runs.md)
- [Detailed benchmarks of release 0.1.0](measurements/release-0.1.0-benchmarks.md)
- [Runs of release 0.1.0](measurements/release-0.1.0-runs.md)
- [Large clusters with release 0.1.0](measurements/release-0.1.0-scale-runs.md)
- [Release 0.3.0 against 0.2.0 on one machine](measurements/release-0.3.0-benchmarks.md)
- [A rack's repair and 40 jobs on 60 machines](measurements/repair-on-60-machines.md)
- [The independent check of corrections, format 2 and disk faults](measurements/round-2-check.md)
- [AddressSanitizer on 0.3.0](measurements/sanitizer-runs.md)
- [Sanitizers and fuzzers](measurements/sanitizers.md)
- [The brief's loads, scaled down to one machine](measurements/scaled-down-loads.md)
- [Scaling to 600 nodes](measurements/scaling.md)
- [Figures after the second round of speed work](measurements/second-round-figures.md)
- [Large runs of the cluster simulation](measurements/simulation-runs.md)
- [The start and the tail of a query over many nodes](measurements/start-and-tail.md)
- [Review of the tests that changed with reuse, detached jobs and replica pools](measurements/test-review-of-reuse-jobs-and-pools.md)
- [Review of the tests that changed with studies, grids and swaths](measurements/test-review-of-studies-and-grids.md)
- [Review of the tests that changed before release 0.3.0](measurements/test-review-of-the-release.md)
- [ThreadSanitizer on 0.3.0](measurements/thread-sanitizer-run.md)
- [Upgrades, packages and reproductions of 0.3.0](measurements/upgrade-and-packages.md)

## Bugs

[Open bugs](bugs/open-bugs.md) lists those that are not fixed. [The index](bugs/README.md) lists all entries.
