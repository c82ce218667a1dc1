# 20 TB on 400 machines

## Questions

One machine cannot hold 400 disks, links or one-core nodes, and the targets are stated for that size.

1. Does the brief's query end within 68 s, also with a gateway and a storage node lost at 70%, and where does its time go?
2. Does any coordinator thread exceed half a core, and does a busy cluster move a client without a fault?
3. On hard disks: how far are monthly means and 40 uneven jobs from the limit, and how long do small queries wait beside them?
4. What do a repeated query and `--save-as` cost?
5. Does the cluster start at once with three etcd members of two cores?

The cluster is that of the measurement of 0.2.0, so that the rows can be compared, but with those smaller members.

## Method

Commit 278dd47 with TLS: 400 storage machines of one core, 4 GiB and a budget of 2 GiB in 20 racks, 32 compute machines of four cores, three etcd members
of two, and two clients of eight. `generate sst --days 10304 --resolution 0.01 --seed 91` has 20.03 TB, of which the main job reads 2.17 TB. Hard disks are limited to
150 MiB/s and 200 requests per second, without seeks. Traffic passes through tunnels that use the machines' cores, and processors differ by up to a factor of two.
The loads are those of `./run bench full-size --deployed`, with the cache off unless stated.

**Each figure is one run, and 0.2.0 ran on other machines on another day.** The page cache was not dropped, and supplied up to 12% of the bytes. Sampled cells
of the Python client's answers matched NumPy, and each other run of a large query had the checksum of a verified one. No query failed.

Host counters were sampled twice per second. A machine has finished when it has read 99% of its bytes. Shares are of the storage machines' time until 90% had finished.
"Other" is CPU time outside nearcut, and the rest was taken by the host.

## Large queries

| Load | Disks | 0.2.0, s | Now | Limit | Half, 90%, last | nearcut: user, kernel | Other | Disk wait | Idle | Bound by |
|---|---|---|---|---|---|---|---|---|---|---|
| **The brief's query,** the command line's client without a disk | Fast | About 355 | **33.9; 26.5** | 31: 16.9 GB at 538 MB/s | 32.0, 32.5, 33.0 | 26%, 11% | 13% | 0 | 38% | The client's link |
| The same, Python | Fast | | 46.3 | | 44.8, 45.0, 45.5 | 18%, 7% | 7% | 0 | 60% | The client, with 16 connections |
| The same as the first, with a gateway and a storage node powered off after 17 s | Fast | | 29.3 | | 27.0, 27.8, 28.0 | 29%, 11% | 10% | 0 | 41% | The link; 0.5% more bytes read |
| The same with `--save-as` | Fast | | 25.9 | | 22.5, 23.0, 24.0 | 40%, 18% | 18% | 0 | 11% | Processors |
| Mean of all days at 0.5 degrees | Fast | 30.4; 23.5 | **19.6; 10.9; 10.4** | 7.5 | 9.5, 9.8, 10.8 | 50%, 22% | 10% | 1% | 10% | Processors |
| Monthly means at 0.5 degrees | Fast | 38.6 | 12.9 | 7.5 | 12.0, 12.5, 12.8 | 44%, 19% | 11% | 1% | 17% | Processors |
| 40 uneven jobs; their median | Fast | 59.7; 42.6, another seed | 19.7; 15.2 | | 18.0, 18.8, 19.5 | 44%, 22% | 16% | 1% | 5% | Processors |
| Monthly means | Hard | About 99 | 33.2 | 34.5; 31.6 for the bytes from disk | 32.2, 32.5, 32.8 | 17%, 11% | 6% | 22% | 36% | Disks, at 145 MiB/s |
| **40 uneven jobs;** their median | Hard | 122; 82 | **32.3; 16.9** | 29.6 | 31.0, 31.5, 32.0 | 22%, 14% | 14% | 13% | 27% | Disks, at 146 MiB/s |
| **Mean while a rack is repaired** | Fast | Over 99 | **72.3** | 10.4 afterwards | 23.5, 47.3, 71.5 | 15%, 11% | 21% | 0 | 41% | The tail; see below |

