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
