# S12: abandoned requests stayed in the planning queue

**Found by.** Independent tester (model), part `stress`.

**Symptom.** A gateway grew by the text of each large query whose client had left, and later planned it for nobody.

**Cause.** The request released its reservation, but its entry stayed in the thread pool's queue.

**Fix.** `PlanService::create_plan` removes the entry, or cancels the running planner, before it returns.

**Cost and limits.** None known.

**Test.** `tests/test_planning.py::test_abandoned_requests_free_memory`.
