# A client gave up after one of three gateways

**Symptom.** At a load average of 200, `test_writes_and_repair_survive_one_of_two_racks` failed once: a new query started at the killed gateway, and ended with
"no gateway completed the request in 1 attempts: Connection refused".

**Cause.** Both clients give up after 2 s of refused first connections, so that a wrong address fails quickly. They counted the duration of a try, whatever gateways were left.
The message is possible only if the one try took 2 s. Presumably the client's thread was not scheduled; a host without power can also take seconds to be reported as unreachable.

**Fix.** That timeout applies only once each gateway was tried. The limit of 60 s is unchanged.

**Test.** A vector of `reconnect_vectors.json`, which both clients failed before.

**Found by.** The fault tests; the cause by a model.
