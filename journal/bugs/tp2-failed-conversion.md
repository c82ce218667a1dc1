# TP2: a failed conversion discarded the received result

**Found by.** Independent tester (model), part `python`.

**Symptom.** After a full disk or a kill during the conversion to CSV, PNG or a compressed file, `resume` repeated the
scan.

**Cause.** No checkpoint covered the last buffers, and none started after an error.

**Fix.** A checkpoint precedes the conversion.

**Cost and limits.** These outputs sync their spool and the request once more.

**Test.** `test_outdated_outputs.py::test_received_result_survives_full_disk_during_conversion`
