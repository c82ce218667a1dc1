"""Streams the (time, lat, lon) result of the query in the first argument, and keeps no values.

Prints three lines: the job's id, a notice when the fraction in the second argument has arrived,
and the statistics.
"""

import json
import os
import re
import sys
import time
from pathlib import Path

import google_crc32c
import numpy as np
import psutil

import nearcut


def compute_row_checksums(values: np.ndarray) -> np.ndarray:
    """These add up over the parts of a row, so a lost or repeated buffer changes them."""
    return values.view(np.uint32).sum(axis=-1, dtype=np.uint32)


def read_memory_kibibytes(process_id: int) -> dict[str, int]:
    text = Path(f"/proc/{process_id}/status").read_text()
    return {name: int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", text)}


def measure_worker_kibibytes() -> int:
    """Returns the peak memory of the child processes, less the pages that this one maps too."""
    child_ids = [child.pid for child in psutil.Process().children()]
    return sum(
        memory["VmHWM"] - memory["RssFile"] - memory["RssShmem"]
        for memory in map(read_memory_kibibytes, child_ids)
    )


def main() -> None:
    start_time = time.perf_counter()
    stream = nearcut.connect().query(json.loads(sys.argv[1])).stream()
    description = stream.read_description()
    print(stream.job_id, flush=True)
    checksums = np.zeros(description.shape[:-1], np.uint32)
    bytes_until_notice = float(sys.argv[2]) * description.result_bytes
    for buffer in stream:
        checksums[buffer.index[:-1]] += compute_row_checksums(buffer.data)
        if 0 < bytes_until_notice <= buffer.data.nbytes:
            worker_kibibytes = measure_worker_kibibytes()
            print("notice", flush=True)
        bytes_until_notice -= buffer.data.nbytes
    peak_kibibytes = read_memory_kibibytes(os.getpid())["VmHWM"] + worker_kibibytes
    measurements = {
        "elapsed_seconds": time.perf_counter() - start_time,
        "main_process_cpu_seconds": time.process_time(),
        "digest": google_crc32c.value(checksums.tobytes()),
        "peak_mebibytes": peak_kibibytes / 1024,
    }
    print(json.dumps((stream.statistics or {}) | measurements))


if __name__ == "__main__":
    main()
