"""Slows a whole process, event loop included, by stopping and continuing it in quick succession."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

RUN_SECONDS = 0.002


@contextlib.contextmanager
def throttle_process(pid: int, slowdown: float) -> Iterator[None]:
    """Lets the process run for 1 / `slowdown` of the time."""
    command = [sys.executable, "-I", "-S", __file__, str(pid), str(slowdown)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        process.stdout.readline()
        yield


def run_until_input_ends(pid: int, slowdown: float) -> None:
    # On a saturated machine, a late wake-up would lengthen both phases.
    with contextlib.suppress(PermissionError):
        os.nice(-20)
    print("ready", flush=True)
    is_ended = False
    start_time = time.monotonic()
    total_run_seconds = 0.0
    while not is_ended:
        continue_time = time.monotonic()
        time.sleep(RUN_SECONDS)
        try:
            os.kill(pid, signal.SIGSTOP)
            total_run_seconds += time.monotonic() - continue_time
            stop_seconds = start_time + slowdown * total_run_seconds - time.monotonic()
            is_ended = bool(select.select([sys.stdin], [], [], max(stop_seconds, 0))[0])
        finally:
            os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    run_until_input_ends(int(sys.argv[1]), float(sys.argv[2]))
