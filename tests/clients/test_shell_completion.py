"""The script of `nearcut completion`."""

import subprocess

import pytest

from harness.cluster import NEARCUT_BINARY


@pytest.mark.parametrize(
    ("words", "expected"),
    [("clu", "cluster"), ("cluster d", "down"), ("cluster up --mem", "--memory")],
)
def test_bash_completes_commands_and_options(words, expected):
    script = f"""source <("$0" completion bash); COMP_WORDS=(nearcut {words})
        COMP_CWORD={len(words.split())}; _nearcut_complete; echo "${{COMPREPLY[0]}}" """

    assert (
        subprocess.check_output(["bash", "-c", script, NEARCUT_BINARY], text=True)
        == f"{expected}\n"
    )
