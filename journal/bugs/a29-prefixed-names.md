# A29: the remedy for directions was refused

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A mean of the derived `wind_dir_sin` was refused as a mean of `wind_dir`.

**Cause.** A later reference to `wind_dir_sin_mean` kept every variable whose name is a prefix of it.

**Fix.** `find_needed_variables` keeps a prefix only if a filter in between can append the next word, or if nothing else
explains the reference.

**Cost.** None.

**Test.** `tests/test_quantity_kinds.py::test_derived_names_may_start_with_name_of_direction`.
