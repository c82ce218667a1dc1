# Release 0.3.0 on 400 machines

## Questions

The [first run at full size](full-size.md) preceded the pacing of repairs, the reuse of merged roots, two fixes of false reconnections and the new order of jobs.
[Sixty machines](repair-on-60-machines.md) left their effects open, because the runs were short and half of the bytes came from the page cache.

1. Where does the time of each load go in the released code, beside that of 0.2.0?
2. Does a scan take at most 1.3 times as long from the first second of a rack's repair, and does the repair end under continuous scans?
3. Is a repeated query 20 times as fast?
4. When does the median of 40 jobs end, and does any client reconnect without a fault?
5. What does `--save-as` cost over the same query's scan?
6. How soon does a new cluster answer, and how long do writes take while a rack or an etcd member is lost?

The cluster is that of the earlier two runs at full size, so that the rows can be compared.

## Method

Commit 4a542074, with the machines, data, counters and definitions of the [first run](full-size.md#method). Later commits of the release fix races, swath ingest, the replica audit
and the order of a shared scan's members; they were not measured at this size. **Each figure is one run, and 0.2.0 ran on other machines on another day.** The page cache was not dropped, and supplied up
to 9% of the bytes. Traffic passes through tunnels that use the machines' cores, and the hosts took 6 to 12% of the storage machines' time.
The Python client compared sampled cells with NumPy, and every other run of a large query had the checksum of a verified one. No query failed.

A fault is a partition, which takes up to 4 s to reach all machines. Its time is that of the node's last read. The limits are:

- **Processors:** 50 GB per core at the prototype's cold 6.7 GB/s, which is 7.5 s.
- **Hard disks:** the needed bytes at 400 times 150 MiB/s.
- **The client's link:** 16.9 GB of compressed result at 650 MB/s, the highest rate over two seconds of any run. It was not measured by itself.

## Large queries

| Load | Disks | 0.2.0, s | 0.3.0, s | Limit | Half, 90%, last | nearcut: user, kernel | Other | Disk wait | Idle | Bound by |
|---|---|---|---|---|---|---|---|---|---|---|
| **The brief's query,** the command line's client without a disk | Fast | About 355 | **30.6;** 34.8; 28.9 on 380 nodes | 26 | 29.0, 29.8, 30.2 | 25%, 9% | 10% | 0 | 50% | The client's link |
| The same, Python | Fast | | 54.3 | 26 | 53.0, 53.8, 54.2 | 15%, 5% | 10% | 0 | 64% | The client, at 310 MB/s |
| The same as the first on 380 nodes, with a gateway and a storage node lost after 17 s | Fast | | **31.1** | 26 | 29.0, 29.5, 30.0 | 26%, 10% | 9% | 0 | 47% | The link |
| The same on 400 nodes, with those two lost from 23 to about 42 s | Fast | | 44.2 | 26 | 41.2, 42.2, 42.8 | 19%, 9% | 9% | 0 | 55% | The client, whose host took 27% of its time |
| The same with `--save-as` | Fast | | 20.4 | | | | | | | |
| **Mean of all days** at 0.5 degrees | Fast | 23.5 | **9.2;** 9.8; 10.9 | 7.5 | 9.0, 9.0, 9.2 | 50%, 25% | 11% | 0 | 5% | Processors |
| The same, the first query after the ingest | Fast | 30.4 | 17.2 | 7.5 | 16.2, 16.8, 17.2 | 30%, 35% | 9% | 1% | 17% | Processors; the first 10% took 4.8 s |
| Monthly means at 0.5 degrees | Fast | 38.6 | 9.5; 9.9; 9.5 | 7.5 | 9.0, 9.0, 9.5 | 50%, 23% | 11% | 0 | 8% | Processors |
| The same | Hard | About 99 | 33.5 | 34.5; 32.3 for the bytes from disk | 32.8, 33.0, 33.2 | 16%, 10% | 6% | 22% | 40% | Disks, at 146 MiB/s |
| **40 uneven jobs,** 53 TB; their median | Hard | 122; 82 | **31.3; 12.0** | 29.6 | 30.2, 30.8, 31.2 | 20%, 13% | 12% | 15% | 33% | Disks, at 147 MiB/s |
| The same, another seed | Fast | 59.7; 42.6 | 11.6; 4.3 | At least 6.2 | 11.0, 11.0, 11.5 | 46%, 23% | 16% | 1% | 3% | Processors |
| Mean, a node cut off at about 80% | Fast | 29.3, at 70% | 10.2 on 379 nodes; 9.2 | 7.5 | 9.0, 9.0, 10.2 | 50%, 24% | 9% | 0 | 8% | The lost node's tasks add up to 1 s |
| Mean, a rack cut off at 70% | Fast | 28.9, at 43% | 10.1 | 7.5 | 9.5, 9.5, 10.0 | 50%, 25% | 12% | 0 | 5% | Processors |
| **Mean, while that rack is repaired:** the worst of 11; their median | Fast | Over 99 | **12.8; 11.2** | 9.5 before the repair | 12.0, 12.2, 12.8 | 41%, 22% | 17% | 0 | 10% | Processors, which also copy |
| Mean of 20 GB on 378 nodes; 40 jobs on it | Fast | 0.4; 0.86 on 400 | 0.53, 0.51, 0.27; 0.70, 1.02, 0.60 | | | | | | | Costs per query |

The profile of a row is that of its first figure. No scan has a tail of over 1.2 s, because faster machines read more. The last ones are as busy as the rest.
No storage node exceeded 404 MiB, and no gateway 433. The busiest scheduler thread used up to 0.40 cores over a run.

## Small queries

| Load | Beside | 0.2.0: median, p99 in ms | 0.3.0 |
|---|---|---|---|
| Maps, 20 per second | Nothing | 73, 194 | 25, 108 |
| Maps, 30 per second | 40 jobs on fast disks, for 11 of their 15 s | 37, 207 | 18, 213 |
| The same | The loss of a rack during a scan | 31, 141 | 47, 147 |
| The same | 40 jobs on hard disks | 216, 1,046 | 37, **131** |
| The newest days, 300 per second, from an empty store | The same | 45, 859 | 19, **107** |
| The same queries again, all from the store | The same | | 17, **263** |
| Series of 28 years, 3 per second; the slowest of 30 | Nothing | 102, 372 | 60, 189 |
| The same; the slowest of 84 | 40 jobs on hard disks | 1,665, 9,791 | 93, **310** |

The loads on hard disks came from 1,000 users on the second client, and lay wholly within the jobs. Those took 33.6 to 33.8 s instead of 31.3, and their median 13.9 to 15.1 s.

## Answers

1. The tables. Every large load is within twice its limit, except the first query after an ingest (2.3) and the Python client (2.1).
2. **A scan during the repair took 1.18 times as long at the median, and 1.34 at worst.** The repair began 43 s after the cut, and restored 204 of 400 groups during 140 s of continuous scans.
   The rest took 41 s on the idle cluster. Whether it would end under scans was therefore not seen; its rate was rising.
3. **Yes: 22 to 35 times.** Monthly means on hard disks took 34.0 s with an empty store, and then 1.56, 1.50 and 0.97 s, without a task. The mean of all days on that grid then took 3.3 s and read 0.4 GB, and 0.36 s again.
4. **The median job ended at 38%** of the run on hard disks, and at 41 to 45% beside small queries. The order follows the sizes only roughly: the 20 smallest jobs ended after 4 to 17 s.
   **Clients still reconnect without a fault:** six times in 26 large loads, four of them in the first two after the ingest, and 11 times in 18,400 small queries. The run with the p99 of 263 ms had five of those,
   and its jobs two; the cause was not examined. The logs have 243 replacements of slow combiners, whose [rule is unchanged](repair-on-60-machines.md#the-replaced-combiners).
5. **Saving took 1.07 times** the same query followed by each month's extremes (19.1 s), and 1.73 times the monthly means at 0.5 degrees (11.8 s).
6. **Not answered.** The start was not timed. The writes were measured while a gateway was still cut off, which was a mistake: the load sends every 32nd write to each gateway, and waits 30 s.
   With each etcd member paused for 10 s in turn, 17 of 521 writes failed, and 19 of 602 while a second rack left. Both equal that gateway's share, but hide the p99. The medians were 0.52 and 0.39 s, at 10 writes per second and 0.37 cores per member.

The run of 44.2 s ended just as its partition was healed, which looked like a wait for the lost nodes. The client had received at least 250 MB/s throughout, and the repetition without any healing took 31.1 s.

`generate` took 12.6 minutes. The run cost 392 core-hours, of which about 160 went to the start and the data.
