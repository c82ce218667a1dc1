# A saved result could replace ingested data

**Found by.** An independent tester (model). No release has the bug.

**Symptom.** `nearcut query --dataset sst --time-mean --save-as sst --replace`, run by the owner or an administrator, replaced the
ingested data by its mean, and the data expired a week later. The save also reset the name's access list to the owner, even
after a deletion or purge:

- Other users could no longer read the ingested versions, or their own results computed from them.
- The owner could `grant` the retired versions of a dataset that an administrator had restricted.

**Cause.** The rules of a save treated ingested and saved datasets alike, and an access list belongs to a name, not to a version.

**Fix.** `check_saving_rules()` refuses a job whose output has the name of ingested data, deleted or not. It runs at the submission
and when the attempt opens; any later write to the name fails the job.

**Cost and limits.** Such a name is not available to saved results after a purge. An ingest can still replace its user's saved
dataset, and then keeps that dataset's access list.

**Tests.** `test_saved_result_never_replaces_ingested_data` and `test_saved_result_never_takes_over_the_access_list_of_ingested_data`
in `tests/catalog/test_saved_datasets.py`.
