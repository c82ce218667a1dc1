"""Studies with the built-in filters. Each peer is the fastest form that was found."""

import numpy as np
import scipy.sparse
import shapely
import xarray as xr

from bench.studies.study import Comparison, Study, StudyData, make_dataset, make_land_mask
from harness.cluster import JsonObject

GRAVITY = 9.81
EARTH_ROTATION = 7.2921e-5
METRES_PER_DEGREE = np.radians(6371e3)
LAYER_EDGES = np.r_[0, np.geomspace(5, 200, 40).cumsum()]
REGION_EXTENT = shapely.box(-180, -70, 180, 70)


def load_sea_level(data: StudyData) -> xr.DataArray:
    """Loads `daily_sla`: a year of packed sea level anomalies, 0.76 GB at `scale` 10."""

    def create_dataset() -> xr.Dataset:
        grid = data.make_grid(0.25)
        stored = np.where(make_land_mask(grid), -32768, np.rint(data.make_waves(365, grid) * 1e3))
        attributes = {"scale_factor": 1e-4, "_FillValue": np.int16(-32768), "units": "m"}
        axes = {"time": xr.date_range("2021-01-01", periods=365), **grid}
        return make_dataset({"sla": (stored.astype(np.int16), attributes)}, axes)

    return data.load_dataset("daily_sla", create_dataset).sla


def load_model(data: StudyData) -> xr.DataArray:
    """Loads `ocean_model`: 24 months of float32 temperatures on 40 levels, 1 GB at `scale` 10."""

    def create_dataset() -> xr.Dataset:
        grid, depths = data.make_grid(0.5), (LAYER_EDGES[1:] + LAYER_EDGES[:-1]) / 2
        waves = data.make_waves(24, grid).rechunk({0: 1})[:, None]
        lat, lon = np.radians(grid["lat"])[:, None], np.radians(grid["lon"])
        # Mixed layers are 10 m to 500 m deep, and the sea floor spans all levels.
        mixed_depths = 70 * np.exp(0.6 * waves).clip(0.15, 7)
        levels = depths[:, None, None]
        values = 2 + (14 + 10 * np.cos(2 * lat) + waves) * np.exp(
            -(levels - mixed_depths).clip(0) / 500
        )
        floor = np.where(make_land_mask(grid), 0, 2500 + 2490 * np.sin(7 * lon) * np.cos(5 * lat))
        values = np.where(levels < floor, values - 1e-4 * levels, np.nan).astype(np.float32)
        axes = {
            "time": xr.date_range("2021-01-01", periods=24, freq="MS"),
            "depth": ("depth", depths, {"units": "m", "positive": "down", "bounds": "depth_bnds"}),
            **grid,
        }
        dataset = make_dataset({"temp": (values, {"units": "degC"})}, axes)
        return dataset.assign_coords(
            depth_bnds=(("depth", "bnds"), np.c_[LAYER_EDGES[:-1], LAYER_EDGES[1:]])
        )

    return data.load_dataset("ocean_model", create_dataset).temp


def compare_eddy_kinetic_energy(data: StudyData) -> Comparison:
    sla = load_sea_level(data)

    def sum_squared_gradients(values: np.ndarray) -> np.ndarray:
        spacing = METRES_PER_DEGREE * 360 / sla.lon.size
        east = np.roll(values, -1, -1) - np.roll(values, 1, -1)
        east /= 2 * spacing * np.cos(np.radians(sla.lat.values))[:, None]
        return np.gradient(values, spacing, axis=-2) ** 2 + east**2 + 0 * values

    def build_peer() -> xr.Dataset:
        squares = sla.copy(data=sla.data.map_blocks(sum_squared_gradients, meta=sla.data._meta))
        coriolis = 2 * EARTH_ROTATION * np.sin(np.radians(sla.lat.where(abs(sla.lat) > 5)))
        return xr.Dataset({"eke_mean": squares.mean("time") * 0.5 * (GRAVITY / coriolis) ** 2})

    factor = f"({GRAVITY / 1e3} / (2 * {EARTH_ROTATION} * sin(radians(lat)))) ** 2"
    query = (
        data.client.dataset("daily_sla")
        .select("eke")
        .gradient("sla", outputs="components")
        .derive("eke", "(sla_gradient_east ** 2 + sla_gradient_north ** 2) / 2")
        .reduce_time()
        .derive("eke_mean", f"eke_mean * {factor}")
        .mask("abs(lat) > 5")
    )
    return Comparison(query, build_peer, input_magnitude=1)


def compare_heat_content(data: StudyData) -> Comparison:
    temperatures = load_model(data)

    def build_peer() -> xr.Dataset:
        thicknesses = np.diff(LAYER_EDGES.clip(0, 700))
        upper = temperatures.isel(depth=slice(np.count_nonzero(thicknesses)))
        weights = xr.DataArray(thicknesses[: upper.depth.size], dims="depth")
        integrals = xr.dot(upper.fillna(0), weights)
        return xr.Dataset({"temp_integral": integrals.where(upper[:, 0].notnull())})

    query = data.client.dataset("ocean_model").select("temp")
    return Comparison(query.reduce_levels("integral", range=(0, 700)), build_peer)


