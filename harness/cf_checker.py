"""Checks NetCDF files with the IOOS compliance checker."""

from pathlib import Path

from compliance_checker.base import BaseCheck
from compliance_checker.suite import CheckSuite

CHECKER_NAME = "cf:1.9"
# CF section 7.1 gives a bounds variable one dimension more than its coordinate, so the bounds of a
# scalar coordinate have one. The checker warns about those nevertheless.
SCALAR_BOUNDS_WARNING = "should have at least two dimensions"


def list_cf_findings(path: Path) -> list[str]:
    """Returns the checker's errors and warnings."""
    suite = CheckSuite()
    suite.load_all_available_checkers()
    with suite.load_dataset(str(path)) as dataset:
        results, exceptions = suite.run_all(dataset, [CHECKER_NAME])[CHECKER_NAME]
    return [f"{name} raised {error!r}" for name, (error, _) in exceptions.items()] + [
        message
        for result in results
        if result.value[0] < result.value[1]
        for message in result.msgs
        if result.weight >= BaseCheck.MEDIUM and SCALAR_BOUNDS_WARNING not in message
    ]
