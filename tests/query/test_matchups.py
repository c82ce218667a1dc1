"""Interpolation, windows and levels of `points` and `track`, against SciPy and NumPy."""

import uuid
import warnings

import numpy as np
import pytest
import xarray as xr
from scipy.interpolate import RegularGridInterpolator

import nearcut
from harness.reference import assert_values_match

START = np.datetime64("2020-01-01", "s")
AXES = {
    "time": np.arange(30) * 86400.0,
    "level": np.array([300.0, 700, 850, 1000]),
    "lat": np.cumsum(np.linspace(1, 2, 23)) - 15,
    "lon": np.arange(2.5, 360, 5),
}
STATISTICS = {
    "count": lambda values, axis: np.isfinite(values).sum(axis),
    "sum": lambda values, axis: np.nansum(values, axis) + 0 * np.nanmin(values, axis),
    "mean": np.nanmean,
    "min": np.nanmin,
    "max": np.nanmax,
    "var": np.nanvar,
    "std": np.nanstd,
    "median": np.nanmedian,
    "p90": lambda values, axis: np.nanpercentile(values, 90, axis),
}
SEGMENT_SHAPES = ["7,5,16", "64,23,72", "1,2,71"]


@pytest.fixture(scope="module")
def file(cluster, tmp_path_factory):
    generator = np.random.default_rng(1)
    shape = [len(axis) for axis in AXES.values()]
    values = generator.integers(-900, 900, (2, *shape)) * 0.01 + 290
    values[generator.random(values.shape) < 0.03] = np.nan
    values[..., 8:14, 20:30] = np.nan
    variables = {"a": values[0], "b": values[1], "code": generator.integers(2**61, 2**62, shape)}
    dataset = xr.Dataset(
        {name: (tuple(AXES), array) for name, array in variables.items()},
        AXES | {"time": START + AXES["time"].astype(int)},
    )
    for axis, units in (("level", "hPa"), ("lat", "degrees_north"), ("lon", "degrees_east")):
        dataset[axis].attrs["units"] = units
    packing = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 290.0, "_FillValue": -9999}
    path = tmp_path_factory.mktemp("matchups") / "source.nc"
    dataset.to_netcdf(path, encoding={"a": packing})
    names = [f"matchups_{uuid.uuid4().hex[:12]}" for _ in SEGMENT_SHAPES]
    for name, segment_shape in zip(names, SEGMENT_SHAPES, strict=True):
        cluster.run("ingest", name, path, "--segment-shape", segment_shape)
    return xr.load_dataset(path).assign_attrs(datasets=names)


def draw_positions(generator, count):
    """Some lie outside each axis, and none near an edge between cells."""
    positions = {}
    for axis, centres in AXES.items():
        spacings = np.diff(centres)
        extended = np.r_[centres[0] - spacings[0], centres, centres[-1] + spacings[-1]]
        indices = generator.integers(0, len(extended) - 1, count)
        fractions = generator.uniform(0.01, 0.49, count) + generator.integers(0, 2, count) / 2
        positions[axis] = extended[indices] + fractions * np.diff(extended)[indices]
    positions["time"] = positions["time"].round()
    positions["lon"] += 360 * generator.integers(-1, 1, count)
    return positions


def interpolate_values(values, positions):
    """Returns the axes that `positions` lacks, followed by that of the points."""
    periodic = values.pad(lon=1, mode="wrap").transpose(*positions, ...)
    axes = AXES | {"lon": np.r_[AXES["lon"][0] - 5, AXES["lon"], AXES["lon"][-1] + 5]}
    interpolator = RegularGridInterpolator(
        [axes[axis] for axis in positions], periodic.values, bounds_error=False
    )
    points = np.transpose(list((positions | {"lon": positions["lon"] % 360}).values()))
    return np.moveaxis(interpolator(points), 0, -1)


