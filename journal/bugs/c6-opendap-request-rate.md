# C6: concurrent OPeNDAP readers were refused

**Found by.** Independent tester (model), part `clients`.

**Symptom.** One of two `ncdump` processes of a user failed with status 429.

**Cause.** Each connection was paced to the user's whole rate, and the authenticator refused the excess. Any other
client of the user had the same effect.

**Fix.** A request below `/opendap/` waits until the rate limiter admits it or its client disconnects.

**Cost and limits.** Waiting requests hold their connections. While several readers use a user's whole rate, that user's
other requests can still get 429.

**Test.** `test_opendap_sessions.py::test_concurrent_readers_of_one_user_are_slowed`
