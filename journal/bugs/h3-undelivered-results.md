# H3: a client outage of 10 s repeated a whole reduction

**Found by.** Independent tester (model), part `histories`.

**Symptom.** The client's packets were dropped while a histogram finished. The nodes read the dataset twice.

**Cause.** A result segment's partials were freed once the socket had accepted its frames.

**Fix.** A combiner moves the root of a closed segment to its checkpoint pool, where it stays until 30 s after the job's
end. The next coordinator restores it like any checkpoint. Waiting for TCP acknowledgements was rejected: a proxy
acknowledges bytes that it never delivers.

**Cost and limits.** Node protocol 4. Such roots use only memory that no checkpoint needs, at most 256 or 8 MiB per
job and node, and the job with the most bytes of them loses its oldest first. Small queries, and jobs that ran for under a
second, keep nothing. A result segment of one task has no root, so that task is repeated if its frames are lost.

**Test.** `test_finished_work_survives_client_outage` and `test_finished_work_survives_frames_lost_in_a_proxy` in
`tests/test_lost_work.py`
