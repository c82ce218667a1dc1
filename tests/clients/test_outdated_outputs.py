"""After `nearcut resume` succeeds, the output holds the result of the last query for it."""

import itertools
import json
import resource
import shutil
import signal
import subprocess
import sys

import pytest
import xarray as xr

from harness.cluster import NEARCUT_BINARY, wait_until
from harness.stream_proxy import start_stream_proxy
from harness.testing.marks import expect_bug


@pytest.mark.parametrize(
    ("max_file_bytes", "flags"),
    [(0, []), (8192, []), (1 << 30, ["--variables", "absent"]), (1 << 30, ["--lat", "north"])],
    ids=["request_not_saved", "output_not_created", "refused_query", "invalid_flag"],
)
def test_earlier_output_is_not_the_result_of_a_failed_query(
    cluster, tiled_dataset, tmp_path, max_file_bytes, flags
):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))

    output_path = tmp_path / "result.nc"
    arguments = ["query", "--dataset", tiled_dataset, "-o", output_path]
    cluster.run(*arguments, "--time", "2020-01-01")
    failed = subprocess.run(
        [NEARCUT_BINARY, *arguments, *flags],
        env=cluster.environment,
        preexec_fn=limit_file_size,
        capture_output=True,
        check=False,
    )
    assert failed.returncode == 1

    with pytest.raises(RuntimeError, match="run that query again"):
        cluster.run("resume", output_path)

    assert xr.load_dataset(output_path).sizes["time"] == 1
    cluster.run(*arguments)
    assert "is complete" in cluster.run("resume", output_path).stderr
    assert list(tmp_path.iterdir()) == [output_path]


def test_earlier_partial_output_is_resumed_only_on_request(cluster, tiled_dataset, tmp_path):
    output_path = tmp_path / "result.nc"
    with (
        start_stream_proxy(cluster, [("hold", 3)]) as (view, proxy),
        view.spawn("query", "--dataset", tiled_dataset, "-o", output_path) as process,
    ):
        proxy.fault_injected.wait()
        process.kill()
    assert cluster.run("query", "--dataset", "absent", "-o", output_path, check=False).returncode

    with pytest.raises(RuntimeError, match=r"delete .*result.nc.nearcut-outdated"):
        cluster.run("resume", output_path)

    (tmp_path / "result.nc.nearcut-outdated").unlink()
    cluster.run("resume", output_path)
    assert xr.load_dataset(output_path).sizes["time"] == 40


def run_killed_query(cluster, system_call, call_index, *arguments):
    """Kills the query before a thread's call number `call_index` of `system_call`."""
    injection = f"inject={system_call}:signal=KILL:when={call_index}"
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={system_call}", "-e", injection]
    command = [*tracer, NEARCUT_BINARY, "query", *arguments]
    # LeakSanitizer fails every process that is traced.
    environment = cluster.environment | {"LSAN_OPTIONS": "detect_leaks=0"}
    return subprocess.run(command, env=environment, check=False).returncode


@pytest.mark.parametrize("flags", [[], ["--compress"]])
def test_store_survives_a_kill_at_each_rename(cluster, tiled_dataset, tmp_path, flags):
    output_path = tmp_path / "result.zarr"
    arguments = ["--dataset", tiled_dataset, "-o", output_path, *flags]
    for call_index in itertools.count(2):
        cluster.run("query", *arguments, "--time", "2020-01-01")
        if run_killed_query(cluster, "/^rename", call_index, *arguments) == 0:
            break
        assert xr.open_zarr(output_path).sizes["time"] in (1, 40)
        cluster.run("resume", output_path)
        assert xr.open_zarr(output_path).sizes["time"] == 40
    assert call_index > 3


