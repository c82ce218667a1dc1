# I3: absent records became zeros

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** A no-fill NetCDF-4 variable with fewer records than its dimension loaded with steps of 0 K.
- **Cause:** `nc_inq_var_fill` leaves its output unchanged in no-fill mode.
- **Fix:** Absent cells get `_FillValue`, or else the default fill value. If that is not missing, a short
  variable is refused.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_stored_values.py -k "absent_record or dangling"`

## Calls whose short or absent data become zeros or fill values

| Call | Behaviour |
|---|---|
| `nc_inq_var_fill` | No longer called |
| `H5Dread` beyond the extent of a variable | Not called; the cells are missing, or the file is refused |
| `H5Dread` of an unallocated chunk | The fill value that the file defines, which is 0 in plain HDF5. In no-fill mode, that of absent records. In bytes without `_FillValue`, it remains a value. |
| `H5Dget_chunk_storage_size` fails | `H5Dread` reads the chunk or reports the error |
| `H5Dread`, `H5Dread_chunk` beyond the end of the file | Zeros. `H5Fopen` refuses a truncated file; truncation during the ingest is W13. |
| Unwritten cells of an allocated chunk or NetCDF-3 record in no-fill mode | The file holds zeros. Only a zeroed time shows it (I10). |
| `File::read_at`, the decompressors | A short result is an error |
| `File::open` of an absent Zarr chunk, an empty shard entry | The fill value, as Zarr defines. A dangling link is now an error, and nested keys are found (I11). |
| `fs::exists` of Zarr array metadata | An error no longer counts as absence |
| A step without a file for a variable | Zeros, under a packing that makes all of them missing |
