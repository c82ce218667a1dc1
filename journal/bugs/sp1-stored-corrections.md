# SP1: a stored correction misread a later file of another encoding

**Found by.** An independent tester (model), before the release of 0.3.0.

**Symptom.** An append without options stored wrong values, and printed nothing:

| Stored option | Later file | Result |
|---|---|---|
| `--valid-range v=stored` | Repacked, with the same range | 22 of 300 cells were valid |
| `--valid-range v=unpacked`, `ignore` or `MIN:MAX` | Another, correct range | Sentinels were valid, or measurements missing |
| `--attribute v:scale_factor=0.01` | Unpacked to float32 | 100 times too small |
| `--attribute v:scale_factor=` or `v:missing_value=` | States a correct one | It was ignored |
| `--attribute v:_Unsigned=true` on bytes | Repacked to signed int16 | Negative values wrapped |
| `--fill-value v=-999` | `nodata`, sentinel flags or NetCDF's default | Those cells were valid |

**Cause.** The profile recorded only texts that a correction had replaced by another text. It recorded no removal, no absent
attribute, no valid range, and of the missing values only two attributes. A stored choice also switched the range lint off.

**Fix.** Each correction records what its files stated: a packing attribute with the type, the missing values of the file's own
decoding, and the range, which in stored units includes the packing. Another statement is a question, for missing values and ranges
only if it changes a cell or the lint doubts it. A file that passes for its values is not recorded.

**Rejected.** One signature of the whole encoding would ask about every file of an archive that packs each day anew.

**Limit.** `ignore` holds for its range under every packing, and a fill value for every type.

**Test.** `test_source_profile.py -k stored_correction`
