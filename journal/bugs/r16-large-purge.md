# R16: a large purge failed half-way and stopped all expiry

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** The purge of 17 versions of 745,000 steps gave "etcdserver: request is too large". Its files stayed,
and so did those of other expired datasets.

**Cause.** One removal record listed the blobs of up to 100 versions, and the error ended the loop over the datasets.

**Fix.** A transaction takes no further version once it has 4,096 paths. Only an unavailable etcd ends the loop. The
controller finishes a purge that an earlier release left.

**Cost.** None.

**Test.** `RemovalSizeTest`.
