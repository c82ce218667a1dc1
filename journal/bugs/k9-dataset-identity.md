# K9: shared scans had two definitions of a dataset's identity

**Found by.** A developer (model), by reading.

**How it showed.** It was not shown on real processes.

**Cause.** Readers compared the version number without the version stamp, so two versions that got one number after a
restore could have shared chunks.

**Fix.** `get_version_identity` serves readers, shared prefixes and computation ids.

**Cost.** None.

**Test.** `VersionIdentityTest`, which covers the function but not a shared scan across a restore.
