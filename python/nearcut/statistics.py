"""The statistics of a job over all its connections (docs/reference/jobs.md)."""

import collections
from typing import Any

from nearcut.errors import JsonObject

# These follow from the plan. All other numbers are summed.
PLAN_KEYS = frozenset(
    (
        "segment_count",
        "result_segment_count",
        "selected_bytes",
        "chunk_bytes",
        "estimated_input_bytes",
    )
)
MAX_REASON_COUNT = 16


def add_statistics(total: Any, part: Any, key: str = "") -> Any:
    """Returns the sum. Lists are summed by position, or by the member "node" of their elements."""
    if total is None or part is None:
        return part if total is None else total
    if isinstance(total, dict):
        return {
            name: add_statistics(total.get(name), part.get(name), name) for name in total | part
        }
    if isinstance(total, list):
        return list(add_statistics(index_elements(total), index_elements(part)).values())
    if key == "placement":
        return total if total == part else "both"
    return total if key in PLAN_KEYS or isinstance(total, str | bool) else total + part


def index_elements(elements: list[Any]) -> dict[Any, Any]:
    return {
        element.get("node", index) if isinstance(element, dict) else index: element
        for index, element in enumerate(elements)
    }


class ConnectionLog:
    def __init__(self) -> None:
        self.transferred_bytes = 0
        self._statistics: JsonObject = {}
        self._counts_by_cause: collections.Counter[str] = collections.Counter()
        self._latest_reasons: collections.deque[str] = collections.deque(maxlen=MAX_REASON_COUNT)

    def add_response(self, statistics: JsonObject | None) -> None:
        self._statistics = add_statistics(self._statistics, statistics)

    def add_reconnection(self, cause: str, message: object) -> None:
        self._counts_by_cause[cause] += 1
        self._latest_reasons.append(f"{cause}: {message}")

    def get_statistics(self) -> JsonObject:
        return self._statistics | {
            "transferred_bytes": self.transferred_bytes,
            "reconnect_count": self._counts_by_cause.total(),
            "reconnect_counts_by_cause": dict(self._counts_by_cause),
            "reconnect_reasons": list(self._latest_reasons),
        }