def compare_mixed_layer_depth(data: StudyData) -> Comparison:
    temperatures = load_model(data)
    depths = temperatures.depth.values

    def find_depths(values: np.ndarray) -> np.ndarray:
        """The first level is the reference."""
        differences = np.abs(values - values[:, :1].astype(float))
        is_reached = differences >= 0.2
        lower = is_reached.argmax(1, keepdims=True)
        above, below = (
            np.take_along_axis(values, lower - offset, 1) - values[:, :1].astype(float)
            for offset in (1, 0)
        )
        shares = (np.copysign(0.2, below) - above) / (below - above)
        levels = depths[lower - 1] + shares * (depths[lower] - depths[lower - 1])
        return np.where(lower > 0, levels, np.nan)[:, 0]

    def build_peer() -> xr.Dataset:
        levels = temperatures.data.map_blocks(find_depths, drop_axis=1, meta=np.empty((0, 0, 0)))
        return xr.Dataset({"temp_level": (("time", "lat", "lon"), levels)})

    query = data.client.dataset("ocean_model").select("temp")
    return Comparison(query.find_level(threshold=0.2, reference_level=depths[0]), build_peer)


def draw_regions(count: int, seed: int, overlap: float = 1) -> list[shapely.Polygon]:
    """Divides the ocean between 70 S and 70 N. A cell lies in about `overlap` regions."""
    extent = REGION_EXTENT
    centres = np.random.default_rng(seed).uniform(extent.bounds[:2], extent.bounds[2:], (count, 2))
    cells = shapely.voronoi_polygons(shapely.multipoints(centres), extend_to=extent)
    return [
        shapely.affinity.scale(cell & extent, overlap**0.5, overlap**0.5) & extent
        for cell in cells.geoms
    ]


def make_collection(regions: list[shapely.Polygon]) -> JsonObject:
    features = [
        {
            "type": "Feature",
            "properties": {"name": f"area {index}"},
            "geometry": shapely.geometry.mapping(region),
        }
        for index, region in enumerate(regions)
    ]
    return {"type": "FeatureCollection", "features": features}


def list_region_runs(
    regions: list[shapely.Polygon], sst: xr.DataArray
) -> tuple[np.ndarray, np.ndarray]:
    """Returns the first and the end cell of each run along a row, and the run's region.

    As in the manual, a centre within the coordinate tolerance of an edge is inside.
    """
    runs = []
    for index, region in enumerate(regions):
        shapely.prepare(region)
        offsets = [(dx, dy) for dx in (-1e-4, 1e-4) for dy in (-1e-4, 0, 1e-4)]
        lon, lat = sst.lon.values, sst.lat.values[:, None]
        is_inside = np.any(
            [shapely.intersects_xy(region, lon + dx, lat + dy) for dx, dy in offsets], 0
        )
        rows, columns = np.nonzero(np.diff(is_inside, prepend=False, append=False))
        runs += [(*cells, index) for cells in (rows * lon.size + columns).reshape(-1, 2)]
    table = np.array(sorted(runs))
    return table[:, :2], table[:, 2]


def compare_region_means(data: StudyData) -> Comparison:
    """The peer's runs are found once, and that is not timed."""
    sst, regions = data.load_sst().sst, draw_regions(66, data.seed)
    runs, labels = list_region_runs(regions, sst)
    areas = np.cos(np.radians(sst.lat.values[runs[:, 0] // sst.lon.size]))
    matrix = scipy.sparse.csr_array((areas, (np.arange(len(runs)), labels)))

    def average_regions(values: np.ndarray) -> np.ndarray:
        cells = values.reshape(len(values), -1)
        is_valid = cells == cells
        sums = np.add.reduceat(np.where(is_valid, cells, 0), runs.ravel(), 1)[:, ::2]
        counts = np.add.reduceat(is_valid.view(np.uint8), runs.ravel(), 1, np.uint16)[:, ::2]
        return (sums @ matrix) / (counts @ matrix)

    def build_peer() -> xr.Dataset:
        chunks = (sst.data.chunks[0], len(regions))
        means = sst.data.map_blocks(
            average_regions, drop_axis=2, chunks=chunks, meta=np.empty((0, 0))
        )
        return xr.Dataset({"sst_mean": (("time", "region"), means)})

    query = data.client.dataset("daily_sst").select("sst")
    return Comparison(query.reduce_regions(make_collection(regions), label="name"), build_peer)


STUDIES: dict[str, Study] = {
    "eddy_kinetic_energy": compare_eddy_kinetic_energy,
    "heat_content": compare_heat_content,
    "mixed_layer_depth": compare_mixed_layer_depth,
    "region_means": compare_region_means,
}
