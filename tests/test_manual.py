"""Runs the examples in the manual."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from PIL import Image

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY

PAGES = [REPOSITORY_DIRECTORY / "README.md", *sorted(REPOSITORY_DIRECTORY.glob("docs/*.md"))]


def find_code_blocks(text, language):
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def test_tutorial_produces_the_index(tmp_path):
    _, steps = (REPOSITORY_DIRECTORY / "docs/tutorial.md").read_text().split("\n## ", 1)
    script = "trap 'nearcut cluster down --dir cluster' ERR\n" + "".join(
        find_code_blocks(steps, "sh")
    )
    environment = os.environ | {
        "PATH": f"{NEARCUT_BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY_DIRECTORY / "python"),
    }

    subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=environment, check=True)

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
