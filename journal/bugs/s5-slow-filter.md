# S5: a slow registered filter stopped other users' queries

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Beside a slow but legal filter, other users' queries were accepted and read nothing.

**Cause.** One user could take all work slots, or all work memory, and a task keeps both to its end.

**Fix.** A task is overdue after 1 s in its slot, or 0.25 s for a small query. A user with fewer slots than another has
overdue ones starts work beyond the limit (`SlotTable::has_extra_slot`), so that the CPU scheduler divides the node. Fixed
shares would leave slots idle, and a slot for every user would keep scans from gathering members. If work lacks memory that
tasks older than 2 s hold, `MemoryPreemption` evicts the youngest task of the user with the most, who cannot take that
memory back for 10 s.

A user's only task was at first never preempted, or two users might never finish one. It now yields once it has run for 5 s and for
twice the time that its job has lost on that node, and not to a job that has lost more. A job thus loses less than 1.5 times its longest task.

**Cost and limits.** A preempted task starts again. Where one slow task leaves no room for another, as on nodes of 128 MiB, each
preemption triples the wait for the next, until the slow job's tasks no longer yield.

**Test.** `tests/test_fairness.py::test_slow_filter_shares_processors` and `test_slow_filter_shares_work_memory`.
