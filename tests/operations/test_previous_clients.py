"""The clients of release 0.2.0 query a cluster of this release."""

import itertools
import json
import os
import subprocess
import sys

import pytest
import xarray as xr

from harness.cluster import REPOSITORY_DIRECTORY
from harness.partial_output import wait_until_checkpointed
from harness.stream_proxy import start_stream_proxy

RELEASE_COMMIT = "ddc321e"
RELEASE_BINARY = os.environ.get("NEARCUT_PREVIOUS_RELEASE_BINARY")
CLIENT_PROGRAM = """
import json, sys, nearcut
assert nearcut.__file__.startswith(sys.argv[1])
with nearcut.connect() as client:
    print(json.dumps(client.query(json.loads(sys.argv[2])).to_netcdf(sys.argv[3])))
"""


@pytest.fixture(scope="module")
def query(cluster):
    """Each month spans several segments, and the result several runs of segments."""
    cluster.run(
        "generate", "monthly", "--days", 400, "--resolution", 5, "--segment-shape", "8,20,40"
    )
    filters = [
        {"name": "mask", "keep": "quality_level >= 4"},
        {"name": "reduce_time", "resample": "month"},
    ]
    return {"dataset": "monthly", "variables": ["sst"], "filters": filters}


def assert_output_equals(path, cluster, query):
    output = xr.load_dataset(path, decode_times=False, decode_timedelta=False)
    # Clients of 0.2.0 state no coordinate system.
    xr.testing.assert_equal(output, cluster.query(query).drop_vars("crs"))


@pytest.mark.skipif(
    not RELEASE_BINARY,
    reason=f"NEARCUT_PREVIOUS_RELEASE_BINARY does not name a build of {RELEASE_COMMIT}",
)
def test_command_line_resumes_monthly_means(cluster, query, tmp_path, monkeypatch):
    query_path, output_path = tmp_path / "query.json", tmp_path / "output.nc"
    query_path.write_text(json.dumps(query))
    with start_stream_proxy(cluster, itertools.repeat(("hold", 5))) as (view, _):
        view.binary = RELEASE_BINARY
        with view.spawn("query", query_path, "-o", output_path) as process:
            try:
                wait_until_checkpointed(output_path)
            finally:
                process.kill()

    with monkeypatch.context() as patch:
        patch.setattr(cluster, "binary", RELEASE_BINARY)
        statistics = json.loads(cluster.run("resume", output_path, "--stats", "/dev/stdout").stdout)

    assert 0 < statistics["resumed_bytes"] < statistics["result_bytes"]
    assert_output_equals(output_path, cluster, query)


@pytest.mark.parametrize("mode", ["always", "never"])
def test_python_resumes_monthly_means(cluster, query, tmp_path, mode):
    archive = subprocess.check_output(
        ["git", "-C", REPOSITORY_DIRECTORY, "archive", RELEASE_COMMIT, "python/nearcut"]
    )
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive, check=True)
    directory, output_path = tmp_path / "python", tmp_path / "output.nc"

    with start_stream_proxy(cluster, [("close", 5)] * 2) as (view, proxy):
        subprocess.run(
            [sys.executable, "-c", CLIENT_PROGRAM, directory, json.dumps(query), output_path],
            env=view.environment
            | {"PYTHONPATH": str(directory), "NEARCUT_RESULT_COMPRESSION": mode},
            check=True,
        )

    assert len(proxy.requests) >= 3 and proxy.requests[-1]["cursor"]["result_bytes"] > 0
    assert_output_equals(output_path, cluster, query)
