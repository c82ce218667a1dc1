"""Extracts the example blocks of the manual, and runs them as a user would."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import textwrap
from dataclasses import dataclass

from PIL import Image

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY

MANUAL_DIRECTORY = REPOSITORY_DIRECTORY / "docs"
PAGES = [REPOSITORY_DIRECTORY / "README.md", *sorted(MANUAL_DIRECTORY.rglob("*.md"))]

# Maps the prefix of each example line that no test runs to the reason.
EXCLUDED_COMMANDS = {
    "./run test": "starts these tests",
    "./run bench": "is a benchmark, which needs minutes of an idle machine",
    "ninja -C build/release filter_kernels_benchmark": "builds and runs a benchmark",
    "ninja -C build/release storage_benchmark": "builds and runs a benchmark",
    "sudo apt-get install": "changes the machine",
}
# The page and heading of each block that is not code.
DIAGRAMS = {("architecture", "Architecture"), ("storage-format", "Directories")}

HEADING_OR_BLOCK = re.compile(
    r"^#+ (?P<heading>[^\n]*)|^ *```(?P<language>[^\n]*)\n(?P<text>.*?)^ *```",
    re.DOTALL | re.MULTILINE,
)


@dataclass(frozen=True)
class Block:
    page: str
    heading: str
    language: str
    text: str

    def is_query(self):
        """Returns whether the block is a query, a list of filters or one filter."""
        return self.language == "json" and bool(
            re.match(r'\{?\s*"(dataset|filters|name)"', self.text)
        )


def parse_blocks(page):
    """Yields the fenced blocks of the Markdown file `page`, without EXCLUDED_COMMANDS."""
    heading = ""
    for match in HEADING_OR_BLOCK.finditer(page.read_text()):
        heading = match["heading"] or heading
        lines = textwrap.dedent(match["text"] or "").splitlines(keepends=True)
        if text := "".join(line for line in lines if not line.startswith((*EXCLUDED_COMMANDS,))):
            yield Block(page.stem, heading, match["language"], text)


BLOCKS = [block for page in PAGES for block in parse_blocks(page)]


class Examples:
    """The blocks of `page` below `headings`, or of the whole page, except for the queries."""

    def __init__(self, page, *headings):
        self.remaining_blocks = [
            block
            for block in BLOCKS
            if block.page == page
            and (not headings or block.heading in headings)
            and not block.is_query()
        ]

    def pop_block(self, language):
        """Removes the first block in `language`, and returns its text."""
        languages = [block.language for block in self.remaining_blocks]
        return self.remaining_blocks.pop(languages.index(language)).text

    def pop_script(self, language):
        """Removes all blocks in `language`, of which there must be one, and joins them."""
        script = self.pop_block(language)
        while any(block.language == language for block in self.remaining_blocks):
            script += self.pop_block(language)
        return script


class Shell:
    """Runs scripts in `home_directory`. Each returns its standard output, and must succeed."""

    def __init__(self, home_directory, environment, command_prefix=()):
        self.home_directory = home_directory
        self.environment = {**environment, "HOME": str(home_directory)}
        self._command_prefix = command_prefix

    def prepend_to_path(self, directory):
        self.environment["PATH"] = f"{directory}:{self.environment['PATH']}"

    def run_bash(self, script):
        return self._run_command("bash", "-euxo", "pipefail", "-c", script)

    def run_python(self, script):
        return self._run_command(sys.executable, "-c", script)

    def _run_command(self, *command):
        with subprocess.Popen(
            [*self._command_prefix, *command],
            cwd=self.home_directory,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        ) as process:
            try:
                output = process.communicate()[0]
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        assert process.returncode == 0, f"exit status {process.returncode}:\n{command[-1]}{output}"
        return output


def open_client_shell(home_directory, cluster):
    """Returns the shell of a user who has `nearcut` and the configuration of `cluster`."""
    shell = Shell(home_directory, cluster.environment, cluster.command_prefix)
    shell.prepend_to_path(NEARCUT_BINARY.parent)
    return shell


def assert_is_plot(path):
    with Image.open(path) as image:
        assert len(image.convert("L").getcolors()) > 10
