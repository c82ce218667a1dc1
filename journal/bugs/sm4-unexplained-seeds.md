# SM4: three simulation seeds had violations

**Found by.** The cluster simulation, at 7a078fc. The seeds replay at f733025; later commits change their traces.

**No seed lost an acknowledged file.** Each run had ended at its violation, so the logs were read, and the last two seeds were run
to their end with the corrected checks. Both then read every dataset, also without one storage node.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 22862 | A query had an unreadable segment during a single fault | A client purged the dataset 70 ms after the query had begun. A partition kept the query from its first replica, and collection deleted the other. The files were gone as ordered, but the error blamed the cluster. | The product: a job whose version is no longer readable fails with `not_found`, and says so. |
| 201421 | A replacement could not read a blob during a single fault | Two faults within one ingest. A partition left the uncommitted metadata with one copy, and that disk was emptied 3.6 s later. The commit failed, and a repetition sends the metadata again. | The check, which excused this case by the text "shards are missing", and so not for blobs |
| 16412 | A query lasted over 300 s | etcd was rolled back and a segment had no running replica. Nine queries shared two slots, and each held one for `unreadable_timeout` (29 s) on each of its tries. The simulated operator waited for all clients before restoring the catalog. | The scenario: the operator restores it 200 s after the faults at the latest, in seeds with one or two slots. The limit of 300 s is unchanged. |

The third seed shows a cost that remains: a query that waits for unreadable segments holds its slot.

## Excuses by state

The simulation accepted any error that contained "No space left", "queue is full" or "the catalog (etcd) was unavailable", from
queries too. `fault_tolerance.cc` now accepts them only together with the state that explains them.
A first version checked only code and state. Half of the seeds have a queue of one, so there it also excused a lack of memory, and refused writes.

| Code | Operation | State during the operation |
|---|---|---|
| `resource_exhausted` | Any | More queries overlapped it than one queue holds |
| `resource_exhausted` | A write | A disk was full |
| `unavailable` | A write | etcd was stopped, paused, without a quorum, or cut off from all gateways |
| `data_loss` | A write | It met two faults |

Seeds 0 to 599 had no violation with these rules.
