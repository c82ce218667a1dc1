"""Storage formats, files that store one grid differently, and files that must be refused."""

import struct

import netCDF4
import numcodecs
import numpy as np
import pytest
import zarr.codecs

from harness.testing.ingest import (
    assert_dataset_equals,
    assert_ingest_refused,
    decode_sources,
    make_source,
    write_netcdf,
)

CHUNKS = (3, 5, 7)
NETCDF_CHUNKS = {"chunksizes": CHUNKS}


def write_zarr(source, path, zarr_format, encoding):
    encoding = {"chunks": CHUNKS, **encoding}
    with zarr.config.set({"array.order": encoding.pop("order", "C")}):
        encodings = dict.fromkeys(source.data_vars, encoding)
        source.to_zarr(path, zarr_format=zarr_format, encoding=encodings, consolidated=False)
    return path


def write_with_netcdf4(source, path, file_format="NETCDF4", is_time_unlimited=False, **options):
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        for name, size in source.sizes.items():
            file.createDimension(name, None if is_time_unlimited and name == "time" else size)
        for name, array in source.variables.items():
            attributes = dict(array.attrs)
            storage = {
                "fill_value": attributes.pop("_FillValue", None),
                **(options if array.ndim > 1 else {}),
            }
            dtype = array.dtype.newbyteorder(storage.get("endian", "native"))
            variable = file.createVariable(name, dtype, array.dims, **storage)
            variable.set_auto_maskandscale(False)
            variable.setncatts(attributes)
            variable[:] = array.values
    return path


@pytest.mark.parametrize(
    "options",
    [
        {"file_format": "NETCDF3_CLASSIC"},
        {"file_format": "NETCDF3_64BIT_OFFSET", "is_time_unlimited": True},
        {"file_format": "NETCDF3_64BIT_DATA", "is_time_unlimited": True},
        {"contiguous": True, "endian": "big"},
        {**NETCDF_CHUNKS, "compression": "zlib", "shuffle": False},
        {**NETCDF_CHUNKS, "compression": "zlib", "endian": "big"},
        {**NETCDF_CHUNKS, "compression": "zlib", "fletcher32": True},
        {**NETCDF_CHUNKS, "compression": "zstd"},
    ],
    ids=str,
)
def test_netcdf_storage_variant_reads_back(cluster, dataset_name, tmp_path, options):
    source = make_source(range(7))
    path = write_with_netcdf4(source, tmp_path / "a.nc", **options)
    cluster.run("ingest", dataset_name, path, "--segment-shape", "4,6,8")
    assert_dataset_equals(cluster, dataset_name, source)


@pytest.mark.parametrize(
    ("zarr_format", "encoding"),
    [
        (2, {}),
        (2, {"compressors": None, "chunk_key_encoding": {"name": "v2", "separator": "/"}}),
        (2, {"compressors": [numcodecs.Zlib()], "order": "F"}),
        (2, {"compressors": [numcodecs.LZ4()]}),
        (3, {}),
        (3, {"compressors": [zarr.codecs.GzipCodec(), zarr.codecs.Crc32cCodec()]}),
        (3, {"serializer": zarr.codecs.BytesCodec(endian="big")}),
        (3, {"shards": (6, 10, 14), "compressors": [zarr.codecs.BloscCodec()]}),
        (3, {"shards": (6, 5, 21), "filters": [zarr.codecs.TransposeCodec(order=(2, 0, 1))]}),
    ],
)
def test_zarr_storage_variant_reads_back(cluster, dataset_name, tmp_path, zarr_format, encoding):
    source = make_source(range(7))
    # Chunks that hold only the fill value are not written.
    source.sst[:3, :5], source.quality[:3, :5] = -32768, 0
    path = write_zarr(source, tmp_path / "a.zarr", zarr_format, encoding)
    cluster.run("ingest", dataset_name, f"{path}/", "--segment-shape", "4,6,8")
    assert_dataset_equals(cluster, dataset_name, source)


