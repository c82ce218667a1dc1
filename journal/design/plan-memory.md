# Plans within the memory budget

## Problem

Every node derives each job's plan, and a 256 MiB storage node has 13 MiB for them. Plans were assumed
to be negligible. Heap use (`mallinfo2`) and planning time for ten years of a global daily dataset:

| Grid | Plain subset | Mask, regrid to 0.25 degrees, time mean |
|---|---|---|
| 1 degree | 14 KB, 0.1 ms | 362 KB, 3.1 ms |
| 0.1 degrees | 29 KB, 0.1 ms | 417 KB, 1.7 ms |
| 0.01 degrees | 176 KB, 0.2 ms | 3,228 KB, 8.1 ms |

Sixty admitted main jobs therefore do not fit. The first estimate, three times the size of all axes,
was also wrong both ways: 23 times too high for a subset, which shares the dataset's axes, and 15% too
low for upsampling. The estimate now counts only the axes that a stage changes, and a test compares it
with the heap.

## Options

| Option | Assessment |
|---|---|
| A worker declines the job until there is room | Built first. Jobs can each hold plans on some of the nodes they need and wait for the others forever. |
| Gateways admit only what fits on every worker | By arithmetic, about 8 main jobs per 256 MiB gateway instead of 20. |
| A worker without room derives the plan again for each unit of work | Built second, with some derivations on the event loop. Plans with a registered filter or a long text can block there, so they kept the first option and its deadlock. |
| The coordinator sends memory sizes with its commands | Not built: it moves per-task planning from 400 workers to one event loop. |
| A worker derives the plan again on a planning thread, and its commands wait | Chosen. Workers already defer a job's first commands in this way. It costs up to two planning times per task, only while the pool is full. |

## Unfinished plans

A plan's size is known only when it is built, and a chain of 30 fine regrids was built whole before it
was refused. The planner now reports after each stage. Reserving those increments from the pool would
let unfinished plans wait for each other, so at first they were only bounded: planning stopped at the pool's size,
and a mutex admitted one large unfinished plan. Up to two plan pools were then outside every reservation.

They are now reserved. The plan pool cannot provide that memory, since a worker must derive plans while it is full.
A new pool would take 7% from the others. The cache of free blocks has the right size and can be emptied at any
time, so planning borrows from it. A plan that cannot grow releases everything and starts again, which rules out
the deadlock. [Large tables](../bugs/k22-planning-tables.md) are reserved before they are built.

## Forty plans on a 0.01-degree grid

A main job's plan was estimated at 4.3 MB, so a default gateway ran 6 of 40 queries. Most of it was the regrid's
taps and the sliced axes, in vectors with up to twice their size as capacity.

| Step | Effect |
|---|---|
| Little spare capacity, and an estimate to match | A plan of the whole grid has 1.24 MB and is estimated at 1.44 MB. |
| 18 MiB of the work pool go to plans | A gateway holds over 20 such plans. Storage nodes serve all gateways and still held a third of the 40. They derived the others again for each task: 4.7 CPU seconds per query with 40 at once, against 1.1 with 6. |
| Plans with equal taps share them, a node reserves them once, and storage nodes get the 18 MiB too | Forty plans with four target grids reserve 21.3 MB and use 16.1. A query costs 1.08 CPU seconds with 40 at once, and 1.02 with 6. |

CPU times are single runs on a busy machine: one global day, regridded to 0.25 degrees, on 2 storage nodes and 3
gateways. The first two steps alone met the goal of 40 running queries; only the slow test showed their cost.

Boxes that differ in longitude still have their own axis and taps, up to 1.4 MB more per plan. Sharing those needs
axes that are views of the dataset's.
