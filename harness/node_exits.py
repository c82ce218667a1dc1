"""Explains from its log why a node has exited."""

import re
import subprocess
from pathlib import Path

MESSAGE_COUNT = 4
FRAME_COUNT = 10
MAX_LINE_LENGTH = 200
# A line of backtrace_symbols_fd(): the file, and an offset in it or in an exported function.
FRAME_PATTERN = re.compile(r"(\S+)\((\w*)\+?(\w*)\) ?\[0x\w+\]")


def resolve_frame(path: str, offset: str) -> str:
    command = ["addr2line", "--demangle", "--functions", "--exe", path, offset]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return f"at {offset} " + output.partition("\n")[0]


def describe_exit(node_id: str, log_path: Path) -> str:
    """Returns the last messages of the log, and the program's frames of a final stack trace."""
    lines = log_path.read_text(errors="replace").splitlines() if log_path.exists() else []
    frames: list[tuple[str, str]] = []
    while lines and (match := FRAME_PATTERN.fullmatch(lines[-1])):
        lines.pop()
        if ".so" not in Path(match[1]).name:
            frames.insert(0, (match[1], match[3]))
    # The first frame is the signal handler.
    lines = lines[-MESSAGE_COUNT:] + [resolve_frame(*frame) for frame in frames[1:][:FRAME_COUNT]]
    heading = f"node '{node_id}' exited without kill_node(); its log ends with:"
    return "\n  ".join([heading, *(line[:MAX_LINE_LENGTH] for line in lines)])