def test_unwritten_netcdf4_records_are_missing(cluster, dataset_name, tmp_path):
    source = make_source(range(8))[["sst", "wind"]]
    path = write_with_netcdf4(
        source.isel(time=[0]), tmp_path / "a.nc", is_time_unlimited=True, **NETCDF_CHUNKS
    )
    with netCDF4.Dataset(path, "a") as file:
        file["time"][:] = source.time.values
        file["wind"][7] = source.wind.values[7]
    source.sst[1:], source.wind[1:7] = -32768, -9999.9
    cluster.run("ingest", dataset_name, path)
    assert_dataset_equals(cluster, dataset_name, source)


def store_differently(source, generator):
    """Returns the same field with random axis orders, names, conventions and types."""
    source = source.copy(deep=True)
    source.sst.attrs["units"] = generator.choice(["K", "kelvin", "degK"]).item()
    source["quality"] = source.quality.astype(generator.choice(["u1", "i2", "i4"]))
    if generator.random() < 0.3:
        source["sst"] = (source.sst.dims, decode_sources(source).sst.values, {"units": "K"})
    if generator.random() < 0.5:
        source = source.assign_coords(
            lon=source.lon.copy(data=np.float32(source.lon % 360))
        ).sortby("lon")
    if generator.random() < 0.5:
        attributes = {"units": "Hours since 2019-12-31T00:00Z", "calendar": "proleptic_gregorian"}
        source["time"] = ("time", np.int64(source.time * 24 + 24), attributes)
    source = source.isel(
        {name: slice(None, None, generator.choice([1, -1])) for name in source.dims}
    )
    source = source.transpose(*generator.permutation(list(source.dims)).tolist())
    return source.rename(lat="Y", lon="Longitude") if generator.random() < 0.5 else source


@pytest.mark.parametrize("seed", range(4))
def test_files_that_store_one_grid_differently_form_one_dataset(
    cluster, dataset_name, tmp_path, seed
):
    generator = np.random.default_rng(seed)
    sources = [make_source(range(first_day, first_day + 3), seed) for first_day in range(0, 24, 3)]
    paths = [write_netcdf(sources[0], tmp_path / "earliest.nc")]
    for index, source in enumerate(sources[1:]):
        stored = store_differently(source, generator)
        chunks = tuple(generator.integers(1, stored.sst.shape, endpoint=True).tolist())
        if index % 3 == 0:
            paths.append(write_zarr(stored, tmp_path / f"{index}.zarr", 3, {"chunks": chunks}))
        else:
            paths.append(
                write_with_netcdf4(stored, tmp_path / f"{index}.nc", chunksizes=chunks, zlib=True)
            )
    segment_shape = ",".join(map(str, generator.integers(2, 12, 3)))
    cluster.run(
        "ingest", dataset_name, *generator.permutation(paths), "--segment-shape", segment_shape
    )
    assert_dataset_equals(cluster, dataset_name, *sources)


def test_variables_may_be_in_separate_files_with_interleaved_steps(cluster, dataset_name, tmp_path):
    source = make_source(range(70))[["sst", "wind"]]
    for day in range(70):
        write_with_netcdf4(source[["sst"]].isel(time=[day]), tmp_path / f"sst_{day}.nc")
    for phase in range(2):
        write_netcdf(
            source[["wind"]].isel(time=slice(phase, None, 2)), tmp_path / f"wind_{phase}.nc"
        )
    cluster.run("ingest", dataset_name, tmp_path, "--segment-shape", "68,7,9")
    assert_dataset_equals(cluster, dataset_name, source)


