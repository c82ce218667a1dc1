# Scaling to 600 nodes

## Problem

The target is 400 storage and 200 compute nodes. Until now no real cluster had more than 4 storage
nodes, and the figures for 600 came from a simulation with assumed rates and free messages.

## Questions, written before the runs

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 1. What breaks first with 600 real processes? | They need about 20 GiB and more than 8 cores. | One 32-core machine |
| 2. Does an acknowledged ingest or filter registration survive power loss? | A killed process keeps its page cache. | 8 storage, 3 compute and 1 client machine |
| 3. Do the straggler, the slow link and the lost storage node give right answers at the expected cost? | A killed process resets its connections; a lost machine is silent. | The same |
| 4. Is throughput per storage node at 128 nodes at least 85% of that at 8? | Processes on one machine share its cores, disk and memory bus. | The same, grown to 128 storage machines |
