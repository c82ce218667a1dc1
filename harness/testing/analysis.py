"""Datasets and comparisons that the tests of the analysis filters share."""

import dataclasses
import uuid

import numpy as np
import xarray as xr

import nearcut
from harness.reference import assert_values_match, decode_values, get_magnitude
from harness.source_files import write_source_file

TIME_CODER = xr.coders.CFDatetimeCoder(use_cftime=True)
SAMPLE_VARIABLES = {
    "ostia_monthly.nc": "surface_temperature",
    "ncep_air_temperature_6hourly.nc": "air",
    "a1b_360_day.nc": "air_temperature",
    "tas_noleap_gaussian.nc": "tas",
    "oisst_l4_20050101.nc": "analysed_sst",
}


@dataclasses.dataclass
class Source:
    """An ingested variable, and its values as xarray reads them from the file."""

    client: nearcut.Client
    dataset: str
    values: xr.DataArray
    bounds: dict[str, np.ndarray]

    def select(self, **box):
        return self.client.dataset(self.dataset).select(self.values.name, **box).astype("float64")

    def assert_matches(self, query, **expected_by_suffix):
        """Runs `query` and compares `<variable>_<suffix>`, or the variable itself for `values`."""
        result = query.to_xarray(decode_times=TIME_CODER, decode_timedelta=False)
        for suffix, expected in expected_by_suffix.items():
            name = self.values.name + ("" if suffix == "values" else f"_{suffix}")
            assert np.isfinite(expected).any(), name
            actual = result[name].values.astype(np.float64)
            assert_values_match(
                actual, np.asarray(expected), get_magnitude(self.values.values), name
            )
        return result


def ingest_source(cluster, path, variable, segment_shape):
    dataset = f"analysis-{uuid.uuid4().hex[:12]}"
    cluster.run("ingest", dataset, path, "--variables", variable, "--segment-shape", segment_shape)
    file = xr.load_dataset(
        path, mask_and_scale=False, decode_times=TIME_CODER, decode_timedelta=False
    )
    axes = ("time", "lat", "lon")
    file = file.rename(dict(zip(file[variable].dims, axes, strict=True))).sortby("lat")
    stored = file[variable].reset_coords(drop=True)
    bounds = {
        axis: file[name].values
        for axis in axes
        if (name := file[axis].attrs.get("bounds")) in file.variables
    }
    values = stored.copy(data=decode_values(stored.values, stored.attrs))
    return Source(nearcut.connect(cluster.config_path), dataset, values, bounds)


def ingest_sample(cluster, samples_directory, name, segment_shape="20,16,100"):
    return ingest_source(cluster, samples_directory / name, SAMPLE_VARIABLES[name], segment_shape)


def ingest_values(cluster, directory, stored, attributes=None, segment_shape="23,4,70", **axes):
    path = directory / f"{uuid.uuid4().hex}.nc"
    write_source_file(path, {"sst": (stored, attributes or {"units": "K"})}, **axes)
    return ingest_source(cluster, path, "sst", segment_shape)


def ingest_random_values(cluster, directory, seed, time, lat, lon, units="K", **options):
    """Ingests packed, autocorrelated values with gaps, and with some cells that are never valid."""
    generator = np.random.default_rng(seed)
    noise = generator.normal(0, 100, (len(time), len(lat), len(lon)))
    for step in range(1, len(time)):
        noise[step] += 0.9 * noise[step - 1]
    stored = noise.astype(np.int16)
    stored[
        (generator.random(noise.shape) < 0.05) | (generator.random(noise.shape[1:]) < 0.1)
    ] = -9999
    packing = {"_FillValue": np.int16(-9999), "scale_factor": 0.01, "add_offset": 290.0}
    return ingest_values(
        cluster,
        directory,
        stored,
        packing | {"units": units},
        time=time,
        lat=lat,
        lon=lon,
        **options,
    )