- The second run of the brief's query moved 638 MB/s, so the limit of 538, which was measured with eight gateways, is too low. The true one was not measured.
  Its planned faults came after its last tasks. In the run with faults, 17 s is 58% of the time, when about 70% of the bytes had been read.
- The shares of the mean are those of its second run. The first was the first query after the ingest, and spent 38% in the kernel.
- The saved dataset had the checksum of the streamed result. Saving takes 2.0 times the monthly means at 0.5 degrees. A scan at 0.04 degrees without any output was not timed.
- No storage node exceeded 772 MiB, and no gateway 414. With the cache off, the peaks were 392 and 387.

## Small queries beside 40 jobs on hard disks

From 1,000 users on the second client, through Python. The jobs took 34.4 to 35.5 s instead of 32.3, and 37.3 with the faults.

| Load | 0.2.0: median, p99 in ms | Now | Note |
|---|---|---|---|
| Cold maps, 30 per second | 216, 1,046 | 35, **292** | They started late, so only 14 of their 24 s were beside the jobs. |
| Cold series of 28 years, 3 per second | 1,665, 9,791 | 145, 404 | The slowest of 72 |
| The newest days, 300 per second, cache on | 45, 859 | 25, **138** | From an empty store. They started 5 s before the jobs. |
| The same queries again | | 15, 92 | Nearly all from the store |
| The same with a rack and a gateway cut off | | 13, **327** | They started 16 s after the cut, and only 8 of their 28 s were beside the jobs. |

## Reuse, on hard disks

| Query, in this order | Seconds | Stored bytes read |
|---|---|---|
| Monthly means at 0.5 degrees, with an empty store | 32.9, against 33.2 with the cache off | 2,168 GB |
| The same again | 3.4 | 4.5 GB |
| The mean of all days on that grid | 4.3 | 11 GB |
| The brief's query | 33.4 | 2,160 GB |
| The same again | 29.6, bound by the link | 0.1 GB |

## What it showed

1. **A repair still makes a scan seven times as long.** The scan had read 90% of its bytes after 21 s, and ended with the repair, which took about 110 s for 400 groups.
   From 45 to 68 s, 36 nodes sent copies, the busiest at 40 to 58 MB/s, which is about what one tunnel carries. Some of those were half idle. The guess is that tasks of
   degraded groups have only such a node, and that their messages wait behind the copies.
2. **Clients still move without a fault:** 1 and 9 times in two of five such runs of the brief's query, 0 to 5 times per 40 jobs, and up to 17 times in 7,200 small queries. The one reason
   that was recorded is a second without a response. 200 to 1,000 tasks per load at 0.5 degrees are retried, for an unknown cause.
3. **The median of 40 jobs ends at 48 to 52% of the run** on hard disks, and at 77% on fast ones. Those jobs have 503,000 tasks, and on fast disks read 1.6 times their distinct bytes.
4. **A gateway's scheduler thread** used 0.23 and 0.29 cores over a whole mean and monthly mean, but up to 0.6 in single seconds. Its network thread reached 0.91 while saving.
   With 74,000 tasks, a fully cached scan still takes 3.4 s.
5. **`generate` took 16.5 minutes,** against 13. Most nodes idled for two minutes before the copying, and for about five after it, while the slowest one copied at 15 MB/s.
6. 404 nodes that started together were all ready after 9 s with members of two cores. 1,200 users were added during the ingest, and no group moved.

Later analysis of the same records refuted two of these statements. The scan during the repair waited for [processors, not links](../design/repair-pacing.md), and the second without
a response belongs to the run with a real fault; the [other reconnections](../design/false-suspicion.md) had two different causes.

The run cost 356 core-hours, of which about 180 went to the start and the data.
