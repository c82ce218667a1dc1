"""The entry points: a cluster, its datasets and its jobs."""

import os
import time
import uuid
from collections.abc import Mapping, Sequence
from typing import Any, Self
from urllib.parse import quote, urlencode

from nearcut.config import ClientConfig, PathLike, load_config
from nearcut.connection import Connection
from nearcut.display import render_section
from nearcut.errors import ConfigurationError, InvalidQueryError, JsonObject
from nearcut.job import Job
from nearcut.progress import ProgressOption
from nearcut.query import Query
from nearcut.query_values import (
    Bounds,
    convert_bounds,
    flatten_names,
    is_whole_axis,
    omit_absent_values,
)

_REWRITE_POLL_SECONDS = 0.5
# Each axis that only results have, and the axis that it replaces.
RESULT_AXES = {
    **dict.fromkeys(("month", "season", "calendar_day", "lag"), "time"),
    **dict.fromkeys(("point", "region", "bin", "x"), "lon"),
    "y": "lat",
}


class Dataset:
    """A dataset of the cluster. `version` is a number, a tag, or None for each query's latest."""

    def __init__(self, connection: Connection, name: str, version: int | str | None) -> None:
        self.name = name
        self.version = version
        self._connection = connection
        self._path = f"/v1/datasets/{quote(name, safe='')}"

    def select(
        self,
        *variables: str | Sequence[str],
        time: Bounds = None,
        level: Bounds = None,
        lat: Bounds = None,
        lon: Bounds = None,
        **result_axes: Bounds,
    ) -> Query:
        """Starts a query. An axis takes a pair or a slice of inclusive bounds, or one value.

        A saved result may also have `month`, `season`, `calendar_day`, `lag`, `point`, `region` or
        `bin`. A projected, rotated or curvilinear grid also has `y` and `x`.
        """
        if unknown_names := result_axes.keys() - RESULT_AXES.keys():
            raise TypeError(f"select() got an unexpected keyword argument {min(unknown_names)!r}")
        axes = omit_absent_values(time=time, level=level, lat=lat, lon=lon, **result_axes)
        box = {
            axis_name: convert_bounds(axis_name, bounds)
            for axis_name, bounds in axes.items()
            if not is_whole_axis(bounds)
        }
        document = omit_absent_values(
            dataset=self.name,
            version=self.version,
            variables=flatten_names(variables),
            box=box or None,
        )
        return Query(self._connection, document)

    def describe(self, coordinates: bool = False) -> JsonObject:
        """Returns the axes, variables and layout, and with `coordinates` every axis value."""
        parameters = urlencode(omit_absent_values(coordinates=coordinates, version=self.version))
        return self._connection.request_json("GET", f"{self._path}?{parameters}")

    def get_profile(self) -> str:
        """Returns the source profile, by which ingest reads the files, as TOML."""
        parameters = urlencode(omit_absent_values(version=self.version))
        return str(
            self._connection.request_json("GET", f"{self._path}/profile?{parameters}")["profile"]
        )

    def remove_steps(self, time: Bounds) -> JsonObject:
        """Publishes a version without the time steps that `select(time=time)` selects.

        Returns that `version`, and `is_changed`, which is false if there were no such steps.
        """
        if self.version is not None:
            raise InvalidQueryError(
                f"remove_steps changes the latest version; omit version={self.version!r}"
            )
        body = {"time": convert_bounds("time", time)}
        path = f"{self._path}/remove-steps?renew_token=true"
        return self._connection.write_dataset("POST", path, body)

    def grant_access(self, *users: str | Sequence[str]) -> list[str]:
        """Shares a saved result with users who may read its inputs, and returns all its users."""
        return self._change_grants("grant", users)

    def revoke_access(self, *users: str | Sequence[str]) -> list[str]:
        """Stops sharing a saved result with `users`, and returns its remaining users."""
        return self._change_grants("revoke", users)

    def _change_grants(self, action: str, users: Sequence[str | Sequence[str]]) -> list[str]:
        body = {"users": flatten_names(users)}
        response = self._connection.write_dataset("POST", f"{self._path}/{action}", body, "any")
        return list(response["allowed_users"])

    def refresh(self, progress: ProgressOption = None) -> JsonObject:
        """Brings a saved result up to date with the latest versions of its inputs.

        Returns the latest `version`, `is_changed`, the `job_id`, and how many of its `step_count`
        steps were computed, as `computed_step_count`.
        """
        if self.version is not None:
            raise InvalidQueryError(
                f"refresh changes the latest version; omit version={self.version!r}"
            )
        body = {"request_id": uuid.uuid4().hex}
        outcome = dict(self._connection.request_json("POST", f"{self._path}/refresh", body))
        if outcome["is_changed"]:
            job = Job(self._connection, outcome["job_id"])
            outcome["version"] = (job.wait_until_finished(progress)["result"] or outcome)["version"]
        return outcome

    def rewrite(self, *, wait: bool = False) -> JsonObject:
        """Converts the stored files of all versions to the current format, in the background.

        Returns the `state` and the `rewritten_shard_count`. With `wait`, the state is `finished`,
        or `stopped` after `stop_rewrite`.
        """
        method = "POST"
        while True:
            status = dict(self._connection.request_json(method, f"{self._path}/rewrite"))
            if not wait or status["state"] in ("finished", "stopped"):
                return status
            method = "POST" if status["state"] == "incomplete" else "GET"
            time.sleep(_REWRITE_POLL_SECONDS)

    def stop_rewrite(self) -> JsonObject:
        """Stops `rewrite`. The converted files stay so."""
        return dict(self._connection.request_json("DELETE", f"{self._path}/rewrite"))

    def __repr__(self) -> str:
        return f"nearcut.Dataset({self.name!r}, version={self.version})"

    def _repr_html_(self) -> str:
        description = self.describe()
        summary = {key: description[key] for key in ("version", "uncompressed_bytes", "calendar")}
        summary["axes"] = [
            {"name": name} | {key: axis[key] for key in ("size", "first", "last")}
            for name, axis in description["axes"].items()
        ]
        summary["variables"] = [
            {"name": name}
            | {key: variable["attributes"].get(key) for key in ("units", "long_name")}
            for name, variable in description["variables"].items()
        ]
        return render_section(f"nearcut dataset {self.name}", summary)


