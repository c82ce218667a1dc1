These patches are unfinished, largely untested fixes of open bugs. None is applied.
