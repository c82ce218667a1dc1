"""The clients that change datasets and grants. Each repeats a write until it is acknowledged."""

import time
from dataclasses import dataclass

from harness.cluster import wait_until
from harness.testing.random_history import sources
from harness.testing.random_history.history import Outage, Subject

WRITE_TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class DatasetShape:
    write_files: object
    segment_shape: str
    step_count: int
    max_step_count: int
    mean_interval_seconds: float
    first_revision: int = 0


DATASET_SHAPES = {
    "sst": DatasetShape(sources.write_global_files, "4,180,360", 96, 140, 7),
    "model": DatasetShape(sources.write_global_files, "6,120,360", 96, 140, 7, first_revision=500),
    "coarse": DatasetShape(sources.write_coarse_files, "4,45,90", 10, 200, 2),
    "polar": DatasetShape(sources.write_polar_files, "4,48,50", 24, 200, 4),
    "swath": DatasetShape(sources.write_swath_files, "4,90,90", 4, 16, 5),
}


class Writer:
    def __init__(self, cluster, history, name, mean_interval_seconds):
        self._cluster, self._history = cluster, history
        self.mean_interval_seconds = mean_interval_seconds
        self.subject = Subject(name, [])

    def write_state(self, state, *arguments):
        def try_write():
            name, request = f"write {self.subject.name}", list(map(str, arguments))
            with self._history.record_operation(name, Outage.NODES, request) as operation:
                self._cluster.run(*arguments)
            time.sleep(1 if operation.error else 0)
            return not operation.error

        self.subject.states.append(state)
        wait_until(try_write, f"{arguments} succeeds", WRITE_TIMEOUT_SECONDS)
        self.subject.acknowledged_index = len(self.subject.states) - 1


class DatasetWriter(Writer):
    """Its states are the `steps` of sources.py."""

    def __init__(self, cluster, history, name, replica_count):
        self._shape = shape = DATASET_SHAPES[name]
        super().__init__(cluster, history, name, shape.mean_interval_seconds)
        steps = dict.fromkeys(range(shape.step_count), shape.first_revision)
        self._ingest_steps(
            steps, steps, "--segment-shape", shape.segment_shape, "--replicas", replica_count
        )

    def _ingest_steps(self, state, steps, *options):
        paths = self._shape.write_files(self._cluster.directory, steps)
        self.write_state(state, "ingest", self.subject.name, *paths, *options)
        for path in paths:
            path.unlink()

    def write_next_state(self, generator):
        """Appends one or two steps, or corrects one. Half of the corrections are of step 1."""
        state = self.subject.states[-1]
        if len(state) < self._shape.max_step_count and generator.random() < 0.4:
            option, days = "--append", range(len(state), len(state) + generator.choice([1, 2]))
        else:
            option, days = "--update", [generator.choice([1, generator.randrange(len(state))])]
        steps = dict.fromkeys(days, self._shape.first_revision + len(self.subject.states))
        self._ingest_steps(state | steps, steps, option)


class GrantWriter(Writer):
    """Its states say whether `user_name` may read the saved dataset."""

    def __init__(self, cluster, history, dataset_name, user_name):
        super().__init__(cluster, history, "grant", mean_interval_seconds=3)
        self._names = dataset_name, user_name
        self.subject.states.append(False)

    def write_next_state(self, generator):
        is_granted = not self.subject.states[-1]
        self.write_state(is_granted, "dataset", "grant" if is_granted else "revoke", *self._names)
