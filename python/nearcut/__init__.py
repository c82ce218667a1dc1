"""Client of nearcut, which subsets and reduces gridded archives next to the disks."""

from nearcut.client import Client, Dataset, connect
from nearcut.errors import (
    AuthenticationError,
    CompilationError,
    ConfigurationError,
    DataLossError,
    FailedPreconditionError,
    FilterError,
    InvalidQueryError,
    NearcutError,
    NotFoundError,
    PermissionDeniedError,
    QueryCancelledError,
    ResourceExhaustedError,
    UnavailableError,
    UnreadableSegmentsError,
)
from nearcut.filter_function import FilterFunction, define_filter
from nearcut.frames import ResultBuffer
from nearcut.job import Job
from nearcut.query import Query
from nearcut.stream import Progress, ResultStream

__version__ = "0.3.0"

__all__ = [
    "AuthenticationError",
    "Client",
    "CompilationError",
    "ConfigurationError",
    "DataLossError",
    "Dataset",
    "FailedPreconditionError",
    "FilterError",
    "FilterFunction",
    "InvalidQueryError",
    "Job",
    "NearcutError",
    "NotFoundError",
    "PermissionDeniedError",
    "Progress",
    "Query",
    "QueryCancelledError",
    "ResourceExhaustedError",
    "ResultBuffer",
    "ResultStream",
    "UnavailableError",
    "UnreadableSegmentsError",
    "connect",
    "define_filter",
]
