"""Registers variants of tests/filters/configurable.c."""

from harness.cluster import REPOSITORY_DIRECTORY
from harness.registered_filters import compile_filter


def build_library(directory, name, **macros):
    options = [f"-D{key}={value}" for key, value in (macros | {"NAME": f'"{name}"'}).items()]
    source = REPOSITORY_DIRECTORY / "tests/filters/configurable.c"
    return compile_filter(source, directory / f"{name}.so", *options)


def register_variant(cluster, name, **macros):
    return cluster.run_json("filter", "register", build_library(cluster.directory, name, **macros))


def make_query(name, dataset="sst", **parameters):
    return {"dataset": dataset, "variables": ["sst"], "filters": [{"name": name, **parameters}]}
