# Sharing links between users

## Problem

TCP gives each connection an equal share of a congested link, so a user with 12 queries got 12 shares. The
connections end on different gateways, and nobody knows which users share a bottleneck. A user on a slow link of
their own must not slow the others.

## Options for client links

These were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| A user's connections take turns | Each socket holds 512 KiB that the kernel keeps sending. Pausing them by pacing makes BBR forget its rate. |
| Every user keeps equal bytes in the queue (rate = constant / delay) | Needs no exchange, but 2 ms of jitter would limit an idle link to a few MB/s. |
| Limit users to the rate of those with fewer connections | One such user takes all the slack of N others, a feedback gain of N. |
| Limit them to the plain mean | With one user on a slow link, the mean falls towards that user's rate. |
| Limit them to the rate-weighted mean, while their own path is congested | Converges in about four rounds. A slow user barely counts, and an empty queue lifts the limit. |

The kernel paces (`SO_MAX_PACING_RATE`), so every kind of response is covered and no thread sleeps. The constants
were not swept. In the unit test's model, a user on a separate link with the same delay keeps over 88% of it.

At first a connection counted only if bytes were acknowledged within the 100 ms. At 40 Mb/s with 6 connections
against 1, a 7 s download gave a ratio of 1.51. Counting every connection with unsent bytes gave 1.49 and 1.08, so
that was not the main cause; these runs include the convergence.

## The link between storage and compute nodes

Copies that run on all compute nodes were already fair, through their slots. Result frames and copies on the
gateway alone were fair only within each gateway. A token bucket on dispatch would cover all paths, but tasks of
18 MB are too coarse for feedback every 100 ms. Each gateway instead takes the fraction of the user's running
queries that it has, which admission already knows, and applies it to the credit window and the slot charge.

## Measurements

`./run bench client-link` at 6462392: 40 users, three of them with 12, 6 and 3 queries. Equal shares per connection
would give an index of 0.37 and 8.3 shares, by arithmetic; the run of a build without sharing did not finish.

| Bottleneck | Jain's index, BBR / CUBIC | First user's shares |
|---|---|---|
| Client link, 1 Gb/s | 0.98 / 0.97 | 1.07 / 1.03 |
| Storage link, 400 Mb/s | 0.53 / 0.75 | 5.4 / 3.1 |

The second row is a failure. The simulation, with large pools and one queue for the link, gives equal shares. On a busy
machine, fixed placements gave 0.82 (storage) and 0.90 (compute). One guess was that a user gets at least one frame
of 1 MiB per gateway. Making the user wait until its average was within the window gave 0.83 and 0.71 and broke the
simulation's test, so it was not committed. Not examined: how often the link counts as saturated, and the effect of
full work pools and evictions.

That phase first did not end at all. Work that waited for the link was evicted like that of a stalled client, and
its queued frames then crossed the link and were dropped. In simulation, 56 of 57 jobs were unfinished after 200 s,
where the link needs 38 s. Work with frames in the transport is no longer evicted.

## The measured rate of a client link

Under sanitizers, `explain` named `client_link` as the bottleneck behind a storage link of 5 MB/s. The guess that the
slow nodes never saturated the storage link was wrong: it was measured at 4.5 to 4.9 MB/s. The unshaped client link was
measured at 17.5 MB/s. A sample counted if bytes were unsent and delayed at its last moment, and its rate was taken
over all 100 ms, so one burst recorded the rate of the query as that of the link. The release build did the same: 9 and
11 MB/s for a link of 25 MB/s. A sample now counts only if the kernel reports a connection as transferring for 90% of
the interval.

The three tests of link bytes still skip that check under sanitizers. With a link of 50 Mb/s that the manual placements
had just saturated, two passed under TSan, but the reducing chain moved wholly behind the link. A slower link would not
make them reliable: a low rate restricts overflow for only 10 s, so the outcome would depend on the machine's load.

## A fair queue for the storage link

The credit window governed only the result frames of large queries. In the benchmark, half of the queries are small and
get their credit with the task, a quarter of the tasks read chunks remotely, and a user's other gateways were known
only for large queries. Every job also queued up to ten tasks at once, far more than the work pools hold. The objection
to limiting dispatch, that tasks are too coarse, applies to rate feedback but not to an order. Gateways now use start-time
fair queueing of tasks (`link_queue.cc`), and the credit window and the slot charge are gone.

These are single runs of the benchmark's last phase, on 8 cores at a load average of 13 to 20.

