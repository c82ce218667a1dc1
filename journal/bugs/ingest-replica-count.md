# An ingest with `--replicas 3` was acknowledged with two replicas

**Found by.** An independent tester (model).

**How it showed.** Between two parts of an ingest with `--replicas 3`, another ingest of the same new name gave `--replicas 2`, or the owner
ran `set-replicas 2`. The last part, or the repetition of an interrupted ingest, then committed two replicas without a message.

**Cause.** Only a readable version kept an ingest from lowering the count, and a request that joined an attempt did not look at the count.

**Fix.** An open attempt also keeps an ingest from lowering the count. A request that joins an attempt raises it again.

**Test.** `tests/storage/test_replica_counts.py`: `test_ingest_cannot_lower_the_count_of_an_open_ingest` and
`test_continued_ingest_raises_a_count_that_was_lowered_meanwhile`.
