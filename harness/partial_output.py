"""Inspects the unfinished output of `nearcut query`."""

import json
from pathlib import Path

from harness.cluster import JsonObject, wait_until


def get_partial_directory(output_path: Path) -> Path:
    return output_path.with_name(f"{output_path.name}.nearcut-partial")


def read_saved_cursor(output_path: Path) -> JsonObject:
    """Returns an empty object until the query has been accepted."""
    path = get_partial_directory(output_path) / "request-v1.json"
    return (path.exists() and json.loads(path.read_text())["cursor"]) or {}


def wait_until_checkpointed(output_path: Path) -> None:
    wait_until(lambda: read_saved_cursor(output_path).get("result_bytes"), "a buffer is saved")
