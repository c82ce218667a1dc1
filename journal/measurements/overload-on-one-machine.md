# Overload and faults with 104 to 240 nodes

An independent tester (model), part `overload`, ran commit 526e82b as processes on one machine with 32 cores, and checked
the clients' recorded requests and responses. It found TO1 to TO3.

| Run | Outcome |
|---|---|
| 40 users, 24 faults | None of 8,949 results was wrong; most were compared with a run without faults. Peak memory was 127 of 512 MiB, and 81 of 192 MiB. |
| The main job on four real samples beside that load | All 278 results equalled the NumPy reference |
| Power loss of all nodes and etcd, nine times | All 414 acknowledged writes survived |
| K12 | Shown without etcd, as TO3. The full queue of seed 43492 was not tried. |
| K13 | Not shown: the slowest of 6,659 small queries took 3.3 s. 600 nodes were not tried. |
| K16 | Not shown: 32 queries finished at 25 Mb/s. Saturated disks were not tried. |

Eleven slow queries reached the harness's timeout of 90 or 240 s. The history did not cover the operator's tools, upgrades,
most client promises, or the triggers of the memory bugs that were then open.
