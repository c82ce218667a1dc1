# C19: a response that ended in its headers was `None`

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `describe()` returned `None`.

**Cause.** `http.client` takes the end of the connection for the end of the headers. Result streams already require a
manifest.

**Fix.** Status 200 without a body is a failed try, for all JSON requests and write tokens.

**Cost and limits.** None.

**Test.** `test_python_state.py::test_response_that_ends_in_its_headers_is_repeated`