| Version | Jain's index | First user's shares | Smallest share | Result bytes over link capacity |
|---|---|---|---|---|
| Credit window | 0.59 | 4.6 | 0.17 | 0.74 |
| Fair queue; shares from admission's count of large queries; small tasks not recalled | 0.76 | 3.8 | 0.65 | 0.96 |
| Active users exchanged in pings; all unstarted tasks recalled; started tasks charged at the onset | 0.94 | 2.2 | 0.74 | 0.96 |

The whole benchmark gave 0.94 with the last row's code and 0.96 at 9106f27. The first user's excess is probably the
tasks that started before the link counted as saturated.

- A window of 1 s failed the simulation's test with tasks of 0.6 MB: all jobs reached their queue limit on the worker
  before the window was full, so nothing waited in the fair queue. It is now 0.25 s, and a task counts at least 1 MiB.
- In `test_placement.py`, a user with six queries got 5.8 times the bytes of a user with one. The queue gave 1.5, probably
  because the single query has no task to start near its end. Catching up by four windows instead of one, with tags
  that are kept between queries, gave 1.1.
- Hedging within the budget is off for tasks on a contended link, since the queue makes every node look idle.
- In simulation, the attempts of 18 slow clients filled the windows, and the link was 90% used. Jobs that wait for their
  client now leave the window and the queue, which gives over 95%.
- The other constants were not swept.

### The first user's excess

Later runs gave 0.68 to 0.93 over the benchmark's 20 s. Two runs of the last phase alone, for 60 s and with bytes counted
per 10 s, show that the excess arises at the start and is repaid:

| Run | First user's shares in each 10 s | Index of the first 20 s | Index of all 60 s | Smallest share of 60 s |
|---|---|---|---|---|
| 1 | 4.4, 0.5, 0.3, 0.3, 0.3, 0.4 | 0.94 | 0.998 | 0.85 |
| 2 | 4.2, 0.1, 0.4, 0.3, 0.3, 0.3 | 0.96 | 0.998 | 0.87 |

## Unequal rates of single connections

With one connection per user, two runs gave an index of 0.88 and 0.91, and five others 0.95 to 0.97. Single users had up
to 2.3 shares and were not paced, since they had no more connections than others. Presumably BBR favours a connection
that starts behind a standing queue; this was not examined. Pacing every congested user would slow those on fast
links of their own, so only users whose round-trip time matches that of the majority are paced, to 1.2 times their
mean. Three runs then gave 0.992 to 0.998, with a utilization of 0.92, 0.95 and 0.95, at a load average of 20 to 50.

## Smaller tasks on a slow storage link

Smaller stored chunks moved the queries of the 100 Mb/s fairness test behind the link, and a user with six queries got
2.8 to 3.5 times the bytes of a user with one. The single job ran three tasks at once and never waited in the queue, while
the other user filled the smallest window, 12 tasks on each gateway. A user that does not lag now gets only the part of
the window that the link's rate justifies. That gave 2.04, and dividing it between the user's gateways 1.27 and 1.45.

## Compressed results on a busy host

With compressed results, the same test gave 3.5 to 5.7 at load averages of 40 to 55, and 1.2 at 15. The guess that the link
never counted as saturated was wrong. A trace of the queue showed it as contended throughout, with correct charges, and the
single large job far behind but never waiting in it: its tasks were slow on the storage nodes. Lack of CPU time had been
dismissed because its stages were busy for 0.07 s of 8 s, but beside four busy loops that job needed 7.7 s even alone,
for 1.7 s of link time. Compression makes a share of the link cost five times the CPU time, and threads at nice +10 did
not get it, while the other user's small queries did.

| Option | Assessment |
|---|---|
| Hold the leading user back for every lagging one | A query that is bound by its CPU or disk would leave the link idle. Not built. |
| No nice value | It halves the latency of small queries (cpu-permits.md). |
| Normal priority for a task that needs more time on the contended link than on a CPU | Chosen. By declared costs, all such tasks together need less than one CPU. |

The test's load, with the cluster, its clients and four busy loops on one core of a busy machine, gave 4.9 and 12.2 before
(the second with the transport's changes for slow links), and 1.41 and 1.23 after. The machine's load average was 30 to
46 before and 23 after. The same change corrects the charges of remote reads and cut streams to their measured
sizes, which that load does not use. Partials are still charged by their estimate.

Seen in the trace and left: the window reaches its maximum when the link counts as saturated in under 76% of the ticks,
and needs 3.5 s to shrink again.
