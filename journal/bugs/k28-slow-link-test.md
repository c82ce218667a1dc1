# K28: the test of slow links hardly separated a broken transport from a correct one

**Found by.** A review of the tests. The limit was 2.5 times the required bytes, and the broken transport had needed 2.6.

**Symptom.** A limit of 1.9 failed in CI.

**Cause.** Not CPU load: the test itself lowered the rate of used connections from 1 Gb/s to 25 Mb/s. The link's queue then
dropped about 100 packets, and in half of the runs the gateway sent the client away within a second. That gave 1.5 to 2.1,
and 2.4 for cut streams. A deeper queue did not help.

**Fix.** The test restarts the nodes on the slow link. Result frames and remote reads then need at most 1.1, and cut streams
1.5, because of hedges. The limits are 1.4 and 1.85, for one of three runs, since a stalled machine can also cause a
reconnection. Repeating without a restart failed as a design: false suspicions lengthen the ping timeout, and the broken
transport needed 1.03 in its fourth run. The former test stays beside it, with all its cases and its limit, because
a reviewer found one passing run of three less strict.

**Cost and limits.** Without the `poll` before small fragments, cut streams needed at least 2.0 in all seven runs. Result
frames showed that defect in only two of seven, at load averages over 150.

**Placement with the default compression.** Three tests set the compression, because they need known sizes. That hides no
bug. In seven runs each with the default, results were identical, and these MB crossed the link:

| Chain | Automatic | On storage nodes | On compute nodes |
|---|---|---|---|
| Reducing | 1.2 to 1.5 | 1.2 to 1.9 | 32 to 34 |
| Expanding | 6.5 to 8.7 | 11.3 to 11.7 | 6.5 to 6.7 |
| Changing | 4.9 to 5.0 | 4.4 to 4.5 | 12.7 to 12.9 |

**Test.** `tests/test_slow_link.py`.
