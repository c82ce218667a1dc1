# E2 = C4: the int64 fill value counted as data

- **Found by:** independent tester (model), part `engine`, and another in part `clients`.
- **Symptom:** Means of an int64 variable with masked cells were about -3e18, and OPeNDAP failed.
- **Cause:** `Packing` holds doubles, so -9223372036854775806 became -2^63.
- **Fix:** For int64, -2^63 also denotes NetCDF's default fill value, which corrects stored datasets. Ingest
  reads other fill values and bounds exactly, and gives missing cells the value that the packing denotes
  (`cf/int64_validity.cc`).
- **Cost:** The format is unchanged, so a valid cell that equals the rounded fill value is refused, as is a
  cell just outside a rounded bound if there is no fill value. Sources with other fill values beyond 2^53 must
  be ingested again.
- **Test:** `tests/test_ingest_stored_values.py -k "int64 or all_digits"`

## Comparisons of stored integers as doubles

| Code | State |
|---|---|
| NetCDF and Zarr attributes, fill of absent chunks, `--fill-value` | Now exact |
| `select_stored_range` | Compares integers; now knows the default fill value |
| `overlap_check.cc` | Now exact (W6) |
| `opendap/array_spool.cc` | Now exempts the actual fill value |
| `chunk_statistics.cc`, `chunk_slot.cc` | Already exclude large int64 values from their fill tests |
| `flag_values`, `flag_masks`, `--valid-range MIN:MAX`, the value scans of `variable_metadata.cc` | Still doubles. Single-bit masks are exact. |
| `spooled_writer.cc`, CSV | Now exact (`test_output_attributes.py::test_csv_has_all_digits_of_an_int64`) |
| The console's `result_view.js` | Still compares doubles with the fill value, so an int64 that rounds to it is shown as missing |
