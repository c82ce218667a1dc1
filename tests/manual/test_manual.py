"""Checks that the manual is complete and consistent with the command line."""

import ast
import functools
import re
import subprocess

import pytest

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY
from harness.testing.manual import (
    BLOCKS,
    DIAGRAMS,
    EXCLUDED_COMMANDS,
    MANUAL_DIRECTORY,
    PAGES,
    Block,
    Examples,
    parse_blocks,
)

parametrize_by_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def test_every_example_block_has_a_test():
    """The fixture `examples` fails a test that leaves one of its blocks unused."""
    tested_blocks = {
        block
        for path in REPOSITORY_DIRECTORY.glob("tests/**/test_*.py")
        for arguments in re.findall(r"^@pytest.mark.examples\(([^)]*)\)", path.read_text(), re.M)
        for block in Examples(*ast.literal_eval(f"[{arguments}]")).remaining_blocks
    }
    untested_blocks = {block for block in BLOCKS if not block.is_query()} - tested_blocks

    assert sorted((block.page, block.heading) for block in untested_blocks) == sorted(DIAGRAMS)


def test_every_excluded_command_is_in_the_manual():
    text = "".join(page.read_text() for page in PAGES)
    assert [command for command in EXCLUDED_COMMANDS if f"\n{command}" not in text] == []


def test_parser_finds_indented_and_unlabelled_blocks(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A\n```\n# comment\n./run test\n```\n## B\n1. Run:\n   ```sh\n   ls\n   ```\n"
    )

    assert list(parse_blocks(page)) == [
        Block("page", "A", "", "# comment\n"),
        Block("page", "B", "sh", "ls\n"),
    ]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@parametrize_by_page
def test_links_name_existing_files_and_headings(page):
    for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / (name or page.name)
        assert target.exists()
        assert not anchor or anchor in list_anchors(target), name


def test_index_lists_every_page():
    index = (MANUAL_DIRECTORY / "README.md").read_text()
    paths = [page.relative_to(MANUAL_DIRECTORY) for page in PAGES if page.name != "README.md"]
    assert [path for path in paths if f"({path}" not in index] == []


def test_page_names_are_unique():
    """The marker `examples` names a page without its directory."""
    names = [page.name for page in PAGES if page.name != "README.md"]
    assert sorted(names) == sorted(set(names))


@functools.cache
def read_help(*words):
    return subprocess.check_output([NEARCUT_BINARY, *words, "--help"], text=True)


def list_subcommands(*words):
    section = read_help(*words).partition("Subcommands:\n")[2].partition("\n\n")[0]
    return re.findall(r"^  (\S+)", section, re.MULTILINE)


@parametrize_by_page
def test_inline_commands_name_existing_subcommands_and_options(page):
    for command in re.findall(r"`nearcut\s([^`]+)`", page.read_text()):
        words = []
        for word in command.split():
            if word.startswith("--"):
                assert word in re.findall(r"--[\w-]+", read_help(*words)), command
            elif subcommands := list_subcommands(*words):
                assert word in subcommands, command
                words.append(word)


def list_commands_without_example(*words):
    if names := list_subcommands(*words):
        return [item for name in names for item in list_commands_without_example(*words, name)]
    command = " ".join(["nearcut", *words])
    return [] if words and command in read_help(*words).partition("Examples:")[2] else [command]


def test_help_of_every_command_has_an_example():
    assert list_commands_without_example() == []
