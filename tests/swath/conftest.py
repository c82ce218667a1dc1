import uuid
from types import SimpleNamespace

import pytest

from harness.swaths import read_pixels
from harness.testing.swaths import SMALL_SEGMENTS, write_granules


@pytest.fixture(scope="session")
def orbits(cluster, tmp_path_factory):
    """A swath of two and a half orbits around a midnight. Tests must not change it."""
    paths = write_granules(tmp_path_factory.mktemp("orbits"), range(10))
    name = f"orbits_{uuid.uuid4().hex[:8]}"
    cluster.run("ingest", name, *paths, *SMALL_SEGMENTS)
    return SimpleNamespace(
        name=name, paths=paths, pixels=read_pixels(paths, ["sst", "quality_level"])
    )
