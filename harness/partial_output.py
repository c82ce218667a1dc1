"""Inspects the unfinished output of `nearcut query`."""

import json
from pathlib import Path

from harness.cluster import wait_until


def get_partial_directory(output_path: Path) -> Path:
    return output_path.with_name(f"{output_path.name}.nearcut-partial")


def wait_until_checkpointed(output_path: Path) -> None:
    path = get_partial_directory(output_path) / "request-v1.json"
    wait_until(
        lambda: path.exists() and json.loads(path.read_text())["cursor"], "a cursor is saved"
    )
