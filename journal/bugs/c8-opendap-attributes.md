# C8: OPeNDAP readers got fill values as data

**Found by.** Independent tester (model), part `clients`.

**Symptom.** At the rate limit, or after a truncated `.das`, netCDF4 gave a mean of -191.8 instead of 10.

**Cause.** libnetcdf ignores any failure of `.das` (`fetchpatternmetadata`): the rate limit, an unconfirmed catalog, a
full memory pool, a restart or a truncation.

**Fix.** libnetcdf requests `.dds`, `.das` and `.dds`, and keeps cookies per open dataset. A cookie records the stage,
and the second `.dds` fails unless the `.das` was answered. A truncated response delivers its cookie but ends its
connection, so the second `.dds` must also use the connection that the first two requests shared.

Integers that can be missing, except flags, are served as floating-point numbers with NaN, so they need no attribute.
That also covers a variable whose name ends in `global`, to which libnetcdf gives none.

**Cost and limits.** Those variables change their served type. An HTTP proxy that drops cookies or hides connections
defeats the checks, so units and the fill value of flags can then be absent. An unfinished opening in
a persistent `HTTP.COOKIEJAR` makes the next opening of that dataset fail once.

The proxy case stays open. Without cookies the gateway cannot tell the second `.dds` from a first one, and refusing all
such requests would refuse every reader behind that proxy.

**Test.** `test_opendap_sessions.py::test_opening_fails_without_the_attributes`. Expected to fail:
`::test_opening_fails_without_the_attributes_and_cookies`.
