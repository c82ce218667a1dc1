"""The exceptions that correspond to the server's error codes."""

import json
from typing import Any

JsonObject = dict[str, Any]


class NearcutError(Exception):
    """The base of all errors. `details` is the server's error object, if there is one."""

    def __init__(self, message: str, details: JsonObject | None = None) -> None:
        super().__init__(message)
        self.details = details or {}

    @property
    def retry_after_seconds(self) -> float | None:
        """The time after which a temporarily refused request may succeed."""
        return self.details.get("retry_after_seconds")


class ConfigurationError(NearcutError):
    """The client's configuration is missing or malformed, or rejects the server's certificate."""


class InvalidQueryError(NearcutError, ValueError):
    """The query or the cursor is malformed, or the box selects nothing."""


class CompilationError(InvalidQueryError):
    """A Python function cannot run as a filter. The message has the line of the cause."""


class NotFoundError(NearcutError, LookupError):
    """A dataset, a dataset version or a job does not exist."""


class AuthenticationError(NearcutError):
    """The token is wrong or revoked."""


class PermissionDeniedError(NearcutError):
    """The user lacks a role, or access to a dataset."""


class ResourceExhaustedError(NearcutError):
    """A limit refused the request. Without `retry_after_seconds`, it can never be accepted."""


class FailedPreconditionError(NearcutError):
    """The cursor belongs to another computation."""


class UnavailableError(NearcutError):
    """No gateway served the request in time."""


class DataLossError(NearcutError):
    """Received or stored bytes are corrupt."""


class UnreadableSegmentsError(NearcutError):
    """No replica of some dataset segments could be read."""

    @property
    def segment_ids(self) -> list[int]:
        ranges = self.details.get("unreadable_segments", [])
        return [segment_id for begin, end in ranges for segment_id in range(begin, end)]

    @property
    def is_segment_list_complete(self) -> bool:
        """False if segments other than `segment_ids` may be unreadable too."""
        return self.details.get("is_segment_list_complete", False)


class FilterError(NearcutError):
    """The code of a filter failed, exceeded a limit or is not deterministic."""


class QueryCancelledError(NearcutError):
    """The job was cancelled."""


ERROR_TYPES: dict[str, type[NearcutError]] = {
    "invalid_argument": InvalidQueryError,
    "not_found": NotFoundError,
    "unauthenticated": AuthenticationError,
    "permission_denied": PermissionDeniedError,
    "resource_exhausted": ResourceExhaustedError,
    "failed_precondition": FailedPreconditionError,
    "unavailable": UnavailableError,
    "data_loss": DataLossError,
    "unreadable_segments": UnreadableSegmentsError,
    "filter_failed": FilterError,
    "cancelled": QueryCancelledError,
}


def parse_server_error(body: bytes) -> NearcutError:
    """Converts the body of an HTTP error response, or the payload of an error frame."""
    try:
        details = json.loads(body)["error"]
        # A gateway that has missed an upgrade reports the catalog's format key as damaged.
        if details["code"] == "data_loss" and "'catalog/data/v1/format/" in details["message"]:
            return UnavailableError(f"the gateway runs an earlier release: {details['message']}")
        return ERROR_TYPES.get(details["code"], NearcutError)(details["message"], details)
    except (ValueError, LookupError, TypeError):
        return UnavailableError(f"the response is not from a nearcut gateway: {body[:200]!r}")
