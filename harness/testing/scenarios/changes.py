"""Replaces, deletes and revokes, and observes the effect of each change at every gateway."""

import itertools
import json

import numpy as np

import nearcut
from harness.reference import compute_reference
from harness.testing.scenarios.history import ChangeRecord, describe_failure

REPLACED_QUERY = {"dataset": "replaced", "variables": ["sst"], "dtype": "float64"}
ABSENT, ACCEPTED, REFUSED = "absent", "accepted", "refused"


class ChangeClient:
    """The only writer of the dataset "replaced" and of the user "revoked". Not thread-safe.

    The state of the dataset is ABSENT or the index of its source file. The state of the user is
    whether the last token that this client received is ACCEPTED or REFUSED.
    """

    def __init__(self, cluster, sources, history):
        self._cluster, self._sources, self._history = cluster, sources, history
        self._file_count = 0
        self._token = json.loads(cluster.run("user", "add", "revoked").stdout)["token"]
        history.changes += [ChangeRecord("dataset", ABSENT), ChangeRecord("user", ACCEPTED)]
        self._changes = itertools.cycle(
            [
                self._replace_dataset,
                self._revoke_token,
                self._replace_dataset,
                self._rotate_token,
                self._delete_dataset,
            ]
        )

    def apply_next_change(self):
        subject, state, process = next(self._changes)()
        error = describe_failure(process) if process.returncode != 0 else None
        self._history.changes.append(ChangeRecord(subject, state, error))
        self.observe_state(subject)

    def observe_state(self, subject):
        """Adds an observation by a client of each gateway to the last change of `subject`."""
        record = [record for record in self._history.changes if record.subject == subject][-1]
        config = self._cluster.read_config()
        endpoints = config["endpoints"]
        token = self._token if subject == "user" else config["token"]
        for gateway_index in range(len(endpoints)):
            with nearcut.connect(endpoints=endpoints, token=token) as client:
                client._connection.gateway_index = gateway_index
                try:
                    record.observed_states.append(self._read_state(subject, client))
                except (nearcut.UnavailableError, nearcut.UnreadableSegmentsError) as error:
                    record.read_errors.append(error)

    def _read_state(self, subject, client):
        try:
            if subject == "user":
                client.dataset("appended").describe()
                return ACCEPTED
            values = client.query(REPLACED_QUERY).to_xarray()["sst"].values
        except nearcut.AuthenticationError:
            return REFUSED
        except nearcut.NotFoundError:
            return ABSENT
        for index in reversed(range(self._file_count)):
            reference = compute_reference([self._sources.appended_paths[index]], REPLACED_QUERY)
            if np.array_equal(values, reference.variables["sst"], equal_nan=True):
                return index
        return "the values of no source file"

    def _run_command(self, *arguments):
        return self._cluster.run(*arguments, check=False)

    def _replace_dataset(self):
        index, self._file_count = self._file_count, self._file_count + 1
        path = self._sources.appended_paths[index]
        options = ["--replace", *self._sources.ingest_options]
        return "dataset", index, self._run_command("ingest", "replaced", path, *options)

    def _delete_dataset(self):
        return "dataset", ABSENT, self._run_command("dataset", "delete", "replaced", "--purge")

    def _revoke_token(self):
        return "user", REFUSED, self._run_command("user", "revoke", "revoked")

    def _rotate_token(self):
        process = self._run_command("user", "rotate", "revoked")
        if process.returncode != 0:
            return "user", REFUSED, process
        self._token = json.loads(process.stdout)["token"]
        return "user", ACCEPTED, process
