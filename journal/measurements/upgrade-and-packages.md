# Upgrades, packages and reproductions of 0.3.0

An independent tester (model) ran these checks with one-off scripts, on a 32-core machine beside other work. None found lost data or a wrong answer.

## Upgrades

The real binaries of ab8f75c, 2c3af03 and ddc321e each wrote a cluster of four storage nodes, and a fourth cluster passed through all three. Each held 14
real samples, a feed with appends and, from ddc321e, corrections and a tag, three users, a restriction, and two filters that were compiled with that
release's header. The feed was compared with NumPy in every version, and the rest with the earlier release's own results.

| After the changelog's steps | Result |
|---|---|
| Queries, filters and rights, with the new and the earlier command line | Equal. From ab8f75c, one time bound moves as the changelog of 0.2.0 says. |
| `resume` of an interrupted download; an append by the earlier command line | Refused |
| A restore of the earlier backup into an empty etcd, with and without the nodes' copies | Equal |
| Appends, `--skip-existing` and `--update` of the samples | Equal to a new ingest of the same files |
| A start with the earlier binary, and then the new one again | The earlier nodes do not serve. Nothing is lost. |
| A scrub of corrupt, truncated, absent and misplaced shards of all three formats; an emptied disk | Repaired |
| `dataset rewrite`, then one node killed; `set-replicas 3`, then two | Equal, and only format 3 remains |

These ran at e8f04e21, and all but the cluster of 2c3af03 again at 4ca6c011. The following started from ddc321e, and ran at 55717d83:

| Case | Result |
|---|---|
| Hosts in namespaces with TLS and the example inventory, with the earlier and with new configuration files | Equal; no group moves |
| 18 nodes, which get relays; one node of either release among those of the other | The single node waits, and the others answer correctly |
| Disks of 2, 2, 2 and 6 GiB | With one `disk_capacity`, nothing moves. Without, the large node gets half of the files. |
| All processes are killed for the upgrade during a drain, a repair, or the refill of a disk | It ends afterwards |
| etcd is lost at the upgrade; the backup and snapshots exceed 128 KiB | Restored |
| A `quality_level` that is a float, 16 bits wide, packed, negated, or added and widened by appends | Masks are equal after the upgrade, an append and a rewrite |
| Variables with the names of new coordinates, axes and `crs` | Equal |
| Registered filters with the names of new built-in ones | As the changelog says. **One named `apply` cannot run.** |
| 429 random chains on seven samples | Within 1e-11, except for 11 cells of one conversion to degF: 1.3e-12 of the input |
| Two sequences of 24 random writes with lost disks, drains and restores, against a model | Equal |

### Versions

Since ddc321e, the node protocol went from 4 to 5, the read protocol from 1 to 2, the sandbox's from 3 to 4, the filter interface from 1 to 2,
shards from 2 to 3, and the kernel version from 8 to 9. Only partitioned jobs have cursor version 2. The dataset header had been raised twice, and is now 3.

The label of a data directory stays at 3. Unlike the earlier releases, ddc321e keeps files that it does not understand, and the catalog's format key stops it.
A node that was started too early with the new binary can thus return to the earlier one.

## Programs of 0.2.0

ddc321e's own tests, with all examples of its manual except those for several hosts and the simulators, ran against the new binary.

| Python package | Passed | Failed | Causes |
|---|---|---|---|
| 0.2.0 | 96 | 9 | `crs` (7), a path inside the console, and zarr-python on format 3 |
| 0.3.0 | 1,420 | 141 | `crs` (about 80); otherwise refusals and results that the changelog names, reworded messages, and fixed bugs |

With the new package, every example passes. A comparison of all options, Python signatures, routes, metric names and the members of 19 JSON
documents found none removed. The changelog lacked the package for format 3, two table columns, the name `crs_`, and the steps from 0.1.0.

## A machine that has never built nearcut

In minimal Debian 12 roots from debootstrap, entered with `pivot_root`. Their system headers were newer, so the compiler cache did not apply.

| Command | Result |
|---|---|
| `./run demo` at e8f04e21 | Passed, in 62 processor minutes |
| `./run package` at 032ed10b | Passed |
| `./run test` at 032ed10b, shortened | It installed and built everything, except that the two earlier releases were only configured, and their binaries copied. clang-tidy checked one file, and the other linters all. All 96 C++ test programs passed. All 3,789 Python tests were collected, and 433 ran and passed, with no skip. They were chosen to use each external program and library of the tests. |
| The tests that need privileges, as an ordinary user | 114 skip with a reason, and none fails |
| The archive, as an ordinary user without any further package; the Debian package with only its dependencies and etcd | The main job in five formats, six real ingests, PROJ, UDUNITS and a saved dataset work |
| The wheel with only its dependencies | The main job to xarray, NetCDF and Zarr works. With `[filters]`, so does a Python filter, without a compiler. |
| `apt` and `pip` over the packages of 0.2.0 | The main job's CSV is identical |

The packages lacked the changelog, to which their manual links.

## Reproductions of the bugs of 2c3af03

319 ran at e8f04e21, without the controls and those whose names the suite has. 302 passed, and one needs a build of 6f07657.

| Failed | Cause |
|---|---|
| 4 | They expect the refusal of curvilinear and rotated grids, which are now stored |
| 7 | They passed after an update of their set-up: a file name (2), the order of the console's buttons (2), a git directory, `disk_capacity` for a small disk, and 750 instead of 2,300 shards on disks of 16 MiB |
| 3 | U8 and C14 no longer reach their faults, as at ddc321e |
| 2 | The remainder of H13, and NCO without `--missing-value` |

The last of the seven shows the cost of format 3 for tiny shards: those of 9 KiB of values no longer fit at 2,300 or 1,380.