def test_paths_come_from_directories_and_lists(cluster, dataset_name, tmp_path):
    sources = [make_source([day]) for day in range(4)]
    (tmp_path / "archive/2020").mkdir(parents=True)
    for source, name in zip(
        sources, ["archive/2020/A.NC", "archive/no_extension", "b c.nc", "d.nc"], strict=True
    ):
        write_netcdf(source, tmp_path / name)
    (tmp_path / "archive/README.md").write_text("not a source")
    (tmp_path / "archive/._A.nc").write_text("not a source")
    (tmp_path / "archive/cycle").symlink_to(tmp_path / "archive")
    path_list = tmp_path / "paths.txt"
    path_list.write_bytes(f"\ufeffb c.nc\r\n\r\n# comment\r\n{tmp_path}/d.nc".encode())
    cluster.run("ingest", dataset_name, path_list, tmp_path / "archive", tmp_path / "d.nc")
    assert_dataset_equals(cluster, dataset_name, *sources)


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"])
@pytest.mark.parametrize("is_time_unlimited", [False, True])
def test_truncated_file_is_refused(cluster, dataset_name, tmp_path, file_format, is_time_unlimited):
    path = write_with_netcdf4(
        make_source([1, 2]), tmp_path / "short.nc", file_format, is_time_unlimited
    )
    write_netcdf(make_source([0]), tmp_path / "complete.nc")
    contents = path.read_bytes()
    for size, cause in ((len(contents) - 1, "is truncated"), (60, "is truncated"), (0, "is empty")):
        path.write_bytes(contents[:size])
        assert_ingest_refused(cluster, dataset_name, [tmp_path], "short.nc", cause)


@pytest.mark.parametrize(
    ("encoding", "key", "cause"),
    [
        ({}, "c/0/1/1", "truncated or corrupt"),
        ({"compressors": None}, "c/0/1/1", "truncated or corrupt"),
        ({"shards": (3, 10, 14)}, "c/0/0/0", "truncated or corrupt"),
        ({}, "zarr.json", "zarr.json"),
    ],
)
def test_damaged_zarr_store_is_refused(cluster, dataset_name, tmp_path, encoding, key, cause):
    path = write_zarr(make_source(range(3)), tmp_path / "a.zarr", 3, encoding)
    (path / "sst" / key).write_bytes((path / "sst" / key).read_bytes()[:-9])
    assert_ingest_refused(cluster, dataset_name, [path], "a.zarr", key, cause)


def test_corrupt_chunk_leaves_the_dataset_unchanged_until_it_is_repaired(
    cluster, dataset_name, tmp_path
):
    sources = [make_source([0]), make_source(range(1, 200))]
    cluster.run("ingest", dataset_name, write_netcdf(sources[0], tmp_path / "a.nc"))
    path = write_with_netcdf4(sources[1], tmp_path / "b.nc", zlib=True)
    contents = path.read_bytes()
    middle = len(contents) * 3 // 4
    path.write_bytes(contents[:middle] + bytes(8) + contents[middle + 8 :])
    assert_ingest_refused(cluster, dataset_name, [path, "--append"], "b.nc", "truncated or corrupt")

    path.write_bytes(contents)
    cluster.run("ingest", dataset_name, path, "--append")
    assert_dataset_equals(cluster, dataset_name, *sources)


def assign_attributes(source, name, **attributes):
    return source.assign({name: source[name].assign_attrs(attributes)})


