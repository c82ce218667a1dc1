"""Compiles and registers filters as docs/reference/writing-filters.md describes."""

import subprocess
from pathlib import Path

from harness.cluster import REPOSITORY_DIRECTORY, Cluster, JsonObject

EXAMPLE_SOURCES = {
    name: REPOSITORY_DIRECTORY / f"examples/filters/{name}.cc"
    for name in ("fronts", "peak_day", "warm_spell")
}
COMPILER_OPTIONS = ("-O3", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math")


def compile_filter(source: Path, library: Path, *options: str) -> Path:
    compiler = ["cc"] if source.suffix == ".c" else ["c++", "-std=c++20"]
    options += ("-shared", "-fPIC", f"-I{REPOSITORY_DIRECTORY / 'include'}")
    subprocess.run([*compiler, *COMPILER_OPTIONS, *options, source, "-o", library], check=True)
    return library


def register_filter(cluster: Cluster, source: Path) -> JsonObject:
    library = compile_filter(source, cluster.directory / f"{source.stem}.so")
    return cluster.run_json("filter", "register", library)
