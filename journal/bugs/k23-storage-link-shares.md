# K23, K20: the test of shares of the storage link failed under load

**Found by.** One run of `test_user_with_small_and_large_queries_gets_one_share_of_storage_link`.

**Symptom.** At load averages of 60 to 190 on 8 cores, the user with six queries got 2.3 to 4.5 times the other's bytes.

**Cause.** The test assumed that its link of 100 Mb/s is the bottleneck, but it was only 26% to 85% used. The processors
decided, on which small queries go first. At 40 and 20 Mb/s, the same load gave 1.1 to 1.8.

**Fix.** None in the nodes. The test lowers the link's rate until it is over 93% used, and keeps its limits.

These single runs had a link of 40 Mb/s that was 95% used. They compare a user's link bytes with those of a user with one
large query:

| The user's queries | When the other has 10 MB | 20 MB | 30 MB |
|---|---|---|---|
| 4 small and 2 large | 1.5 | 1.1 | 1.1 |
| 12 large | 0.9 | 0.9 | 0.9 |
| 12 small | 1.0 | 1.0 | 1.0 |
| 8 with cut streams | 3.2 | 2.2 | 1.9 |
| 8 that are cut after `regrid` | 5.2 | 2.9 | 2.4 |

**Cost and limits.** The last two rows have a nearly constant excess of 23 and 41 MB, presumably from tasks that started
before the link counted as saturated. The rates were equal afterwards, but the excess was not repaid within 20 s. Eight
queries with remote reads got 1.0 to 1.2.

**Open.** On slower saturated links, 12 loops of one-day queries got 3.5 and 4.5 times the other user's bytes at 8 Mb/s, and
once 60 times at 20 Mb/s. Queries of 8 days got 5.0 at 8 Mb/s. One cause is that
`LinkAccount::request_start` exempts the first 256 KiB of each small query, however far its user leads.

**Failed attempt.** A bound on a user's exempt bytes between two starts in queue order lowered the ratio of the expected
failure from 4.4 to 2.18 (512 KiB) and 2.01 (256 KiB), in single runs. The test requires less than 2, and the bound can
delay interactive queries, so it was undone. The cause of the remaining excess is unknown.

**Test.** The test above, and the expected failure
`test_user_with_many_one_day_queries_gets_one_share_of_storage_link`, in `tests/test_placement.py`.
