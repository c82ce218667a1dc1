# 1,000 nodes on separate machines

## Questions

1. Do three etcd members of two cores carry 1,000 nodes through a start, a pause, starvation, and the loss of a member or a rack? One machine
   holds only 150 processes, whose load spoils the members' latency. Twenty machines of four cores with 50 nodes each are the least that can tell.
2. Do partitions fill a real client link, where each connection is limited and the network stack uses the client's cores? One machine only emulates
   that. The same machines answer it with eight gateways, before a run at full size depends on it.
