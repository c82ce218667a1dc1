# 20 TB on 400 machines

## Questions

One machine cannot hold 400 disks, links or one-core nodes, and the targets are stated for that size.

1. Does the brief's query end within 68 s, also with a gateway and a storage node lost at 70%, and where does its time go?
2. Does any coordinator thread exceed half a core, and does a busy cluster move a client without a fault?
3. On hard disks: how far are monthly means and 40 uneven jobs from the limit, and how long do small queries wait beside them?
4. What do a repeated query and `--save-as` cost?
5. Does the cluster start at once with three etcd members of two cores?

The cluster is that of the measurement of 0.2.0, so that the rows can be compared, but with those smaller members.
