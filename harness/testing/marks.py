"""Conditions under which tests are skipped."""

import pytest

from harness.cluster import NEARCUT_BINARY

requires_cluster_simulation = pytest.mark.skipif(
    NEARCUT_BINARY.parent.parent.name in ("asan", "tsan"),
    reason="the simulation and the sanitizers replace the same library functions",
)
