# A gateway served the previous version after a job was shown as completed

**Found by.** An independent tester (model), in a review of `publish_cache()`.

**Symptom.** A gateway was cut off from the other nodes just before a detached job committed. Another gateway showed the job as `completed`,
with version 4 of its saved dataset. For up to a second, the first one still answered with version 3, or with 404 for a new name. That
happened in 2 of 4 runs. `--save-as`, `job wait` and `dataset refresh` all end on that status.

**Cause.** The status called `publish_cache()`, which returns once a publication is complete. That suffices for garbage collection. A write is
fresh only after the next step, in which the publisher notifies each holder of a lease or waits for its expiry.

**Fix.** The status calls `announce_cache()`, which adds that step. So does a refresh that finds nothing to do, because it acknowledges the
version of an earlier one.

**Cost and limits.** Either request sends one message to each gateway, and takes a second longer while one of them does not answer.
`job list` does not wait, so its state `completed` is no acknowledgement.

**Test.** `test_result_of_a_completed_job_is_visible_at_a_partitioned_gateway` in `tests/catalog/test_freshness.py`. The refresh without a change has no test of its own.
