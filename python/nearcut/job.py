"""Jobs, and the results of those that run without a client."""

import time
import uuid
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from nearcut.config import PathLike
from nearcut.connection import Connection
from nearcut.display import render_section
from nearcut.errors import ERROR_TYPES, JsonObject, NearcutError, NotFoundError, UnavailableError
from nearcut.progress import ProgressOption, open_progress_callback
from nearcut.query_values import omit_absent_values
from nearcut.stream import Progress

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from nearcut.query import Query

# The interval is this fraction of the time waited so far, within these bounds.
_POLL_INTERVAL_DIVISOR = 50
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.04, 2.0


class Job:
    """A queued, running or finished query. Only a detached one can be awaited and fetched."""

    def __init__(self, connection: Connection, job_id: str) -> None:
        self.job_id = job_id
        self._connection = connection
        self._path = f"/v1/jobs/{quote(job_id, safe='')}"

    def describe(self) -> JsonObject:
        """Returns the current state, progress, query and statistics."""
        return self._connection.request_json("GET", self._path)

    def get_profile(self) -> JsonObject:
        """Returns when the nodes finished the job's work, and what they did until then."""
        return self._connection.request_json("GET", f"{self._path}/profile")

    def cancel(self) -> JsonObject:
        return self._connection.request_json("DELETE", self._path)

    def wait_until_finished(
        self, progress: ProgressOption = None, *, timeout_seconds: float | None = None
    ) -> JsonObject:
        """Returns the job's status once it has completed, or raises its error.

        It also waits while the cluster is unavailable. After `timeout_seconds` it raises
        TimeoutError, and the job continues.
        """
        start_time = time.monotonic()
        with open_progress_callback(progress) as callback:
            while True:
                try:
                    status: JsonObject = self._connection.request_json(
                        "GET", f"{self._path}/status"
                    )
                except UnavailableError as error:
                    state = f"unknown: {error}"
                else:
                    if status["error"] is not None:
                        raise ERROR_TYPES.get(status["error_code"], NearcutError)(status["error"])
                    if callback:
                        callback(_convert_to_progress(status))
                    if status["state"] == "completed":
                        return status
                    state = ": ".join(filter(None, (status["state"], status["waiting_reason"])))
                elapsed_seconds = time.monotonic() - start_time
                if timeout_seconds is not None and elapsed_seconds >= timeout_seconds:
                    raise TimeoutError(
                        f"after timeout_seconds={timeout_seconds}, job {self.job_id} is {state}"
                    )
                interval = elapsed_seconds / _POLL_INTERVAL_DIVISOR
                time.sleep(min(max(interval, _MIN_POLL_SECONDS), _MAX_POLL_SECONDS))

    def get_result(self, progress: ProgressOption = None) -> "Query":
        """Waits for the job, and returns the query that reads its stored result."""
        from nearcut.query import Query

        result = self.wait_until_finished(progress)["result"]
        if result is None:
            raise NotFoundError(f"the result of job '{self.job_id}' has expired or was deleted")
        return Query(self._connection, result)

    def to_xarray(self, progress: ProgressOption = None, **options: Any) -> "xr.Dataset":
        """Waits for the job. This and the next three methods take the arguments of `Query`'s."""
        return self.get_result(progress).to_xarray(progress, **options)

    def to_dataframe(self, progress: ProgressOption = None, **options: Any) -> "pd.DataFrame":
        return self.get_result(progress).to_dataframe(progress, **options)

    def to_netcdf(
        self, path: PathLike, progress: ProgressOption = None, **options: Any
    ) -> JsonObject:
        return self.get_result(progress).to_netcdf(path, progress, **options)

    def to_zarr(
        self, path: PathLike, progress: ProgressOption = None, **options: Any
    ) -> JsonObject:
        return self.get_result(progress).to_zarr(path, progress, **options)

    def __repr__(self) -> str:
        return f"nearcut.Job({self.job_id!r})"

    def _repr_html_(self) -> str:
        return render_section("nearcut job", self.describe())


def _convert_to_progress(status: JsonObject) -> Progress:
    fraction, result_bytes = status["completed_fraction"], status["result_bytes"]
    return Progress(
        status["queue_position"],
        fraction,
        int(fraction * result_bytes),
        result_bytes,
        status["waiting_reason"],
    )


def submit_job(connection: Connection, query: JsonObject, **members: Any) -> Job:
    """Sends POST /v1/jobs. Its request id makes the repetitions create one job."""
    body = omit_absent_values(query=query, request_id=uuid.uuid4().hex, **members)
    return Job(connection, connection.request_json("POST", "/v1/jobs", body)["job_id"])
