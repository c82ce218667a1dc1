# RE1: a partitioned job listed the unreadable segments of one partition

**Found by.** An independent tester (model), with two of three storage nodes killed.

**Symptom.** One connection listed 64 segments. Four connections listed 4, with `is_segment_list_complete` true.

**Cause.** The client reports the first partition's error, and a coordinator probed only its own result segments.

**Fix.** It also probes the segments of the other partitions that the request's cursor lacks. Each failing partition does so, within
the same timeout. Merging the lists in the clients would have missed the partitions that had not started.

**Test.** `test_unreadable_segments.py -k all_partitions`
