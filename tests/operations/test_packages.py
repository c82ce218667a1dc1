"""Runs the main job from each package, outside the checkout."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, start_cluster
from harness.python_package import install_python_client
from harness.reference import assert_matches_reference, compute_reference
from harness.registered_filters import EXAMPLE_SOURCES, register_filter
from harness.source_files import write_random_series

MAIN_JOB = json.loads((REPOSITORY_DIRECTORY / "examples/main_job.json").read_text())
PYTHON_PROGRAM = """
import json, sys, nearcut
assert nearcut.__file__.startswith(sys.argv[2]), nearcut.__file__
nearcut.connect().query(json.loads(sys.argv[1])).to_netcdf("output.nc")
"""


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dist")
    subprocess.run(
        [REPOSITORY_DIRECTORY / "packaging/build_packages.sh", NEARCUT_BINARY, directory],
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        check=True,
    )
    return directory


@pytest.fixture(scope="module")
def source_paths(tmp_path_factory):
    lat, lon = np.arange(-29.0, 30, 2), np.arange(1.0, 360, 2)
    return write_random_series(tmp_path_factory.mktemp("sources"), 1, lat, lon)


def assert_binary_runs_main_job(binary, source_paths):
    with start_cluster(2, 1, binary=binary) as cluster:
        cluster.run("ingest", "sst", *source_paths)
        assert_matches_reference(cluster.query(MAIN_JOB), compute_reference(source_paths, MAIN_JOB))
        conversion = {**MAIN_JOB, "filters": [{"name": "convert_units", "units": "degC"}]}
        assert cluster.query(conversion)["sst"].max() < 100
        assert register_filter(cluster, EXAMPLE_SOURCES["fronts"])["version"] == 1
        return Path(f"/proc/{cluster.get_nodes('storage')[0]['pid']}/maps").read_text()


def test_debian_package_runs_the_main_job(package_directory, source_paths, tmp_path):
    (package,) = package_directory.glob("*.deb")
    subprocess.run(["apt-get", "install", "--simulate", package], check=True)
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path], check=True)

    assert_binary_runs_main_job(tmp_path / "usr/bin/nearcut", source_paths)
    assert "Upgrade" in (tmp_path / "usr/share/doc/nearcut/CHANGELOG.md").read_text()


def test_archive_runs_the_main_job_with_its_own_libraries(
    package_directory, source_paths, tmp_path
):
    subprocess.run(["tar", "-xf", *package_directory.glob("*.tar.gz")], cwd=tmp_path, check=True)

    mappings = assert_binary_runs_main_job(*tmp_path.glob("*/bin/nearcut"), source_paths)

    host_libraries = {
        Path(path).name.split(".")[0]
        for path in mappings.split()
        if path.startswith("/usr") and ".so" in path
    }
    assert {name for name in host_libraries if name.startswith("lib")} <= {
        "libc",
        "libm",
        "libresolv",
    }


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_installed_python_client_runs_the_main_job(
    cluster, dataset_name, package_directory, source_paths, tmp_path, origin
):
    if origin == "git" and not (REPOSITORY_DIRECTORY / ".git").exists():
        pytest.skip("the source tree is not a git checkout")
    (wheel,) = package_directory.glob("*.whl")
    requirement = (
        wheel if origin == "wheel" else f"git+file://{REPOSITORY_DIRECTORY}#subdirectory=python"
    )
    install_python_client(tmp_path, requirement)
    cluster.run("ingest", dataset_name, *source_paths)
    query = json.dumps(MAIN_JOB | {"dataset": dataset_name})

    subprocess.run(
        [sys.executable, "-c", PYTHON_PROGRAM, query, tmp_path],
        cwd=tmp_path,
        env=cluster.environment | {"PYTHONPATH": str(tmp_path)},
        check=True,
    )

    result = xr.load_dataset(tmp_path / "output.nc")
    assert_matches_reference(result, compute_reference(source_paths, MAIN_JOB))
