"""Runs the examples in the manual."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from PIL import Image

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, start_cluster
from harness.gateway import list_gateway_clients
from harness.source_files import write_source_file

PAGES = [REPOSITORY_DIRECTORY / "README.md", *sorted(REPOSITORY_DIRECTORY.glob("docs/*.md"))]


def find_code_blocks(text, language):
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def run_script(language, script, directory, environment):
    # xarray finds the engine only in an installed package.
    options = ["--quiet", "--no-deps", "--no-build-isolation", "--target", directory / "packages"]
    source = REPOSITORY_DIRECTORY / "python"
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    environment = environment | {
        "PATH": f"{NEARCUT_BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(directory / "packages"),
    }
    command = {"sh": ["bash", "-euc"], "python": ["python", "-c"]}[language]
    subprocess.run([*command, script], cwd=directory, env=environment, check=True)


def test_tutorial_produces_the_index(tmp_path):
    _, steps = (REPOSITORY_DIRECTORY / "docs/tutorial.md").read_text().split("\n## ", 1)
    script = "trap 'nearcut cluster down --dir cluster' ERR\n" + "".join(
        find_code_blocks(steps, "sh")
    )

    run_script("sh", script, tmp_path, os.environ)

    index = pd.read_csv(tmp_path / "nino34.csv").iloc[:, -1]
    assert (index.size, index.count()) == (72, 68)
    assert 0 < index.abs().max() < 5
    for name in ("mean.png", "nino34.png"):
        Image.open(tmp_path / name).verify()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_name_existing_files(page):
    targets = re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())
    assert [target for target in targets if not (page.parent / target).exists()] == []


def test_readme_lists_every_page():
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"(docs/{page.name}" not in readme] == []


def list_example_queries():
    """Completes each JSON example that is a query, a list of filters or one filter."""
    for page in PAGES:
        for index, block in enumerate(find_code_blocks(page.read_text(), "json")):
            if re.match(r'\{?\s*"(dataset|filters|name)"', block):
                document = json.loads(block if block.startswith("{") else f"{{{block}}}")
                query = {"filters": [document]} if "name" in document else document
                yield pytest.param({"dataset": "sst"} | query, id=f"{page.stem}-{index}")


@pytest.fixture(scope="module")
def example_cluster(tmp_path_factory):
    """Holds the datasets that the examples name, daily from 1991 to 2024."""
    lat, lon, days = [-4, 0, 4, 8, 12], np.arange(160, 241, 10), np.arange(34 * 365 + 9)
    shape = (days.size, len(lat), lon.size)
    noise = np.random.default_rng(1).normal(size=shape).astype("f4")
    flag_attributes = {"flag_masks": np.array([1, 2], "i2"), "flag_meanings": "land ice"}
    datasets = {
        "sst": {
            "sst": (300 + noise, {"units": "K"}),
            "quality_level": (np.full(shape, 5, "i1"), {}),
            "l2p_flags": (np.zeros(shape, "i2"), flag_attributes),
        },
        "sea_level": {"sla": (noise, {"units": "m"})},
        "currents": {"u": (noise, {}), "v": (noise, {})},
    }
    with start_cluster(2, 1) as cluster:
        for name, variables in datasets.items():
            path = tmp_path_factory.mktemp(name) / "source.nc"
            write_source_file(path, variables, lat, lon, days, "days since 1991-01-01")
            cluster.run("ingest", name, path)
        yield cluster


@pytest.mark.parametrize("query", list(list_example_queries()))
def test_example_query_returns_values(example_cluster, query):
    result = example_cluster.query(query)
    outputs = [values for name, values in result.items() if not re.search("bnds|bounds", name)]
    assert outputs and all(values.count() > 0 for values in outputs)


@pytest.mark.parametrize(
    ("page_name", "language"),
    [
        ("python", "python"),
        ("http-api", "python"),
        ("http-api", "sh"),
        ("jobs", "sh"),
        ("security", "sh"),
        ("writing-filters", "sh"),
    ],
)
def test_example_scripts_succeed(example_cluster, tmp_path, page_name, language):
    text = (REPOSITORY_DIRECTORY / f"docs/{page_name}.md").read_text()
    gateway = list_gateway_clients(example_cluster)[0]
    (tmp_path / "query.json").write_text('{"dataset": "sst", "box": {"time": ["2020", "2020"]}}')
    example_cluster.run("query", tmp_path / "query.json", "-o", tmp_path / "sst.nc")
    (tmp_path / "include").symlink_to(REPOSITORY_DIRECTORY / "include")
    (tmp_path / "excess.cc").write_text("".join(find_code_blocks(text, "cpp")[:1]))
    script = "".join(find_code_blocks(text, language))
    script = re.sub(r"https://(\S+)@gateway:7401", gateway.url.replace("://", r"://\1@"), script)
    variables = {"ENDPOINT": gateway.url, "TOKEN": gateway.token}

    assert script
    run_script(language, script, tmp_path, example_cluster.environment | variables)


def list_commands_without_example(*words):
    text = subprocess.check_output([NEARCUT_BINARY, *words, "--help"], text=True)
    section = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
    if names := re.findall(r"^  (\S+)", section, re.MULTILINE):
        return [item for name in names for item in list_commands_without_example(*words, name)]
    command = " ".join(["nearcut", *words])
    return [] if words and command in text.partition("Examples:")[2] else [command]


def test_help_of_every_command_has_an_example():
    assert list_commands_without_example() == []
