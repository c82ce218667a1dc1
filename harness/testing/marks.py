"""Conditions under which tests are skipped or expected to fail."""

import traceback

import pytest

from harness.cluster import NEARCUT_BINARY

requires_cluster_simulation = pytest.mark.skipif(
    NEARCUT_BINARY.parent.parent.name in ("asan", "tsan"),
    reason="the simulation and the sanitizers replace the same library functions",
)


def expect_bug(reason, *symptoms, **options):
    """Marks the test of an open bug. A failure is expected only if its message, or a source line in
    its traceback, contains one of `symptoms`. `options` are those of pytest.mark.xfail."""

    def has_symptom(error):
        text = "".join(traceback.format_exception(error))
        return any(symptom in text for symptom in symptoms)

    raises = pytest.RaisesExc(Exception, check=has_symptom)
    return pytest.mark.xfail(reason=reason, raises=raises, **options)  # noqa: TID251
