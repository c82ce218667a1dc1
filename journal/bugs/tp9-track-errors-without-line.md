# TP9: some errors in position files named no line

**Found by.** Independent tester (model), part `python`, as a lead.

**Symptom.** A latitude of 120, a longitude of -999 and the date 2020-04-31 were refused without their line.

**Cause.** Only the gateway checked ranges, and it does not see the file.

**Fix.** The client checks each row with the gateway's `check_position`, and refuses a date that no calendar has.

**Cost and limits.** A date that only the dataset's calendar lacks, such as 30 February, is still refused by the gateway.
That error quotes the date as written instead of its line.

**Test.** `test_track_times.py::test_value_out_of_range_names_its_line`, whose case for 30 February is expected to fail.
