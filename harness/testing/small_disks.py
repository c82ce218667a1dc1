"""File systems that a test can fill."""

import contextlib
import subprocess

import pytest

from harness.testing.small_clusters import MEBIBYTE


@contextlib.contextmanager
def mount_small_disks(directory, count, sizes_mib=(16,)):
    """Gives the first `count` storage nodes of a cluster in `directory` `sizes_mib` in turn."""
    with contextlib.ExitStack() as cleanup:
        for index in range(count):
            (disk := directory / "data" / f"storage-{index}").mkdir(parents=True)
            options = f"size={sizes_mib[index % len(sizes_mib)] * MEBIBYTE},mode=700"
            if subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk]).returncode:
                pytest.skip("mounting a small file system needs privileges")
            cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=False)
        yield directory
