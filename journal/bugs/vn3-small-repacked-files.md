# VN3: small files that `ncpdq` had packed were read as unsigned

**Found by.** Independent tester (model), part `collection and source fixes`.

**Symptom.** Errors were as large as the range of the data.

**Cause.** At most 16 distinct values contradicted the range from before packing.

**Fix.** Packing in `history` contradicts an implied unsigned type too, so ingest asks for an option.

**Cost and limits.** A file that `ncpdq` left unsigned needs `--valid-range V=stored`.

**Test.** `test_ingest_tool_outputs.py -k packed_by_ncpdq`
