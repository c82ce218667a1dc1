# Job profiles

## Problem

The table of where a job's time goes came from a sampler on every host, and from scripts outside the product. A user with a
slow job had only sums per filter, and after a reconnection only those of the last connection.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Sum each task's waits in the coordinator | Tasks overlap: a node computes while three of its tasks wait for the disk. The sums say nothing about idle nodes, which was the main finding at full size. They also end with their coordinator. |
| Send the node's counters with each task's outcome | Adds bytes and work per task on the coordinator, the thread that limited the brief's query. Partitions would need a merge. |
| Each node logs its own activity, and a gateway asks on demand | Nothing is sent until somebody asks, and coordinators play no part. A node that has restarted has no history. |

## Design

On each tick of 25 ms, a node attributes the elapsed time to its CPU permits: held ones are `computing`, and the others take the
first cause that applies to any work, in the order disk, sending, receiving, memory, idle. It keeps 512 cumulative samples.
When they are full, it drops the one whose neighbours span the least busy time for their age, so an hour of idling does not
blur the last job. A first request finds when 90% of the nodes had finished, and a second sums the activity up to then.
Messages carry ages, so clocks need not agree.

## A wrong first result

40 jobs that exchanged 16 MB appeared to be `receiving` for 52% of the time. A member that leaves a shared scan ends while it
counts as blocked, so the count of waiters never fell again. A permit now leaves that count when it is destroyed.

## Limits

The states are those of the node, not of the job. A held permit counts as `computing` even while the kernel runs another
process; the CPU columns show that difference.
