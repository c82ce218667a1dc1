# One implementation of fair sharing

## Problem

Start-time fair queueing was written seven times: for users and queries on CPU permits, classes and users on a disk, users
and jobs on the storage link, and waiters for memory. The order "class, user's usage, job's usage, age" was written five
times, as tuples: for CPU permits, work slots, combiner memory, the link and admission. No copy had a test of its bound.

## Options

Compared by reading; only the last was built.

| Option | Assessment |
|---|---|
| One scheduler class for all resources | A disk knows a cost on arrival, a CPU only afterwards, and the link corrects an estimate and exchanges its clock. Each would be a mode. |
| Virtual time for slots, combiner memory and admission too | They are held for an unknown time, so current holdings must count. It would change behaviour. |
| Small value types that each resource composes | `FairClock`, `FairFlow` and `FairQueue` (`base/fair_queue.h`); `FairRank` and `SlotUsage` (`schedule/fair_share.h`). All inline, with the same arithmetic as before. |

The client link stays separate: it has no queue to order, and sets the kernel's pacing rates.
