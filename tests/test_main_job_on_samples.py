"""Runs the main job on real files, against the NumPy reference and CDO."""

import subprocess

import numpy as np
import pytest
import xarray as xr

from harness.reference import assert_matches_reference, compute_reference
from harness.source_files import write_random_series

SST = "sea_surface_temperature"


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
    query = {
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

    result = cluster.query(query)

    assert result[f"{variable}_count"].sum() > 0
    assert_matches_reference(result, compute_reference(paths, query))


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
