"""Runs the main job on real files, against the NumPy reference, xarray and CDO."""

import subprocess

import numpy as np
import pytest
import xarray as xr

from harness.reference import assert_matches_reference, compute_reference
from harness.samples import RECTILINEAR_SAMPLES
from harness.source_files import write_random_series
from harness.testing.xarray_main_job import compute_main_job

SST = "sea_surface_temperature"


def make_main_job(dataset_name, variable, is_masked, resolution, box):
    return {
        "dataset": dataset_name,
        "variables": [variable],
        "box": box,
        "filters": [
            {"name": "decode"},
            *([{"name": "mask", "keep": "quality_level >= 4"}] if is_masked else []),
            {"name": "regrid", "method": "conservative", "resolution": resolution},
            {"name": "reduce_time", "statistics": ["mean", "count"]},
        ],
        "dtype": "float64",
    }


@pytest.mark.parametrize(
    ("pattern", "variable", "is_masked", "resolution", "box"),
    [
        ("ghrsst_l3s_daily/*.nc", SST, True, 0.1, {}),
        ("ghrsst_l3s_daily/*.nc", SST, True, 0.25, {}),
        ("ghrsst_l3s_full_day.nc", SST, True, 0.5, {}),
        ("ostia_monthly.nc", "surface_temperature", False, 2, {}),
        ("ostia_monthly.nc", "surface_temperature", False, 0.5, {"lon": [-60, 20]}),
        ("ncep_air_temperature_6hourly.nc", "air", False, 4, {"time": ["2013-03", "2014-02"]}),
    ],
)
def test_main_job_matches_reference(
    cluster, samples_directory, dataset_name, pattern, variable, is_masked, resolution, box
):
    paths = sorted(samples_directory.glob(pattern))
    names = f"{variable},quality_level" if is_masked else variable
    cluster.run("ingest", dataset_name, *paths, "--variables", names)
    query = make_main_job(dataset_name, variable, is_masked, resolution, box)

    result = cluster.query(query)

    assert result[f"{variable}_count"].sum() > 0
    assert_matches_reference(result, compute_reference(paths, query))


def test_every_rectilinear_sample_is_listed(samples_directory):
    names = {path.name for path in samples_directory.iterdir()}
    assert names - {"SOURCES.md", "nemo_curvilinear.nc"} == set(RECTILINEAR_SAMPLES)


def open_with_xarray(path):
    source = xr.open_dataset(path, decode_times=False, decode_timedelta=False)
    axis_names = {"latitude": "lat", "longitude": "lon"}
    return source.rename({name: axis_names.get(name.lower(), name.lower()) for name in source.dims})


@pytest.mark.parametrize("sample", RECTILINEAR_SAMPLES)
def test_main_job_matches_xarray(cluster, samples_directory, dataset_name, sample):
    variable, resolution = RECTILINEAR_SAMPLES[sample]
    path = samples_directory / sample
    sources = [open_with_xarray(source) for source in sorted(path.glob("*.nc")) or [path]]
    is_masked = "quality_level" in sources[0]
    names = f"{variable},quality_level" if is_masked else variable
    cluster.run("ingest", dataset_name, path, "--variables", names)

    result = cluster.query(make_main_job(dataset_name, variable, is_masked, resolution, {}))

    fields = [
        source[variable].where(source.quality_level >= 4 if is_masked else True)
        for source in sources
    ]
    field = xr.concat(fields, "time").sortby(["lat", "lon"])
    field = field.assign_coords(
        lon=field.lon + 360.0 * (field.lon < result.lon[0].item() - resolution)
    ).sortby("lon")
    source_edges = {
        name: sources[0][bounds].sortby(name).values
        for name in ("lat", "lon")
        if (bounds := sources[0][name].attrs.get("bounds")) in sources[0]
    }
    # One more cell on each side shows whether the result lacks a cell that has valid input.
    padding = {"lat": 1, "lon": int(result.lon.size * resolution < 360)}
    target = [
        result[name][0].item() + resolution * np.arange(-width, result[name].size + width)
        for name, width in padding.items()
    ]
    mean, count = compute_main_job(field, *target, resolution, source_edges)
    assert count.sum() > 0
    np.testing.assert_array_equal(
        result[f"{variable}_count"].pad(padding, constant_values=0), count
    )
    # xarray unpacks to float32 if the packing attributes have that type.
    np.testing.assert_allclose(
        result[f"{variable}_mean"].pad(padding), mean, rtol=0, atol=2e-7 * abs(field).max().item()
    )


@pytest.mark.parametrize("resolution", [1.5, 4, 10])
def test_regrid_agrees_with_cdo_remapcon(cluster, dataset_name, tmp_path, resolution):
    lat, lon = np.arange(-58.75, 60, 2.5), np.arange(0, 360, 2.5)
    (path,) = write_random_series(tmp_path, 5, lat, lon, file_count=1, steps_per_file=2)
    cluster.run("ingest", dataset_name, path, "--segment-shape", "1,13,31")
    regrid = {"name": "regrid", "method": "conservative", "resolution": resolution}
    result = cluster.query(
        {"dataset": dataset_name, "variables": ["wind"], "filters": [regrid], "dtype": "float64"}
    )

    (tmp_path / "grid").write_text(
        f"gridtype=lonlat\nxsize={result.lon.size}\nysize={result.lat.size}\n"
        f"xfirst={result.lon.values[0]}\nxinc={resolution}\n"
        f"yfirst={result.lat.values[0]}\nyinc={resolution}\n"
    )
    # CDO takes NaN for a valid value unless the file declares a fill value.
    wind = xr.load_dataset(path)["wind"]
    wind.to_netcdf(tmp_path / "wind.nc", encoding={"wind": {"_FillValue": -999.0}})
    command = ["cdo", "-s", "-b", "F64", "remapcon,grid", "wind.nc", "cdo.nc"]
    subprocess.run(command, cwd=tmp_path, check=True)

    expected = xr.load_dataset(tmp_path / "cdo.nc")["wind"]
    np.testing.assert_allclose(result["wind"], expected, rtol=1e-6)
