# TA14: unknown URL parameters of a query were ignored

**Found by.** Independent tester (model), part `chains`.

**Symptom.** `/v1/query?format=csv&version=7` returned the latest version.

**Cause.** Routes look up only the parameters that they know.

**Fix.** `/v1/query` and `/v1/explain` refuse all but `format`.

**Cost and limits.** Other routes still ignore unknown parameters.

**Test.** `test_gateway.py::test_unknown_url_parameter_is_refused`
