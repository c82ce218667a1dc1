# VC1: a gateway that reached one etcd member failed concurrent writes

**Found by.** Independent tester (model), part `catalog fixes`. A regression of [O6](o6-corrupt-member.md).

**Symptom.** With packets to two members dropped, 11 of 16 concurrent writes failed after 176 s.

**Cause.** Every read waited for both unreachable members. The waits filled the client's 8 request slots, and a timeout
for a slot made the client leave the reachable member.

**Fix.** After three consecutive timeouts, comparisons omit a member, except for one probe per 2 s. Any answer of the
member ends that. A timeout for a slot does not change the member (`catalog/etcd_client.cc`).

**Cost and limits.** A probe delays its read by one timeout. Reads can stay unconfirmed for 2 s after such a partition.

**Test.** `faults/test_etcd_partial_partition.py`
