# VC4: a new user inherited the filters, jobs and ingests of a deleted one

**Found by.** Independent tester (model), part `catalog fixes`.

**Symptom.** After `user delete` and `user add` of one name, the new user added a version to the former user's filter and
listed that user's jobs. An ingest that the former user had begun made the new user the owner of its dataset.

**Cause.** These places store a user's name, and the fix of TU3 changed only the first:

| Place | Now |
|---|---|
| A dataset's owners and restriction | Root takes over; the name leaves the restriction |
| An unfinished ingest | Root takes over |
| Version 1 of a filter | It keeps its author, and gets the owner root |
| A gateway's jobs | Each has the user's id, and users see only jobs with their own |
| Request rates, quotas, shares of memory, disks and links | Unchanged: they grant nothing, and end with the requests |
| Cancellations and retained work, by name and job id | Unchanged: they expire, and a resumed query is authorized again |
| The user's write log | Unchanged: it must outlast the user to refuse outdated requests |

**Fix.** `catalog/user_rights.cc` lists the records that grant rights to a name. `user add` stores a random id under
`catalog/user-ids/v1/`. That key outlasts the user's record until the deletion has changed all records, so `user add`
finishes an interrupted deletion. It also gives root whatever the name still owns, which covers a write that overlapped
the deletion. Comparing a job's time with the user's creation was rejected, because the clocks of gateways differ.

**Cost and limits.** One more catalog key per user, and one more transaction and publication per deletion. No format
changes. A single request of the former user that is authenticated before the deletion, and still runs after the
addition, counts as one of the new user.

**Test.** `test_deleted_user.py`