def test_commit_removes_the_store_of_an_interrupted_commit(cluster, tiled_dataset, tmp_path):
    output_path = tmp_path / "result.zarr"
    arguments = ["--dataset", tiled_dataset, "-o", output_path, "--compress"]
    cluster.run("query", *arguments, "--time", "2020-01-01")
    with (
        start_stream_proxy(cluster, [("hold", 3)]) as (view, proxy),
        view.spawn("query", *arguments) as process,
    ):
        proxy.fault_injected.wait()
        # The client clears its directory when it reads the first frame.
        wait_until(lambda: list(tmp_path.glob("*-partial/staged*")), "the client writes the result")
        for name in ("replaced", "exchanged"):
            shutil.copytree(output_path, tmp_path / "result.zarr.nearcut-partial" / name)
        # This ends the held response, so the query reconnects and commits.
        proxy.stopped.set()
        assert process.wait() == 0

    assert xr.open_zarr(output_path).sizes["time"] == 40


def test_refused_equal_query_does_not_outdate_the_output(cluster, tiled_dataset, tmp_path):
    arguments = ["query", "--dataset", tiled_dataset, "-o", tmp_path / "result.nc"]
    with (
        start_stream_proxy(cluster, [("hold", 3)]) as (view, proxy),
        view.spawn(*arguments) as process,
    ):
        proxy.fault_injected.wait()
        second = cluster.run(*arguments, check=False)
        process.kill()
    assert "another process is writing" in second.stderr

    cluster.run("resume", tmp_path / "result.nc")

    assert xr.load_dataset(tmp_path / "result.nc").sizes["time"] == 40


def test_received_result_survives_full_disk_during_conversion(cluster, tiled_dataset, tmp_path):
    def limit_file_size():
        # The spool of 65 KB fits, and the CSV file of 300 KB does not.
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (150_000, 150_000))

    output_path, statistics_path = tmp_path / "mean.csv", tmp_path / "statistics.json"
    options = ["--dataset", tiled_dataset, "--variables", "sst", "--time-mean", "-o", output_path]
    result = subprocess.run(
        [cluster.binary, "query", *options],
        env=cluster.environment,
        preexec_fn=limit_file_size,
        capture_output=True,
        text=True,
    )
    if "staged': File too large" not in result.stderr:
        raise RuntimeError(f"the conversion did not fail: {result.stderr}")

    cluster.run("resume", output_path, "--stats", statistics_path)

    statistics = json.loads(statistics_path.read_text())
    assert statistics["resumed_bytes"] == statistics["result_bytes"]


def test_python_store_survives_a_kill_at_each_rename(cluster, tiled_dataset, tmp_path):
    output_path = tmp_path / "result.zarr"
    cluster.run("query", "--dataset", tiled_dataset, "-o", output_path, "--time", "2020-01-01")
    program = f"""
import os, sys, nearcut
def exit_without_store(event, arguments):
    if event == "os.rename" and not os.path.exists("{output_path}"):
        os._exit(1)
sys.addaudithook(exit_without_store)
nearcut.connect().dataset("{tiled_dataset}").select().to_zarr("{output_path}")
"""

    subprocess.run([sys.executable, "-c", program], env=cluster.environment, check=False)

    assert list(tmp_path.iterdir()) == [output_path]
    assert xr.open_zarr(output_path).sizes["time"] == 40


@expect_bug(
    "C14: without RENAME_EXCHANGE, a commit is two renames",
    "assert output_path.exists()",
    strict=True,
)
def test_store_survives_a_kill_without_rename_exchange(cluster, tiled_dataset, tmp_path):
    output_path = tmp_path / "result.zarr"
    arguments = ["query", "--dataset", tiled_dataset, "-o", output_path, "--time", "2020-01-01"]
    cluster.run(*arguments)
    paths = ["-P", output_path, "-P", f"{output_path}.nearcut-partial/exchanged"]
    faults = ["-e", "inject=renameat2:error=EINVAL", "-e", "inject=rename:signal=KILL:when=2"]
    tracer = ["strace", "-f", "-o", "/dev/null", *paths, *faults]

    subprocess.run([*tracer, NEARCUT_BINARY, *arguments], env=cluster.environment, check=False)

    assert output_path.exists()
