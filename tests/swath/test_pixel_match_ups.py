import numpy as np
import pytest

import nearcut
from harness.swaths import EARTH_RADIUS_KILOMETRES
from harness.testing.swaths import select_pixels


def compute_distances(pixels, lat, lon):
    y, x = np.radians(pixels["lat"]), np.radians(pixels["lon"] - lon)
    across = np.cos(y) * np.cos(np.radians(lat)) * np.sin(x / 2) ** 2
    haversine = np.sin((y - np.radians(lat)) / 2) ** 2 + across
    return 2 * EARTH_RADIUS_KILOMETRES * np.arcsin(np.sqrt(haversine))


@pytest.mark.parametrize(("kilometres", "hours"), [(30, 0.5), (300, 3)])
def test_track_takes_the_nearest_valid_pixel_within_both_limits(cluster, orbits, kilometres, hours):
    generator = np.random.default_rng(1)
    near = select_pixels(orbits.pixels, generator.integers(0, len(orbits.pixels["lat"]), 100))
    lat = np.r_[np.clip(near["lat"] + generator.normal(0, 0.2, 100), -90, 90), 90, -89, 0]
    lon = np.r_[(near["lon"] + generator.normal(0, 0.2, 100)) % 360, 0, 77, 180]
    seconds = np.r_[near["time"] + generator.integers(-3000, 3000, 100), near["time"][:3]]
    track = {
        "name": "track",
        "time": seconds.astype("datetime64[s]").astype(str).tolist(),
        "lat": lat.tolist(),
        "lon": lon.tolist(),
        "max_distance_km": kilometres,
        "tolerance_hours": hours,
    }
    filters = [{"name": "mask", "keep": "quality_level != 1"}, track]
    result = cluster.query({"dataset": orbits.name, "variables": ["sst"], "filters": filters})

    pixels = orbits.pixels
    pixels = select_pixels(pixels, (pixels["quality_level"] != 1) & np.isfinite(pixels["sst"]))
    expected = np.full((3, len(lat)), np.nan)
    for point, time in enumerate(seconds):
        candidates = select_pixels(pixels, abs(pixels["time"] - time) <= hours * 3600)
        distances = compute_distances(candidates, lat[point], lon[point])
        if distances.min(initial=np.inf) <= kilometres:
            index = distances.argmin()
            difference = candidates["time"][index] - time
            expected[:, point] = candidates["sst"][index], distances[index], difference
    assert 10 < np.isfinite(expected[0]).sum() < len(lat)
    np.testing.assert_allclose(result.sst, expected[0], rtol=2e-7)
    np.testing.assert_allclose(result.distance, expected[1], atol=2e-3)
    np.testing.assert_array_equal(result.time_difference, expected[2])
    np.testing.assert_array_equal(result.lat, lat)


def test_options_of_the_other_layout_are_refused(client, orbits, tiled_dataset):
    position = {"time": ["2020-01-02"], "lat": [1], "lon": [1]}
    with pytest.raises(nearcut.InvalidQueryError, match="nearest pixel of a swath"):
        client.dataset(orbits.name).select("sst").track(**position, window=3).to_xarray()
    with pytest.raises(nearcut.InvalidQueryError, match="only to the pixels"):
        client.dataset(tiled_dataset).select("sst").track(**position, max_distance_km=3).to_xarray()
