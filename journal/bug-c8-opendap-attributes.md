# C8: OPeNDAP readers got fill values as data

**Found by.** Independent tester (model), part `clients`.

**Symptom.** At the rate limit, or after a truncated `.das`, netCDF4 gave a mean of -191.8 instead of 10.

**Cause.** libnetcdf ignores any failure of `.das` (`fetchpatternmetadata`): the rate limit, an unconfirmed catalog, a
full memory pool, a restart or a truncation.

**Fix.** libnetcdf requests `.dds`, `.das` and `.dds`, and keeps cookies per open dataset. A cookie records the stage,
and the second `.dds` fails unless the `.das` was answered. A truncated response delivers its cookie but ends its
connection, so the second `.dds` must also use the connection that the first two requests shared.

**Cost and limits.** An HTTP proxy that drops cookies or hides connections defeats the checks. An unfinished opening in
a persistent `HTTP.COOKIEJAR` makes the next opening of that dataset fail once.

**Test.** `test_opendap_sessions.py::test_opening_fails_without_the_attributes`
