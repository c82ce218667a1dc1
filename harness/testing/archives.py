"""Builds directories of minimal source files, and ingests them."""

import shlex
import subprocess
import tomllib

import numpy as np
import zarr

from harness.source_files import write_source_file
from harness.testing.ingest import (
    TIME_UNITS,
    assert_ingest_refused,
    get_dates,
    make_source,
    write_netcdf,
)


class Archive:
    """Writes files of the variable `v` into one directory, and ingests that directory."""

    def __init__(self, cluster, dataset_name, directory):
        self.cluster, self.dataset_name, self.directory = cluster, dataset_name, directory

    def write_values(self, stored, attributes, day=0):
        path = self.directory / f"day_{day}.nc"
        write_source_file(path, {"v": (stored, attributes)}, [0], np.arange(stored.size), [day])
        return path

    def write_source(self, source, name="a.nc", **options):
        return write_netcdf(source, self.directory / name, **options)

    def write_zarr(self, stored, attributes, fill_value=0, zarr_format=2):
        path = self.directory / "a.zarr"
        grid = make_source(lat=[0.0], lon=np.arange(4.0)).coords.to_dataset()
        grid.to_zarr(path, zarr_format=zarr_format, consolidated=False, mode="w")
        dimensions = ["time", "lat", "lon"]
        zarr.open_group(path).create_array(
            "v",
            data=stored.reshape(1, 1, -1),
            chunks=(1, 2, 3),
            fill_value=fill_value,
            attributes={**attributes, "_ARRAY_DIMENSIONS": dimensions},
            dimension_names=dimensions if zarr_format == 3 else None,
        )

    def run_ingest(self, *options):
        return self.cluster.run("ingest", self.dataset_name, self.directory, *options)

    def ingest_files(self, *options):
        return self.run_ingest(*options).stderr

    def query_values(self, *filters):
        query = {"dataset": self.dataset_name, "filters": list(filters), "dtype": "float64"}
        return self.cluster.query(query)

    def load_values(self, *options):
        self.ingest_files(*options)
        return self.query_values().v.values.ravel()

    def load_times(self, *options):
        self.ingest_files(*options)
        return [date.isoformat() for date in get_dates(self.query_values().time)]

    def query_time_bounds(self):
        result = self.query_values()
        bounds = result[result.time.bounds].assign_attrs(result.time.attrs)
        return [date.isoformat().removesuffix("T00:00:00") for date in get_dates(bounds)]

    def inspect_files(self, *options):
        return tomllib.loads(self.run_ingest("--inspect", *options).stdout)

    def list_readings(self, *options):
        """Returns the options of each reading of the only question, which stops an ingest."""
        (question,) = self.inspect_files(*options)["open_questions"]
        texts = [reading["option"] for reading in question["readings"]]
        self.assert_refused(question["problem"], *texts, options=options)
        return [shlex.split(text) for text in texts]

    def assert_refused(self, *causes, options=()):
        assert_ingest_refused(self.cluster, self.dataset_name, [self.directory, *options], *causes)


def make_series(times, values=None, bounds=None, **time_attributes):
    """Returns `v` in one cell."""
    values = np.reshape(times if values is None else values, (-1, 1, 1)).astype(float)
    source = make_source(np.abs(times), lat=[0.0], lon=[0.0]).coords.to_dataset()
    source["time"] = ("time", np.asarray(times) * 1.0, {"units": TIME_UNITS, **time_attributes})
    source["v"] = (("time", "lat", "lon"), values)
    if bounds is not None:
        source["edges"] = (("time", "side"), np.array(bounds, float))
        source.time.attrs["bounds"] = "edges"
    return source


RAMP = np.linspace(0, 1, 300)


def write_cdo_result(archive, times, operators, name="a.nc"):
    """Each input value is the number of its month."""
    source = make_series(np.arange(times.size), times.month.values).assign_coords(time=times)
    input_path = archive.directory.parent / "input.nc"
    source.to_netcdf(input_path)
    subprocess.run(
        ["cdo", "-s", *operators.split(), input_path, archive.directory / name], check=True
    )
