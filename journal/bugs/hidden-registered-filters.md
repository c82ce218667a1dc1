# New built-in filters replaced registered ones

**Symptom.** After the upgrade from 0.2.0, a query of a registered filter named `rolling_sum`, `find_level` or `reduce_levels` could run the built-in filter of that
name, without an error. The registered filter was unreachable under these and the other new names.

**Cause.** The planner looked at the built-in filters first.

**Fix.** `version` selects the registered filter, or with 0 the built-in one. Without it, these three names are refused if a filter is registered under them. The other
new filters require a text, an object or an array, which no call of a registered filter has, so they already refused such calls. Preferring the registered filter would
have given other users the same silent error, and for good, since filters cannot be deleted. Queries with the three names now consult the catalog, so a gateway plans each anew.

**Test.** `src/plan/filter_names_test.cc`.

**Found by.** An independent tester (model), after a review of the changelog.
