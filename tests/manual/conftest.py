import os

import pytest

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, Cluster
from harness.testing.manual import Shell


@pytest.fixture
def checkout_shell(tmp_path):
    """A shell without `nearcut` on its PATH. `tmp_path` is its checkout and its home directory.

    The checkout's build is the one under test, so `cmake` does nothing.
    """
    for name in ("run", "packages.txt", "examples", "python"):
        (tmp_path / name).symlink_to(REPOSITORY_DIRECTORY / name)
    (tmp_path / "build/release").mkdir(parents=True)
    (tmp_path / "build/release/bin").symlink_to(NEARCUT_BINARY.parent)
    (tmp_path / "stubs").mkdir()
    (tmp_path / "stubs/cmake").symlink_to("/bin/true")
    shell = Shell(tmp_path, os.environ | {"TMPDIR": str(tmp_path)})
    shell.environment.pop("NEARCUT_CONFIG", None)
    shell.prepend_to_path(tmp_path / "stubs")
    yield shell
    for config_path in tmp_path.rglob("cluster.json"):
        Cluster(config_path.parent, [], {}).stop()
