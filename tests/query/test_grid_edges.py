"""Spatial filters at the antimeridian, the poles and gaps in longitude."""

import numpy as np
import pytest
import shapely

from harness.testing.constant_fields import ingest_fields, run_chain
from nearcut import InvalidQueryError

COUNT = {"name": "reduce_space", "statistics": ["count"]}


@pytest.fixture(scope="module")
def count_cells(cluster):
    dataset = ingest_fields(cluster, {"x": (1.0, {})}, lat=range(-90, 91), lon=range(360))

    def count_cells(*rings, **parameters):
        geometry = {"type": "Polygon", "coordinates": [np.array(ring).tolist() for ring in rings]}
        polygon = {"name": "polygon", "geometry": geometry} | parameters
        return run_chain(cluster, dataset, polygon, COUNT)["x_count"].item()

    return count_cells


def count_with_shapely(ring):
    lat = np.arange(-90, 91)[:, None]
    return shapely.intersects_xy(shapely.Polygon(ring), np.arange(360), lat).sum()


ANGLES = (np.arange(5000) + 0.5) * 2 * np.pi / 5000


@pytest.mark.parametrize(
    "ring",
    [
        np.c_[(3.2 * np.cos(ANGLES)) % 360 - 180, -17 + 3.2 * np.sin(ANGLES)],
        np.c_[[170, 180, -180, -170, -170, -180, 180, 170], [-10] * 4 + [10] * 4],
        np.c_[[170, 180, 180, -180, -180, -170, -170, 170], [0, 0, -5, -5, 0, 0, 9, 9]],
    ],
)
def test_short_edges_cross_antimeridian(count_cells, ring):
    expected = count_with_shapely(np.c_[ring[:, 0] % 360, ring[:, 1]])
    assert count_cells(ring, long_edges="wrap") == expected
    with pytest.raises(InvalidQueryError, match="long_edges"):
        count_cells(ring)


@pytest.mark.parametrize("parameters", [{}, {"long_edges": "wrap"}])
@pytest.mark.parametrize("east", [180, 179.99995])
def test_band_of_cut_map_is_unambiguous(count_cells, parameters, east):
    ring = [[-180, -65.5], [east, -65.5], [east, -50.5], [0, -50.5], [-180, -50.5], [-180, -65.5]]
    assert count_cells(ring, **parameters) == 15 * 360


def test_circumpolar_hole_has_no_seam(count_cells):
    rings = [[[lon, lat] for lon in range(-180, 180, 10)] for lat in (-50.5, -65.5)]
    assert count_cells(*rings, long_edges="wrap") == 15 * 360


def test_first_vertex_of_circumpolar_ring_is_irrelevant(count_cells):
    """The meridian of the first vertex crosses the ring on its way to the pole."""
    ring = np.array([[0, 51], [20, 51], [20, 56], [-10, 56], [-10, 61], [90, 61], [-120, 51]]) - 0.5
    counts = {count_cells(np.roll(ring, shift, 0), long_edges="wrap") for shift in range(7)}
    assert len(counts) == 1


def test_acute_vertex_is_inside(count_cells):
    ring = [[10, 0], [20, 0], [40, 5]]
    assert count_cells(ring) == count_with_shapely(ring)


def test_gradient_is_missing_at_pole_with_rounding_noise(cluster):
    lat, lon = np.arange(-90, 90.05, 0.1), np.arange(0, 360, 10)
    dataset = ingest_fields(cluster, {"u": (np.cos(np.radians(lon)), {})}, lat=lat, lon=lon)
    result = run_chain(cluster, dataset, {"name": "gradient"}, COUNT)
    assert result["u_gradient_count"].item() == (lat.size - 2) * lon.size


def test_gradient_adds_no_second_variable_of_one_name(cluster):
    dataset = ingest_fields(cluster, {"sst": ([0.0, 111], {}), "sst_gradient": (0.0, {})})
    mask = {"name": "mask", "keep": "sst_gradient > 0.5"}
    with pytest.raises(InvalidQueryError, match="second variable named 'sst_gradient'"):
        run_chain(cluster, dataset, {"name": "gradient"}, mask, variables=["sst"])


@pytest.mark.parametrize(("west", "box"), [(100, [-180, 180]), (-80, [0, 360])])
def test_stride_widens_no_cell_across_gap(cluster, west, box):
    lon = west + np.arange(321) / 4
    dataset = ingest_fields(cluster, {"x": (lon, {})}, lon=lon)
    filters = [{"name": "stride", "lon": 2}, {"name": "reduce_space"}]
    result = run_chain(cluster, dataset, *filters, box={"lon": box})
    assert result["x_mean"].item() == pytest.approx(west + 40, abs=0.5)
