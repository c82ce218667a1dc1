"""Installs the Python client, since xarray finds its engine only in an installed package."""

import subprocess
import sys
from pathlib import Path

from harness.cluster import REPOSITORY_DIRECTORY


def install_python_client(
    target_directory: Path, requirement: str | Path = REPOSITORY_DIRECTORY / "python"
) -> None:
    """Installs no dependencies, and needs no package index."""
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation"]
    command = [sys.executable, "-m", "pip", "install", *options]
    subprocess.run([*command, "--target", target_directory, requirement], check=True)