def gather_windows(values, positions, size):
    """Like interpolate_values(), with a last axis for the cells of each window."""
    indexers, is_inside = {}, True
    for axis, coordinates in positions.items():
        centres = AXES[axis]
        distances = abs(coordinates[:, None] - centres)
        if axis == "lon":
            distances = abs((distances + 180) % 360 - 180)
        else:
            edges = [1.5 * centres[end] - centres[inner] / 2 for end, inner in ((0, 1), (-1, -2))]
            is_inside = is_inside & (min(edges) < coordinates) & (coordinates < max(edges))
        indexers[axis] = xr.DataArray(distances.argmin(1), dims="point")
    offsets = np.mgrid[:size, :size].reshape(2, -1)
    indexers["lat"] = indexers["lat"] + xr.DataArray(offsets[0], dims="cell")
    indexers["lon"] = (indexers["lon"] + xr.DataArray(offsets[1], dims="cell") - size // 2) % 72
    windows = values.pad(lat=size // 2).isel(indexers).transpose(..., "point", "cell")
    return np.where(is_inside[:, None], windows, np.nan)


def sample_positions(query, positions, **parameters):
    if "time" not in positions:
        return query.points(**positions, **parameters)
    return query.track(**positions | {"time": START + positions["time"].astype(int)}, **parameters)


@pytest.mark.parametrize("seed", range(36))
def test_random_matchups_equal_the_reference(client, file, seed):
    generator = np.random.default_rng(seed)
    method = ("linear", "window", "nearest")[seed % 3]
    positions = draw_positions(generator, generator.choice([40, 700, 9000]))
    if generator.random() < 0.5:
        order = np.argsort(positions["time"])
        positions = {axis: values[order] for axis, values in positions.items()}
    for axis in ([], ["time"], ["level"], ["time", "level"])[seed // 3 % 4]:
        del positions[axis]
    if "time" not in positions:
        positions = {axis: values[:300] for axis, values in positions.items()}
    size = int(generator.choice([1, 3, 5, 13])) if method == "window" else 1
    names = list(generator.choice(list(STATISTICS), 3, replace=False))
    parameters = {"window": size, "statistics": names} if method == "window" else {"method": method}
    parameters["placement"] = generator.choice(["storage", "compute"])

    queries = [
        sample_positions(dataset.select("a", "b").astype("float64"), positions, **parameters)
        for dataset in map(client.dataset, file.datasets)
    ]
    result, *other_results = (query.to_xarray() for query in queries)

    for variable in ("a", "b"):
        if method == "linear":
            expected = {variable: interpolate_values(file[variable], positions)}
        elif method == "nearest":
            expected = {variable: gather_windows(file[variable], positions, 1)[..., 0]}
        else:
            windows = gather_windows(file[variable], positions, size)
            with warnings.catch_warnings(action="ignore"):
                expected = {f"{variable}_{name}": STATISTICS[name](windows, -1) for name in names}
        for name, values in expected.items():
            assert np.isfinite(values).any()
            assert_values_match(result[name].values, values, 300, name)
            for other_result in other_results:
                np.testing.assert_array_equal(other_result[name], result[name])


def test_coordinates_are_the_position_if_interpolated_and_else_the_cell(client, file):
    query = client.dataset(file.datasets[0]).select("a")
    position = {"time": ["2020-01-02T06:00"], "level": 800, "lat": [0.1], "lon": [-3]}

    linear = query.track(**position, method="linear").to_dataframe().iloc[0]
    window = query.track(**position, window=3).to_dataframe().iloc[0]

    nearest_lat = file.lat.sel(lat=0.1, method="nearest").item()
    assert [*linear[list(AXES)]] == [np.datetime64("2020-01-02T06:00"), 800, 0.1, -3]
    assert [*window[list(AXES)]] == [np.datetime64("2020-01-02"), 850, nearest_lat, 357.5]


def test_position_at_a_centre_needs_no_valid_neighbour(client, file):
    coast = file.a.isel(time=-1, level=-1, lat=14, lon=slice(20, 30))
    query = client.dataset(file.datasets[0]).select("a").astype("float64")

    result = query.track(
        time=[coast.time.values] * 10,
        level=1000,
        lat=[coast.lat.item()] * 10,
        lon=coast.lon,
        method="linear",
    ).to_xarray()

    assert_values_match(result.a.values, coast.values, 300, "a")


def test_stencils_end_at_the_box_and_at_absent_steps(client, file, cluster, dataset_name, tmp_path):
    file[["b"]].drop_isel(time=10).to_netcdf(tmp_path / "gap.nc")
    cluster.run("ingest", dataset_name, tmp_path / "gap.nc")
    query = client.dataset(dataset_name).select("b", lon=(100, 200)).derive("one", "lat * 0 + 1")
    times = ["2020-01-04T12:00", "2020-01-10T18:00", "2020-01-04T12:00"]
    track = {"time": times, "level": 900, "lat": [10] * 3, "lon": [160, 160, 101]}

    def list_valid_points(**parameters):
        result = query.track(**track, method="linear", **parameters).to_xarray()
        return list(result.one.notnull().values)

    assert list_valid_points() == [True, False, False]
    assert list_valid_points(tolerance_hours=36) == [True, True, False]
    counts = query.track(**track, window=5, statistics="count")
    assert list(counts.to_xarray().one_count) == [25, 0, 15]


def test_track_keeps_every_bit_of_an_int64(client, file):
    track = {"time": ["2020-01-02", "2030"], "lat": [AXES["lat"][3]] * 2, "lon": [7.5] * 2}

    query = client.dataset(file.datasets[0]).select("code").track(**track, level=700)

    codes = query.to_xarray(mask_and_scale=False).code
    assert list(codes.values) == [file.code[1, 1, 3, 1].item(), codes.attrs["_FillValue"]]


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"window": 4}, "odd number"),
        ({"window": 101}, "expected 1 to 99"),
        ({"window": 3, "method": "linear"}, "exclude each other"),
        ({"statistics": "median"}, "needs 'window'"),
        ({"window": 3, "statistics": "trend"}, "valid statistics: .*std, median"),
        ({"level": [1, 2]}, "'level' has 2 elements"),
        ({"level": 5000}, "no 'level' of filter 'points' is within"),
    ],
)
def test_invalid_parameters_name_the_cause(client, file, parameters, message):
    with pytest.raises(nearcut.InvalidQueryError, match=message):
        client.dataset(file.datasets[0]).select("a").points(
            lat=[0], lon=[0], **parameters
        ).explain()


@pytest.mark.parametrize("times", [{}, {"time": np.zeros(2)}])
@pytest.mark.parametrize("method", ["nearest", "linear"])
def test_allow_empty_gives_missing_values(client, file, times, method):
    query = client.dataset(file.datasets[0]).select("a")
    positions = times | {"lat": [80, 81], "lon": [0, 0]}

    result = sample_positions(query, positions, method=method, allow_empty=True).to_xarray()

    assert result.a.isnull().all() and result.sizes["point"] == 2
