# W18: a repeated append needed the role `read`

**Found by.** Independent tester (model), part `writes`.

**Symptom.** A user with only the role `ingest` got a permission error for a repeated `--append`.

**Cause.** The client compared the stored steps through a query.

**Fix.** If that query is denied, the client sends its digest of each variable and step to
`POST /v1/datasets/NAME/compare-steps`. The gateway runs the same query, and answers only which digests are equal.

**Cost and limits.** Such a user can confirm a guess of a whole field, and so find the values of a grid of very few cells.
Avoiding that needs a record of the source files of each step, which versions lack. The route accepts
no box or filter, and restrictions apply. A comparison counts as a query of the user. One request covers up to 2,048
digests or 2^30 values, and starts again if its gateway fails.

**Test.** `test_append_without_read_role.py`
