# H10, S15: cancellations that did not hold

**Found by.** Independent tester (model), part `histories`.

**Symptom.** `job cancel` succeeded while an unreachable gateway ran the job on. 1,024 later cancellations, even of one
job, made an id acceptable again.

**Cause.** Only the gateway of the newest known record had to confirm. All cancellations shared one queue with
duplicates.

**Fix.** If that record is not active, every gateway must confirm. The queue has no duplicates, and a full one evicts
from the user with the most entries.

**Cost and limits.** Cancelling a disconnected job fails while a gateway is unreachable.

**Test.** `test_cancellations.py`