class Client:
    """Access to a cluster. Thread-safe and picklable."""

    def __init__(self, config: ClientConfig) -> None:
        self._connection = Connection(config)

    def dataset(self, name: str, version: int | str | None = None) -> Dataset:
        return Dataset(self._connection, name, version)

    def query(self, query: Mapping[str, Any]) -> Query:
        """Wraps a query in its JSON form."""
        return Query(self._connection, query)

    def job(self, job_id: str) -> Job:
        return Job(self._connection, job_id)

    def list_datasets(
        self, search: str = "", *, time: Bounds = None, lat: Bounds = None, lon: Bounds = None
    ) -> list[JsonObject]:
        """Returns the datasets that have every word of `search`, and overlap the given bounds."""
        bounds = {
            axis_name: convert_bounds(axis_name, value)
            for axis_name, value in omit_absent_values(time=time, lat=lat, lon=lon).items()
            if not is_whole_axis(value)
        }
        first_date, last_date = bounds.pop("time", ("", ""))
        parameters = {"text": search, "first_date": first_date, "last_date": last_date, "after": ""}
        parameters |= {name: ",".join(map(str, values)) for name, values in bounds.items()}
        datasets = []
        while parameters["after"] is not None:
            query_string = urlencode(parameters, quote_via=quote)
            page = self._connection.request_json("GET", f"/v1/search?{query_string}")
            datasets += page["datasets"]
            parameters["after"] = page["next"]
        return datasets

    def list_jobs(self) -> list[JsonObject]:
        """Returns the user's active and recent jobs; for an administrator, those of all users."""
        return self._connection.request_json("GET", "/v1/jobs")["jobs"]

    def get_usage(self, by: str = "user", time: str | int | None = None) -> list[JsonObject]:
        """Returns the bytes and the CPU time of each user or dataset.

        `time` is a month, a year, or "FIRST:LAST". Only an administrator sees the usage of others.
        """
        parameters = urlencode(omit_absent_values(by=by, time=time))
        return list(self._connection.request_json("GET", f"/v1/usage?{parameters}")["usage"])

    def close(self) -> None:
        """Closes the idle connections. The client stays usable."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"nearcut.Client(endpoints={list(self._connection.config.endpoints)})"

    def _repr_html_(self) -> str:
        keys = ("name", "title", "time", "variable_names", "uncompressed_bytes")
        datasets = [{key: dataset[key] for key in keys} for dataset in self.list_datasets()]
        endpoints = list(self._connection.config.endpoints)
        return render_section("nearcut cluster", {"endpoints": endpoints, "datasets": datasets})


def connect(
    config_path: PathLike | None = None,
    *,
    endpoints: str | Sequence[str] | None = None,
    token: str | None = None,
    ca_file: PathLike | None = None,
) -> Client:
    """Returns a client of `endpoints`, or of the cluster in a configuration file. Sends nothing.

    `config_path` defaults to NEARCUT_CONFIG. `token` and `ca_file` override the file's values.
    """
    if endpoints is None:
        config = load_config(config_path)
        endpoints, token, ca_file = (
            config.endpoints,
            token or config.token,
            ca_file or config.ca_file,
        )
    elif config_path is not None:
        raise ConfigurationError("pass either config_path or endpoints, not both")
    ca_file = ca_file and os.path.expanduser(ca_file)
    urls = (endpoints,) if isinstance(endpoints, str) else tuple(endpoints)
    return Client(ClientConfig(urls, (token or "").strip(), ca_file))
