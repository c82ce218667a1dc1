# Overload, slow clients and the fixed cost of a small query

## Problem

At ddc321e, 4 storage and 3 compute nodes on 7 cores completed 1,200 small queries per second, and 34 when 3,000 were offered. A slot
counted a query until its client had read everything, so slow downloads blocked an idle cluster.

## Where the time went

`perf` with call stacks, on a 32-core machine at a load average of 50 to 240. Only CPU times and shares mean anything there; a wake-up took
milliseconds, so the rates did not. Shares are of all samples just past the knee.

| Cause | Share | Change |
|---|---|---|
| Planning on gateways: once before a refusal, and twice for a query that waited | 11% | Refusal before planning; recent plans |
| Admission sorted the queue and visited every user and query for each event | 8%, and rising with the queue | An ordered map of waiting users and a list of changed ones. A queue position is counted only when a heartbeat needs it. |
| Starting and joining a thread per connection | 5% | A pool whose idle threads wait in `epoll_wait` |
| Heartbeats of waiting queries | 8% | None before the first 200 ms of a small query; shorter waits |
| Planning on storage nodes, with two wake-ups | 4% | Recent plans, found on the network thread |
| A subset of 40 kB was read remotely, or cut between two nodes | 4% | Results of at most 64 KiB stay on one storage node |
| Five writes per response | 3% | Three |

| CPU ms per completed query at 800 per second, one run each | All | Gateway's HTTP | Planning | Network threads | Tasks |
|---|---|---|---|---|---|
| Before | 8.1 | Threads had ended; about 4 | 1.1 | 1.8 | 1.2 |
| With the first three changes and recent plans | 4.1 | 1.7 | 0.2 | 1.1 | 0.95 |

The other changes were not timed by themselves.

## Options

| Decision | Rejected |
|---|---|
| A query's class is unknown before planning, so a full small queue refuses both classes. Those that have passed may overfill the queue. | Refusing at the same length after planning: all that arrive while one place is free pass, and are planned in vain. Counting the queries in planning: a burst of large ones, or one user's slow plans, would refuse everyone. |
| Plans stay for 5 s in the free part of the plan pool, and a gateway finds them by the query's text and checks their dataset records. Plans with tags or registered filters are not reused. | Queued queries that hold their plans: 360 of them fill the pool of a 512 MiB gateway. |
| Handlers still block on a thread, but only during a request. The kernel wakes the thread that serves it. | An event loop that hands requests to a pool adds a wake-up to each. Fibers would need every mutex and wait of a job replaced. |
| A small query spools its result when slots are scarce, and ends. | Always spooling writes each result of a slow link to the gateway's disk. |
| A large query that waits for its client leaves the counts, but keeps its frame of memory. | Suspending it repeats its open result segments, and reductions lose their partials after 30 s. So gateways below 819 MiB gain nothing with the default `query_slots`. |

A large query needs two delivered frames to count as waiting. One whose client has stopped keeps its slot until the stall timeout.

## Results

`./run bench interactive --rows knee downloads`, alternately on an idle 32-core machine that is faster than the one above. The knee is the highest
step of 15% with a p99 of 100 ms and under 1% of refusals. All 600 distinct answers were verified. A third pair of runs has no figures: the host
withheld most of the CPU time, and both versions failed at their first rate.

| Figure | ddc321e | After | Target |
|---|---|---|---|
| Knee, per second | 2,128; 2,128 | 4,283; 4,283 | 3,600, from 1,200: met as a rate, **missed** as a factor of 3 |
| CPU ms per query at the knee | 2.8; 3.1 | 1.6; 1.5 | |
| Goodput at 2.5 times the knee, of the peak | 9%; 7% | **86%; 83%** | 90% |
| Seconds until the p99 is normal again | 2.25; 2.75 | 0.25; 0.25 | 2 |
| Three small queries beside 100 large downloads, over their idle time | | 1.4 to 2.0; 1.7 to **2.06** | 2 |
| The same beside 100 small downloads | | 1.1 to 1.5; **5.4 to 10** | 2 |
| A large main job beside 100 large downloads | | 7.2; 8.6 | |

In the second run, the machine's processors waited 27 s for the host's, against 0.6 s in the first; the last rows were measured just before the
third pair failed. The generator's p99 delay was under 0.5 ms at 10,700 requests per second. The 600 queries repeat, so most find a recent plan;
a query that does not costs about 0.7 ms more on the busy machine. `--regions` lowers the repetition.

## What stands in the way

- **Goodput.** 7,000 refusals per second cost about 15% of the completed queries, or 0.17 ms each: a wake-up, four system calls, and the parsing
  of the user's record and the body. The two parsers and one call were removed afterwards, and that was not timed. The wake-up remains; one thread that refuses a batch of
  ready connections would save it.
- **The knee.** The profile is flat: the kernel has 40%, half of it for about 18 wake-ups per query, and `malloc` 11%. Tasks take a quarter, and the
  JSON of the description and the statistics a tenth.
- **A large query beside slow downloads** waits for a backfill slot, because 512 MiB gateways have no room for waiting queries.
- **H8** is unchanged: a long reduction's partials would have to leave the combine pool without being lost.
- **20 GB on 400 nodes.** With 48 storage processes and 148 tiny tasks, the gateway exchanged 740 packets per query, 15 per node, and its network thread
  used 20 ms. Storage nodes used 0.7 ms each for the plan and 2.3 ms in their network threads, in parallel. The 20 GB dataset has 1,296 runs, so the same
  rates give 170 ms on that one thread, and the 240 to 270 µs per task of those machines give 0.33 s. That is a calculation, but it matches the
  0.4 s. The cost is per message: opening, confirming and closing a session on each node, and pings. Nothing was changed; sessions that persist
  between jobs, or coordinators per rack, would divide it.
- **The command line on one real day** was not profiled again; [its start](command-start.md) has 12 of its 28 ms.

## A wrong guess

OPeNDAP sessions took a thread-local value for the id of their connection. With the pool, libnetcdf's second request then seemed to be a
reconnection, and opening a dataset failed now and then. The exchange now has the id.
