# TR2: a repeated or long ingest stopped all moves

**Found by.** An independent tester (model), part `retention`.

**Symptom.** While a failed ingest was repeated at least once a minute, no move finished, so added nodes freed no space
and no drain ended.

**Cause.** Replica reports did not cover uploads. The controller therefore kept the former replicas while an older
attempt had a running client or a finished part.

**Fix.** A new replica copies the uploads of its incoming groups before it reports. Beside a running client, the
controller waits 30 s until the client has the new map, and then raises the epoch of those groups, so that their
replicas check again. The client sends a buffered or unfinished upload to the new replicas. Raising the attempt's epoch
when a client joins it was rejected, because another part may still upload under the old map.

**Cost and limits.** A move beside a running ingest takes at least 30 s after the last change of the map, and its groups
are `degraded` during the second check. If one of several parts reaches no gateway for those 30 s, or both former
replicas are unreachable during the check, the commit can lack shards, and asks to repeat the command.

**Test.** `tests/test_disk_space.py -k repeating`, `tests/test_moves_during_writes.py -k replaced`
