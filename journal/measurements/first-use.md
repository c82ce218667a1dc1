# Trying the manual as a new user

## Problem

Tests ran the tutorial without its install block, and imitated systemd with a shell loop.

## Method

A minimal Debian 12 from `debootstrap`, under `systemd-nspawn`. The tutorial and `./run demo` ran from a
fresh clone as an ordinary user with `sudo`; a compiler cache supplied part of the objects. For the
deployment guide, five such containers booted systemd, each in its own network namespace, and installed
the Debian package with the example inventory and TLS. `nsenter` stood in for `ssh` and `scp`. This is
not part of CI, which runs `systemd-analyze verify` on the units.

## Obstacles

| Found | Fix |
|---|---|
| The tutorial's `apt-get install` stopped at its prompt, so there was no Python | `--yes` |
| The package did not create its user | A `postinst` script |
| Each node took four commands with its own paths, and an update had no instructions | A generated `install.sh` |
| A user's configuration named a `ca_file` in the operator's private directory | `user add -o` writes the certificate beside it |
| The units could write wherever their user could: `systemd-analyze security` gave 8.7 | Only the data directories are writable: 5.6 |
| systemd sent SIGTERM to the processes of registered filters too. Five restarts under such a query did not fail it. | `KillMode=mixed`, as a precaution |
| The Python client sent its token to any `http://` endpoint | Refused off loopback |
| Pointwise indexing in xarray read the outer product of the indices, and the backend did not wait for the rate limit | One query per chunk with points; retries |
| The console lost its query on each visit to another page, and could not save a result | Session storage; `Save as` |

## What then worked under systemd

- An upgrade of the package and the units by a rolling restart, under a loop of queries with a
  registered filter: 13 queries, none failed.
- Downloads in three formats and OPeNDAP from the confined units.
- Prometheus with the generated job scraped all five nodes. `promtool check metrics` was silent.
- A killed node, a killed and rebooted host, a replaced disk, and a replaced etcd member.
- The recovery from two lost etcd members, through `force-new-cluster`, backup and restore.

## Running every example in CI

The tests ran only some pages, and replaced `https://` in them by `http://`. They now take every fenced block from
the Markdown and compare its output with NumPy or xarray, and a further test fails for a block without a test.

For the deployment guide, each host is a set of network, mount and process namespaces with overlays on its system
directories. The example inventory, the generated `install.sh` and the guide's commands therefore run unchanged, and
nodes run as the user `nearcut`. Four scripts replace `ssh`, `scp`, `sudo` and `systemctl`, so the units' confinement
is still covered only by the trial above. Booting systemd in CI was not tried: it needs a delegated cgroup.

| Found | Fix |
|---|---|
| The curl examples did not name the cluster's certificate authority | `--cacert` |
| netCDF4-python refused the certificate, although ncdump and CDO accepted it with the same `.dodsrc` | `netCDF4.rc_set` in the example |
| CDO took 64 s for one day of 12,419. libnetcdf prefetches only small arrays, so CDO requests each `time[i]`, at 200 requests per second. `#smallsizelimit=` and `#fetchlimit=` changed nothing. | Documented: a constraint in the URL, which takes 0.2 s |
| The zarr-python example had placeholders, and did not say how to find a variable's index | It reads all three from the dataset's description |
| Python refused `regrid(grid=dataset)`, `lon=slice(None)` and `ca_file="~/..."` | Accepted |
