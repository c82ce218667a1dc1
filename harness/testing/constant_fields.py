"""Ingests small fields that are given by values to broadcast, and runs chains on them."""

import uuid

import numpy as np

import nearcut
from harness.source_files import write_source_file


def ingest_fields(cluster, variables, time=(0,), lat=(0, 1), lon=(0, 1)):
    """`variables` maps a name to its values and attributes. Returns the dataset's name."""
    name = f"fields_{uuid.uuid4().hex[:12]}"
    shape = (len(time), len(lat), len(lon))
    arrays = {
        variable: (np.broadcast_to(values, shape), attributes)
        for variable, (values, attributes) in variables.items()
    }
    path = write_source_file(cluster.directory / f"{name}.nc", arrays, lat, lon, time)
    cluster.run("ingest", name, path)
    return name


def run_chain(cluster, dataset, *filters, **members):
    with nearcut.connect(cluster.config_path) as client:
        query = {"dataset": dataset, "filters": list(filters), "dtype": "float64"}
        return client.query(query | members).to_xarray()


def make_derive(variable, expression, **parameters):
    return {"name": "derive", "variable": variable, "expression": expression} | parameters
