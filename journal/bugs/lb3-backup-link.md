# LB3: `catalog backup` replaced a symbolic link

**Found by.** Independent tester (model), part `backup`, from reading.

**Symptom.** The link's target, such as a file on another disk, was not written.

**Cause.** The atomic rename replaced the link.

**Fix.** Links are resolved, and anything but a regular file is refused.

**Cost and limits.** None.

**Test.** `faults/test_backup_selection.py -k symbolic_link`
