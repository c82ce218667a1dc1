"""Progress bars for terminals and notebooks."""

import contextlib
import sys
import warnings
from collections.abc import Iterator

from nearcut.display import format_byte_size
from nearcut.stream import Progress, ProgressCallback

# None shows a bar only in a terminal or a notebook, and only for a query that takes some time.
ProgressOption = bool | ProgressCallback | None
AUTOMATIC_DELAY_SECONDS = 0.5
MAX_REASON_LENGTH = 100
BAR_FORMAT = "{percentage:3.0f}%|{bar}| {desc} [{elapsed}<{remaining}]"


def is_interactive() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


def describe_progress(progress: Progress) -> str:
    if progress.waiting_reason:
        return f"waiting: {progress.waiting_reason[:MAX_REASON_LENGTH]}"
    if progress.queue_position > 0:
        return f"queued at position {progress.queue_position}"
    return (
        f"{format_byte_size(progress.received_bytes)} of {format_byte_size(progress.result_bytes)}"
    )


@contextlib.contextmanager
def open_progress_callback(option: ProgressOption) -> Iterator[ProgressCallback | None]:
    if callable(option):
        yield option
    elif option or (option is None and is_interactive()):
        with open_progress_bar(0 if option else AUTOMATIC_DELAY_SECONDS) as callback:
            yield callback
    else:
        yield None


@contextlib.contextmanager
def open_progress_bar(delay_seconds: float) -> Iterator[ProgressCallback]:
    # In a notebook without ipywidgets, tqdm warns and then draws a text bar.
    with warnings.catch_warnings(action="ignore"):
        from tqdm.auto import tqdm

    with tqdm(
        total=1.0, bar_format=BAR_FORMAT, delay=delay_seconds, miniters=0, smoothing=0
    ) as bar:

        def show_progress(progress: Progress) -> None:
            bar.set_description_str(describe_progress(progress), refresh=False)
            bar.n = max(bar.n, min(progress.completed_fraction, 1.0))
            bar.update(0)

        yield show_progress
