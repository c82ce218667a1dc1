# VC5: a gateway that missed the upgrade failed writes

**Found by.** Independent tester (model), part `catalog fixes`.

**Symptom.** A command that selected a gateway of 2c3af03 in an upgraded cluster failed with "malformed or unknown".

**Cause.** The format key is meant to stop that release's writes, but it answers `data_loss`, after which no client tried
another gateway.

**Fix.** The command line and the Python client treat `data_loss` about a format key as `unavailable`. Doing so for every
`data_loss` was rejected, because an unavailable gateway would then hide real damage.

**Cost and limits.** The clients match the key in the message, because released programs offer nothing else.

**Test.** `test_earlier_release.py -k missed_the_upgrade` replays the response. The original case passes with a build of 2c3af03.
