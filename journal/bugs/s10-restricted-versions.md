# S10: a query revealed the versions of a restricted dataset

- **Found by:** independent tester (model), part `stress`.
- **Symptom:** A query for an absent version listed the readable ones to an excluded user.
- **Cause:** The planner resolved the version before it checked the access list.
- **Fix:** The access check comes before that error, as in the dataset routes and OPeNDAP.
- **Test:** `tests/test_dataset_lifecycle.py -k restricted`
