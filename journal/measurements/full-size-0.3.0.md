# Release 0.3.0 on 400 machines

## Questions

The [first run at full size](full-size.md) preceded the pacing of repairs, the reuse of merged roots, two fixes of false reconnections and the new order of jobs.
[Sixty machines](repair-on-60-machines.md) left their effects open, because the runs were short and half of the bytes came from the page cache.

1. Where does the time of each load go in the released code, beside that of 0.2.0?
2. Does a scan take at most 1.3 times as long from the first second of a rack's repair, and does the repair end under continuous scans?
3. Is a repeated query 20 times as fast?
4. When does the median of 40 jobs end, and does any client reconnect without a fault?
5. What does `--save-as` cost over the same query's scan?
6. How soon does a new cluster answer, and how long do writes take while a rack or an etcd member is lost?

The cluster is that of the earlier two runs at full size, so that the rows can be compared.
