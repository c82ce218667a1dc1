# S1: a units text aborted every gateway

**Found by.** Independent tester (model), part `stress`.

**How it showed.** `convert_units` from `(days since 2000-01-01) since 1970` aborted the gateway, and the client's
failover aborted the next one.

**Cause.** UDUNITS 2.2.28 asserts on a unit with a reference time that gets a second origin or becomes the reference
of a logarithm.

**Fix.** `parse_unit`, the only caller of `ut_parse`, treats a text with an origin and a second origin or a logarithm
as unknown units. Of 6,000 random nested units, 155 aborted the library, at two assertions, and all had an origin.
Refusing every origin in parentheses was rejected, since filters produce units such as `(K @ 273.15) km-1`.

**Cost.** None.

**Test.** `UnitsTest.RefusesNestedReferenceTimes`.
