"""The real sea-ice and NEMO files give the published extent, and agree with CDO."""

import uuid

import numpy as np
import pytest
import xarray as xr

from harness.cluster import SAMPLES_DIRECTORY
from harness.testing.ingest import assert_ingest_refused
from harness.testing.native_grids import remap_with_cdo, run_filters

DIRECTORY = SAMPLES_DIRECTORY.parent / "grid-samples"
ICE_PATH = DIRECTORY / "seaice_cdr_v4_north_20211231.nc"
NEMO_PATH = SAMPLES_DIRECTORY / "nemo_curvilinear.nc"
ICE_OPTIONS = ("--grid-mapping", "text", "--variables", "cdr_seaice_conc")
AREA_OPTION = ("--cell-area", f"{DIRECTORY}/nsidc0771_cell_area_north.nc:cell_area")
ICE_EXTENT = 13_234_552
INTEGRAL = {"name": "reduce_space", "statistics": ["area", "sum"]}

pytestmark = pytest.mark.skipif(not DIRECTORY.is_dir(), reason="the sample files are absent")


@pytest.mark.parametrize(("options", "tolerance"), [(AREA_OPTION, 0.5), ((), 100)])
def test_sea_ice_has_its_published_extent(cluster, dataset_name, options, tolerance):
    cluster.run("ingest", dataset_name, ICE_PATH, *ICE_OPTIONS, *options)
    mask = {"name": "mask", "keep": "cdr_seaice_conc >= 0.15"}

    for filters in ([mask], [mask, {"name": "regrid", "resolution": 0.5}]):
        result = run_filters(cluster, dataset_name, *filters, INTEGRAL)
        assert abs(result.cdr_seaice_conc_area.item() - ICE_EXTENT) < tolerance


@pytest.mark.parametrize(
    ("path", "texts"),
    [
        (ICE_PATH, ["--grid-mapping text", "lon_0=-45", "--grid-mapping parameters", "lon_0=135"]),
        (DIRECTORY / "ecco_llc90_bottom_pressure.nc", ["YC(tile, j, i)", "several tiles"]),
    ],
    ids=["sea_ice", "ecco"],
)
def test_refusal_names_its_cause(cluster, dataset_name, path, texts):
    assert_ingest_refused(cluster, dataset_name, [path], *texts)


def test_nemo_reads_back_unchanged(cluster, dataset_name):
    cluster.run("ingest", dataset_name, NEMO_PATH)

    result = run_filters(cluster, dataset_name)

    source = xr.load_dataset(NEMO_PATH, decode_times=False)
    names = {"tos": "tos", "lat": "nav_lat", "lon": "nav_lon", "lat_bnds": "bounds_lat"}
    for name, source_name in names.items():
        np.testing.assert_array_equal(result[name], source[source_name])


@pytest.mark.parametrize("resolution", [0.5, 2])
@pytest.mark.parametrize(("name", "tolerance"), [("tos", 0.005), ("cdr_seaice_conc", 0.001)])
def test_regrid_conserves_the_integral_and_agrees_with_cdo(
    cluster, tmp_path, name, tolerance, resolution
):
    dataset_name = f"sample_{uuid.uuid4().hex[:8]}"
    source_path = NEMO_PATH if name == "tos" else tmp_path / "ice.nc"
    cluster.run(
        "ingest", dataset_name, *([NEMO_PATH] if name == "tos" else [ICE_PATH, *ICE_OPTIONS])
    )
    if name != "tos":
        run_filters(cluster, dataset_name).to_netcdf(source_path)
    regrid = {"name": "regrid", "resolution": resolution}

    result = run_filters(cluster, dataset_name, regrid | {"min_valid_fraction": 0.05})

    expected = remap_with_cdo("remapcon", source_path, name, result, tmp_path)
    is_valid = ~np.isnan(result[name].values)
    assert is_valid.sum() > 0.95 * np.count_nonzero(~np.isnan(expected))
    differences = np.abs(result[name].values - expected)[is_valid]
    assert differences.max() < tolerance and differences.mean() < tolerance / 200
    np.testing.assert_allclose(
        run_filters(cluster, dataset_name, regrid, INTEGRAL)[f"{name}_sum"],
        run_filters(cluster, dataset_name, INTEGRAL)[f"{name}_sum"],
        rtol=1e-11,
    )
