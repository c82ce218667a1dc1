"""Map tiles of a masked day, as an ordinary user with the six connections of a browser.

Each day's global view, which is the 16 tiles of zoom level 2 with fitted colour limits, starts
without page cache. A second gateway then shows it from the partial store. Then come single tiles of
the last day at random positions: each once, and again with other colour limits. Three tiles of each
zoom level are compared with NumPy.
"""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

import nearcut
from bench.common import (
    FIRST_DATE,
    create_argument_parser,
    evict_page_cache,
    generate_dataset,
    list_shard_files,
    log_progress,
    measure_seconds,
    print_figures,
)
from harness.cluster import JsonObject, start_cluster
from harness.gateway import GatewayClient, add_user
from harness.tiles import (
    Tile,
    assert_tile_shows,
    compute_pixel_means,
    fetch_tile,
    get_pixel_edges,
    locate_tile,
)

MASK = "quality_level >= 4"
LIMITS = (271, 303)
CONNECTION_COUNT = 6
VERIFIED_TILE_COUNT = 3
# The resolution of the regrid at each zoom level of a dataset of 0.01 degrees.
RESOLUTIONS = {0: 0.25, 1: 0.25, 2: 0.25, 3: 0.1, 4: 0.05, 5: 0.02, 6: 0.02, 7: None, 10: None}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--days", type=int, default=3)
    parser.add_argument("--tiles", type=int, default=100, help="for each zoom level")
    return parser.parse_args()


def fetch_global_view(gateway: GatewayClient, date: str) -> None:
    def fetch_position(position: tuple[int, ...]) -> None:
        fetch_tile(gateway, f"sst/sst/{date}", (2, position[0], position[1]), mask=MASK)

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(fetch_position, itertools.product(range(4), repeat=2)))


def verify_tile(client: nearcut.Client, date: str, tile: Tile, actual: np.ndarray) -> None:
    lat, lon = get_pixel_edges(tile)
    box = {"time": date, "lat": [lat[0] - 0.5, lat[-1] + 0.5], "lon": [lon[0] - 0.5, lon[-1] + 0.5]}
    filters: list[JsonObject] = [{"name": "mask", "keep": MASK}]
    if resolution := RESOLUTIONS[tile[0]]:
        filters.append({"name": "regrid", "resolution": resolution})
    query = {"dataset": "sst", "variables": ["sst"], "box": box, "filters": filters, "cache": False}
    field = client.query(query).to_xarray().sst[0]
    assert_tile_shows(actual, compute_pixel_means(field, tile), LIMITS)


def measure_zoom_level(
    gateway: GatewayClient, client: nearcut.Client, date: str, tiles: list[Tile]
) -> JsonObject:
    """A tile that was drawn before, or came with the global view, also counts as `first`."""
    milliseconds: dict[str, list[float]] = {"first": [], "repeated": []}
    for index, tile in enumerate(tiles):
        for name, limits in {"first": LIMITS, "repeated": (280, 300)}.items():
            start_time = time.perf_counter()
            actual = fetch_tile(
                gateway, f"sst/sst/{date}", tile, mask=MASK, range=f"{limits[0]},{limits[1]}"
            )
            milliseconds[name].append(1000 * (time.perf_counter() - start_time))
            if name == "first" and index >= len(tiles) - VERIFIED_TILE_COUNT:
                verify_tile(client, date, tile, actual)
    return {
        f"{name}_ms": np.percentile(values, [50, 99]).tolist()
        for name, values in milliseconds.items()
    }


def main() -> None:
    arguments = parse_arguments()
    generator = np.random.default_rng(arguments.seed)
    with (
        start_cluster(4, 3, uses_cache=True) as cluster,
        nearcut.connect(cluster.config_path) as client,
    ):
        generate_dataset(cluster, arguments.days, arguments.seed, resolution=0.01)
        gateway, other_gateway, _ = add_user(cluster, "viewer")
        dates = [str(np.datetime64(FIRST_DATE) + day) for day in range(arguments.days)]
        cold_seconds = []
        for date in dates:
            evict_page_cache(list_shard_files(cluster))
            cold_seconds.append(measure_seconds(partial(fetch_global_view, gateway, date)))
        reused_seconds = [
            measure_seconds(partial(fetch_global_view, other_gateway, date)) for date in dates
        ]
        log_progress(f"Cold global views: {cold_seconds} s")
        levels = {}
        for zoom in RESOLUTIONS:
            positions = generator.uniform([-70, -180], [70, 180], (arguments.tiles, 2))
            tiles = [locate_tile(zoom, *position) for position in positions]
            levels[zoom] = measure_zoom_level(gateway, client, dates[-1], tiles)
            log_progress(f"Zoom level {zoom}: {levels[zoom]}")
    worst_figures = {
        f"{name}_p99_ms": max(level[f"{name}_ms"][1] for level in levels.values())
        for name in ("first", "repeated")
    }
    print_figures(
        {
            "cold_view_seconds": cold_seconds,
            "second_gateway_seconds": reused_seconds,
            "p50_and_p99": levels,
        }
        | worst_figures
    )


if __name__ == "__main__":
    main()
