"""Controls the hooks of sync_hooks.cc."""

import copy
import os
import signal

import psutil

from harness.cluster import NEARCUT_BINARY

MUTANT_BINARY = NEARCUT_BINARY.with_name("nearcut_mutant")


class HookedNode:
    """The first storage node of `cluster`, with hooks on fsync() and syncfs()."""

    def __init__(self, cluster):
        self._directory = cluster.directory / "sync-hooks"
        self._directory.mkdir()
        (self._directory / "log").touch()
        self._cluster = copy.copy(cluster)
        self._cluster.binary = MUTANT_BINARY
        self._cluster.environment = cluster.environment | {
            "NEARCUT_SYNC_HOOK_DIRECTORY": str(self._directory)
        }

    def get_node(self):
        return self._cluster.get_nodes("storage")[0]

    def start_process(self):
        """Requires that this node, and no other, is down."""
        self._cluster.start()

    def restart_process(self):
        self._cluster.kill_node(self.get_node())
        self.start_process()

    def get_sync_count(self):
        return (self._directory / "log").stat().st_size

    def stop_before_sync(self, sync_index):
        """`sync_index` 0 is the next sync."""
        (self._directory / f"stop-{self.get_sync_count() + sync_index + 1}").touch()

    def is_stopped(self):
        return psutil.Process(self.get_node()["pid"]).status() == psutil.STATUS_STOPPED

    def continue_process(self):
        """Also cancels stop_before_sync()."""
        for path in self._directory.glob("stop-*"):
            path.unlink()
        os.kill(self.get_node()["pid"], signal.SIGCONT)
