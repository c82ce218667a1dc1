# The coordinator's thread

## Problem

On 400 machines at ddc321e, one thread of a gateway needed 240 to 270 µs per task, where the manual said 35.

## Where the time went

100 storage processes with TLS and tiny segments, on a 32-core machine with a load average of 50 to 110. All figures are
CPU time of the gateway's threads, and vary by a factor of two with that load.

- With a task per month, the thread needed 62 to 70 µs per task. Of its samples, about 60% were in the kernel and TLS. No function
  of the scheduler exceeded 1.5%. A result segment with one or two tasks takes about ten messages, and messages to
  different nodes share no system call. **The cost is per message**; the 35 µs held for long merge trees, whose messages are batched.
- The first guess was a loop over nodes or segments per event. The only large ones showed with 40 jobs in the simulation
  of 400 nodes: each tick examined all queued tasks of each job, and a worker ranked its whole queue after each ping. A tick now examines
  1,024 tasks of a job, and a worker acts only on its own inputs.
- Planning is no cause. For 20 TB, a plan takes 9 to 13 ms, and locating a task 0.9 µs.
- The 240 µs themselves were not reproduced with that task model. Tunnels and slower system calls are the likely rest.

## Options

| Option | Assessment |
|---|---|
| A scheduler thread on every node | Two more wake-ups per message on one-core machines, and per round trip of a small query |
| Several network threads | Divides the larger part further, but the transport's peers, queue limit and handlers assume one thread. Partitions already spread large results over gateways. |
| **A serial queue that changes its thread** | Inputs run on the network thread, as before. While a gateway coordinates a large job, they run on a second one. |

Only one tick waits in the queue, so the failure detector attributes the queue's delay to its own node.

| µs per task of one run | One thread | Network; scheduler |
|---|---|---|
| Whole-period mean, 7,200 tasks | 36 to 52 | 20 to 28; 18 to 27 |
| Monthly means without reduction in space, 8 frames and an edge segment per task | 260 to 440 | 130 to 340; 100 to 230 |
| Median small query, ms | 3.9, 4.8 | 3.8, 3.7 |

The total is about the same, and the busier thread has 55 to 60% of it. The brief's query now has 73,800 tasks. At 340 µs
each, one network thread would use 0.37 cores during the target's 68 s, and 16 partitions divide that. This is a
calculation; the query has not run at full size with these changes.

## A wrong guess

After the change, monthly means ran up to twice their tasks. Lost edge partials were suspected, but a trace showed no
failure and no recomputed edge. The query's result is as large as its input, so two cuts cost the same, and each
change between them recalled the queued tasks, of which many had already run. Recalls are now 2 s apart, which left up to
20% of repeated tasks in this case.

## The start of a query

The first 10% of a 20 TB scan took 5 to 7 s. On the first query of a dataset version, every node fetches its metadata from the
gateway: 1.38 MB for this archive, or 550 MB in all, which is 9 s of that network's 60 MB/s per gateway. They are now compressed
to under a quarter. The first query also costs the gateway about 5 ms per TLS handshake. Neither explains the 0.4 s of a
repeated query on 400 machines, which the simulation does not show and which remains unexplained.
