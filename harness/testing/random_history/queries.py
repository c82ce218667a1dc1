"""The queries of the history, each with the comparison of its result with NumPy."""

from dataclasses import dataclass

import numpy as np

import nearcut
from harness.swaths import bin_pixels
from harness.testing.random_history import sources
from harness.testing.swaths import make_binning_query

RESOLUTION, FINE_RESOLUTION = 30, 5
REGRID, MEAN = {"name": "regrid", "resolution": RESOLUTION}, {"name": "reduce_time"}
SST = {"dataset": "sst", "variables": ["sst"], "dtype": "float64"}
QUARTER = SST | {"box": {"time": ["2020-01-01", "2020-03-31"]}}
QUARTER_DAYS, MONTH_DAYS = range(91), (range(31), range(31, 60), range(60, 91))
INDEX_INPUT = {"index": {"dataset": "model", "filters": [{"name": "reduce_space"}]}}


@dataclass(frozen=True)
class CheckedQuery:
    name: str
    document: dict
    dataset_names: tuple
    # Takes the result, and a state of each dataset.
    is_match: object


def is_close(actual, expected):
    actual, expected = np.squeeze(np.asarray(actual)), np.squeeze(expected)
    return actual.shape == expected.shape and np.allclose(
        actual, expected, rtol=1e-10, atol=1e-10, equal_nan=True
    )


def make_derivation(expression):
    return {"name": "derive", "variable": "sst", "expression": expression}


def regrid_steps(steps, resolution=RESOLUTION):
    return np.array([sources.compute_cell_means(*step, resolution) for step in steps.items()])


def compute_index(steps):
    return np.array([sources.compute_global_mean(*step) for step in steps.items()])[:, None, None]


def make_regrid_query(dataset_name):
    filters = [{"name": "regrid", "resolution": FINE_RESOLUTION}]
    return CheckedQuery(
        f"regrid {dataset_name}",
        SST | {"dataset": dataset_name, "filters": filters},
        (dataset_name,),
        lambda result, steps: is_close(result.sst, regrid_steps(steps, FINE_RESOLUTION)),
    )


def make_joined_query(name, reducer, day_groups):
    def is_match(result, sst, model):
        offsets = compute_index(model) - 2 * regrid_steps(model)
        joined = regrid_steps(sst)[QUARTER_DAYS] + offsets[QUARTER_DAYS]
        return is_close(result.sst_mean, [joined[days].mean(0) for days in day_groups])

    inputs = INDEX_INPUT | {"other": {"dataset": "model"}}
    filters = [make_derivation("sst - 2 * other:sst + index:sst_mean"), REGRID, reducer]
    document = QUARTER | {"inputs": inputs, "filters": filters}
    return CheckedQuery(name, document, ("sst", "model"), is_match)


def is_broadcast_match(result, sst, model):
    differences = regrid_steps(sst)[QUARTER_DAYS] - compute_index(model)[QUARTER_DAYS]
    return is_close(result.sst_mean, differences.mean(0))


def is_binning_match(result, steps):
    pixels = sources.get_pixels(steps)
    means, counts = bin_pixels(pixels, "sst", result)
    return (
        counts.sum() == np.isfinite(pixels["sst"]).sum()
        and np.array_equal(counts, result.sst_count)
        and np.allclose(result.sst, means, rtol=3e-7, atol=1e-6, equal_nan=True)
    )


@nearcut.define_filter(along="time", outputs=["weighted_sum"])
def compute_weighted_sum(sst):
    return np.sum(sst * np.arange(1, len(sst) + 1))


def make_python_query(client):
    def is_match(result, steps):
        terms = (sources.make_coarse_values(*step) * (step[0] + 1) for step in steps.items())
        return is_close(result.weighted_sum, sum(terms))

    query = client.query({"dataset": "coarse", "dtype": "float64"}).apply(compute_weighted_sum)
    return CheckedQuery("python filter", query.to_dict(), ("coarse",), is_match)


MEAN_QUERY = CheckedQuery(
    "mean",
    SST | {"filters": [REGRID, MEAN]},
    ("sst",),
    lambda result, steps: is_close(result.sst_mean, regrid_steps(steps).mean(0)),
)
BROADCAST_QUERY = CheckedQuery(
    "broadcast input",
    QUARTER
    | {"inputs": INDEX_INPUT, "filters": [REGRID, make_derivation("sst - index:sst_mean"), MEAN]},
    ("sst", "model"),
    is_broadcast_match,
)
SST_REGRID_QUERY, MODEL_REGRID_QUERY = map(make_regrid_query, ("sst", "model"))
JOINED_QUERY = make_joined_query("joined input", MEAN, [QUARTER_DAYS])
MONTHLY_QUERY = make_joined_query("monthly means", MEAN | {"resample": "month"}, MONTH_DAYS)
BINNING_QUERY = CheckedQuery("binning", make_binning_query("swath"), ("swath",), is_binning_match)
POLAR_QUERY = CheckedQuery(
    "polar mean",
    {"dataset": "polar", "dtype": "float64", "filters": [MEAN]},
    ("polar",),
    lambda result, steps: is_close(
        result.v_mean, np.nanmean([sources.make_polar_values(*step) for step in steps.items()], 0)
    ),
)
