# S5: a slow registered filter stopped other users' queries

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Beside a slow but legal filter, other users' queries were accepted and read nothing.

**Cause.** One user could take all work slots, or all work memory, and a task keeps both to its end.

**Fix.** A task is overdue after 1 s in its slot, or 0.25 s for a small query. A user with fewer slots than another has
overdue ones starts work beyond the limit (`SlotTable::has_extra_slot`), so that the CPU scheduler divides the node. Fixed
shares would leave slots idle, and a slot for every user would keep scans from gathering members. If work lacks memory that
tasks older than 2 s hold, `MemoryPreemption` evicts the youngest task of the user with the most, who cannot take that
memory back for 10 s.

**Cost and limits.** A preempted task starts again. A user's oldest task is never preempted, or two users might never
finish one. So where one slow task leaves no room for another, as on nodes of 128 MiB, others still wait for its end.

**Test.** `tests/test_fairness.py::test_slow_filter_shares_processors` and `test_slow_filter_shares_work_memory`, whose case
`128MiB` is an expected failure.
