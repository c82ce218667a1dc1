import functools
import uuid
from types import SimpleNamespace

import pytest

from harness.native_grids import GRID_FACTORIES
from harness.testing.native_grids import SMALL_SEGMENTS

DAYS = range(5)


@pytest.fixture(scope="session")
def load_grid(cluster, tmp_path_factory):
    """Returns a function that ingests five days on a generated grid. Tests must not change it."""

    @functools.cache
    def load(kind):
        grid = GRID_FACTORIES[kind]()
        path = grid.write_source(tmp_path_factory.mktemp(kind) / "source.nc", DAYS)
        name = f"{kind}_{uuid.uuid4().hex[:8]}"
        cluster.run("ingest", name, path, *SMALL_SEGMENTS)
        return SimpleNamespace(name=name, grid=grid, path=path, values=grid.make_values(DAYS))

    return load


@pytest.fixture(params=GRID_FACTORIES)
def native(request, load_grid):
    return load_grid(request.param)
