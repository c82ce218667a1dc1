"""A chain for each combination of axes that a result can have."""

MEAN = {"name": "reduce_time", "statistics": ["mean", "count"]}
POSITIONS = {"lat": [12, -40, 3], "lon": [100, -3, 170]}
REGIONS = {
    "type": "GeometryCollection",
    "geometries": [
        {"type": "Polygon", "coordinates": [[[west, -30], [west + 90, -30], [west, 40]]]}
        for west in (-170, -140, 50)
    ],
}
TRACK_TIMES = ["2020-02-01", "2020-01-03", "2020-02-01"]

# Each chain has the dimensions of its result.
RESULT_KINDS = {
    "month": ([MEAN | {"group_by": "month"}], ("month", "lat", "lon")),
    "season": ([MEAN | {"group_by": "season"}, {"name": "reduce_space"}], ("season",)),
    "calendar_day": ([MEAN | {"group_by": "calendar_day"}], ("calendar_day", "lat", "lon")),
    "map": ([MEAN], ("lat", "lon")),
    "series": ([{"name": "point", "lat": 1, "lon": 2}], ("time",)),
    "zonal": ([{"name": "reduce_space", "axes": ["lon"]}], ("time", "lat")),
    "meridional": ([{"name": "reduce_space", "axes": ["lat"]}, MEAN], ("lon",)),
    "scalar": ([{"name": "reduce_space"}, MEAN], ()),
    "point": ([{"name": "points", **POSITIONS}], ("time", "point")),
    "track": ([{"name": "track", "time": TRACK_TIMES, **POSITIONS}], ("point",)),
    "lag": (
        [{"name": "regression", "other": "quality_level", "lags": [-2, 0, 5]}],
        ("lag", "lat", "lon"),
    ),
    "region": ([{"name": "reduce_regions", "geometry": REGIONS}], ("time", "region")),
    "bin": ([{"name": "histogram", "edges": [270, 271, 290, 291, 310]}], ("bin",)),
}
