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
| A worker without room derives the plan again for each unit of work | Chosen. It costs a few planning times per task, some on the event loop, and only while the pool is full. |

Plans with a registered filter or a long text still use the first option, because deriving them can
block the event loop. Removing that case needs the coordinator to send memory sizes with its commands,
so that only work threads use a worker's plan.