@pytest.mark.parametrize(
    ("modify_source", "cause"),
    [
        (lambda source: source.isel(lat=slice(1, None)), "12 lat values"),
        (
            lambda source: source.assign(lon=source.lon.copy(data=source.lon + 0.001)),
            "lon=-169.999",
        ),
        (lambda source: source.expand_dims(depth=[0.0, 5]), "2 level values"),
        (lambda source: assign_attributes(source, "sst", units="degC"), "'degC', expected 'K'"),
        (lambda source: assign_attributes(source, "time", calendar="noleap"), "'noleap'"),
        (
            lambda source: assign_attributes(source, "time", units="months since 2020"),
            "fixed length",
        ),
        (
            lambda source: assign_attributes(
                source, "quality", flag_values=[0], flag_meanings="best"
            ),
            "flag 'best'",
        ),
        (
            lambda source: source.assign(lat=source.lat.copy(data=source.lat * np.nan)),
            "missing value",
        ),
        (lambda source: source.isel(time=[0, 0]), "duplicate value"),
        (lambda source: source.drop_vars("wind"), "lacks variable 'wind'"),
        (lambda source: source.drop_vars("lat"), "latitude and longitude coordinates"),
        (lambda source: source.squeeze("time", drop=True), "time coordinate"),
    ],
)
def test_conflicting_file_is_refused_by_name(cluster, dataset_name, tmp_path, modify_source, cause):
    first_source = assign_attributes(
        make_source([0]), "quality", flag_values=[5], flag_meanings="best"
    )
    first_path = write_netcdf(first_source, tmp_path / "first.nc")
    path = write_netcdf(modify_source(make_source([1])), tmp_path / "second.nc")
    assert_ingest_refused(cluster, dataset_name, [path, first_path], "second.nc", cause)
    cluster.run("ingest", dataset_name, first_path)
    assert_ingest_refused(cluster, dataset_name, [path, "--append"], "second.nc", cause)


def test_variables_may_be_in_the_only_group_of_a_file(cluster, dataset_name, tmp_path):
    source = make_source([0, 1])
    path = write_netcdf(
        source, tmp_path / "a.nc", group="L3/Grid", encoding={"sst": {"zlib": True}}
    )
    cluster.run("ingest", dataset_name, path)
    assert_dataset_equals(cluster, dataset_name, source)


@pytest.mark.parametrize(
    ("contents", "cause"),
    [(b"\x1f\x8b\x08\0", "gzip"), (b"<html>", "failed download"), (b"GRIB", "GRIB format")],
)
def test_file_of_another_format_is_refused_with_that_format(
    cluster, dataset_name, tmp_path, contents, cause
):
    (tmp_path / "a.nc").write_bytes(contents)
    assert_ingest_refused(cluster, dataset_name, [tmp_path], "a.nc", cause)


@pytest.mark.parametrize(("object_offset", "index", "size"), [(16, 0, 0), (40, 2, 2**29)])
def test_file_that_hangs_or_crashes_hdf5_is_refused_by_name(
    cluster, dataset_name, tmp_path, object_offset, index, size
):
    """HDF5 1.10 loops on a global heap object of index and size 0, and crashes on a huge one."""
    path = write_netcdf(make_source(), tmp_path / "corrupt.nc")
    contents = bytearray(path.read_bytes())
    struct.pack_into("<QQ", contents, contents.index(b"GCOL") + object_offset, index, size)
    path.write_bytes(contents)

    assert_ingest_refused(cluster, dataset_name, [path], f"'{path}'")


def test_files_with_the_same_time_step_are_refused(cluster, dataset_name, tmp_path):
    write_netcdf(make_source([0, 1]), tmp_path / "a.nc")
    write_netcdf(make_source([1, 2]), tmp_path / "b.nc")
    assert_ingest_refused(
        cluster, dataset_name, [tmp_path], "a.nc", "b.nc", "duplicate time step 2020-01-02"
    )


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--variables", "sst,salinity"], "salinity; valid variables: sst, quality, wind"),
        (["absent.nc"], "absent.nc"),
        (["--append"], "unknown dataset 'dataset_"),
        (["--append", "--replace"], "exclude each other"),
        (["--part", "3/2"], "--part is '3/2'"),
        (["--memory", "1MiB"], "at least 256"),
        (["--valid-range", "packed"], "stored, unpacked, ignore"),
        (["--standard-name", "sst"], "expected VARIABLE=NAME"),
        (["--standard-name", "salinity="], "'salinity'; valid variables: lat, lon, quality, sst"),
    ],
)
def test_invalid_argument_is_refused(cluster, dataset_name, tmp_path, arguments, cause):
    path = write_netcdf(make_source(), tmp_path / "a.nc")
    assert_ingest_refused(cluster, dataset_name, [path, *arguments], cause)
