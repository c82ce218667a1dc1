"""No cut, concurrent query or corrupt replica changes a byte of a chain's result."""

import random
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import nearcut
from harness.cluster import has_exited, start_cluster, wait_until
from harness.replicas import list_shards
from harness.source_files import write_source_file

SHAPE = (96, 200, 1200)
RANGE_MASK = {"name": "mask", "keep": "quality_level >= 4"}
VALUE_MASK = {"name": "mask", "keep": "quality_level == 5 or quality_level == 3"}
MASKS = [RANGE_MASK, VALUE_MASK] + [
    {"name": "mask", "keep": text} for text in ("sst > 1", "sst % 2 < 1.5", "sst % 3 < 2.5")
]
# The second mask implies no range, and the third is the only use of a variable of one byte.
BITMAP_MASKS = [{"name": "mask", "keep": text} for text in ("sst > 1", "not sst > 29")] + [
    RANGE_MASK
]
MEAN = {"name": "reduce_time", "statistics": ["mean", "count"]}
ANOMALY = {"name": "anomaly", "group_by": "none"}
REDUCTIONS = [
    [MEAN],
    [ANOMALY, MEAN],
    [{"name": "regrid", "resolution": 1}, MEAN],
    [{"name": "stride", "time": 7}, MEAN],
    [{"name": "convert_units", "units": "K"}, {"name": "reduce_space"}],
]


def write_source(directory, step_count):
    generator = np.random.default_rng(0)
    shape = (step_count, *SHAPE[1:])
    sst = generator.integers(0, 3000, shape, np.int16)
    quality = generator.integers(0, 6, shape, np.int8)
    for step in range(step_count):
        # Clouds grow, so that a later frame fits into the bytes of an earlier one.
        quality[step, np.arange(SHAPE[1]) % 100 < step % 16] = 0
    return write_source_file(
        directory / "sst.nc",
        {"quality_level": (quality, {}), "sst": (sst, {"scale_factor": 0.01, "units": "degC"})},
        *((np.arange(size) + 0.5) / 10 for size in SHAPE[1:]),
        time=np.arange(step_count),
    )


@pytest.fixture(scope="module")
def source_path(tmp_path_factory):
    return write_source(tmp_path_factory.mktemp("source"), SHAPE[0])


@pytest.fixture
def cluster(source_path):
    """Tasks queue for the single thread of a node, so they join shared scans."""
    with start_cluster(3, 2, arguments=["--threads", 1]) as cluster:
        cluster.run("ingest", "rows", source_path, "--segment-shape", "16,200,1200")
        cluster.run("ingest", "tiles", source_path, "--segment-shape", "96,100,300")
        yield cluster


def make_query(dataset, filters, **box):
    return {"dataset": dataset, "variables": ["sst"], "box": box, "filters": filters}


def draw_query(generator):
    return make_query(
        generator.choice(["rows", "tiles"]),
        generator.sample(MASKS, generator.randint(1, 4)) + generator.choice(REDUCTIONS),
        lon=generator.choice([[0, 60], [30, 120], [0, 120]]),
        time=[generator.choice(["2020-01-01", "2020-01-02"]), "2020-12-31"],
    )


def run_queries(cluster, queries):
    """Runs `queries` concurrently, and returns the bytes of their results."""

    def read_bytes(query):
        with nearcut.connect(cluster.config_path) as client:
            result = client.query(query | {"dtype": "float64"}).to_xarray()
        return b"".join(variable.values.tobytes() for variable in result.data_vars.values())

    executor = ThreadPoolExecutor(len(queries))
    futures = [executor.submit(read_bytes, query) for query in queries]
    executor.shutdown(wait=False)
    nodes = cluster.get_nodes("storage", "compute")
    is_running = True
    while is_running:
        is_running = bool(wait(futures, timeout=0.2).not_done)
        assert [node["id"] for node in nodes if has_exited(node["pid"])] == []
    return [future.result() for future in futures]


def assert_results_equal(cluster, queries, expected):
    results = zip(queries, run_queries(cluster, queries), expected, strict=True)
    assert [query for query, left, right in results if left != right] == []


def test_random_chains_have_equal_bytes_at_every_cut(cluster):
    generator = random.Random(1)
    queries = [make_query(dataset, [*BITMAP_MASKS, MEAN]) for dataset in ("rows", "tiles")]
    for query in queries + [draw_query(generator) for _ in range(40)]:
        variants = [
            query
            | {
                "filters": [
                    stage | {"placement": "storage" if index < cut else "compute"}
                    for index, stage in enumerate(query["filters"])
                ]
            }
            for cut in range(len(query["filters"]) + 1)
        ]
        assert_results_equal(cluster, variants, run_queries(cluster, [query]) * len(variants))


def test_second_pass_reads_no_frame_of_another_query(cluster):
    """The anomaly borrows its first step from one query, and gets the others from the second."""
    queries = [
        make_query("tiles", [RANGE_MASK, MEAN]),
        make_query("tiles", [VALUE_MASK, MEAN], time=["2020-01-02", "2020-12-31"]),
        make_query("tiles", [VALUE_MASK, ANOMALY, MEAN]),
    ]
    expected = [run_queries(cluster, [query])[0] for query in queries]
    for _ in range(6):
        assert_results_equal(cluster, queries * 5, expected * 5)


def test_corrupt_chunk_detaches_no_query_with_frame_of_another(cluster, tmp_path):
    """The second query borrows the eastern chunk, and then reads the corrupt western one."""
    # The 96 steps of the other datasets are too few to detect a stale frame.
    cluster.run("ingest", "long", write_source(tmp_path, 192), "--segment-shape", "16,200,1200")
    queries = 5 * [
        make_query("long", [RANGE_MASK, MEAN], lon=[30, 120]),
        make_query("long", [VALUE_MASK, MEAN], lon=[0, 60]),
    ]
    expected = [run_queries(cluster, [query])[0] for query in queries[:2]] * 5
    dataset_uuid = cluster.run_json("dataset", "show", "long")["uuid"]
    for segment_index in range(12):
        # Variable 0 is quality_level.
        pattern = f"data/storage-*/shards/{dataset_uuid}/*/0/c.{segment_index}.*"
        path = min(cluster.directory.glob(pattern))
        contents = path.read_bytes()
        with path.open("r+b") as file:
            file.seek(len(contents) // 20)
            file.write(bytes([contents[len(contents) // 20] ^ 1]))
        assert_results_equal(cluster, queries, expected)
        wait_until(path.exists, f"{path} exists")
        with path.open("r+b") as file:
            file.write(contents)


def test_random_chains_have_equal_bytes_beside_others_and_corrupt_replicas(cluster):
    generator = random.Random(2)
    queries = [draw_query(generator) for _ in range(10)] + 5 * [
        make_query("rows", [RANGE_MASK, MEAN], lon=[30, 120]),
        make_query("rows", [VALUE_MASK, MEAN], lon=[0, 60]),
    ]
    expected = [run_queries(cluster, [query])[0] for query in queries]
    node = max(cluster.get_nodes("storage"), key=lambda node: len(list_shards(node)))
    for _ in range(8):
        for shard in sorted(list_shards(node)):
            with Path(node["data_dir"], shard).open("r+b") as file:
                file.seek(file.seek(0, 2) // 20)
                file.write(generator.randbytes(4))
        assert_results_equal(cluster, queries, expected)
