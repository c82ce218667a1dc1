"""The outputs of `marine_heatwave` besides its flag, and thresholds that the input has."""

import numpy as np
import pytest
import xarray as xr

from harness.testing.analysis import ingest_random_values
from nearcut import InvalidQueryError

OUTPUTS = ["flag", "intensity", "category", "threshold", "climatology"]
# The long series has two intervals of output steps.
DAY_COUNT = 6 * 365


@pytest.fixture(scope="module")
def source(cluster, tmp_path_factory):
    directory, axes = tmp_path_factory.mktemp("heatwaves"), (range(DAY_COUNT), range(3), range(70))
    return ingest_random_values(
        cluster, directory, 4, *axes, calendar="noleap", segment_shape="200,2,70"
    )


def compute_field(values, statistic):
    """Returns for each step the smoothed statistic of the windows of the first four years."""
    years = values[: 4 * 365].reshape(4, 365, *values.shape[1:])
    windows = np.concatenate([np.roll(years, shift, 1) for shift in range(-5, 6)])
    daily = statistic(np.ma.masked_invalid(windows)).filled(np.nan)
    smoothed = np.mean([np.roll(daily, shift, 0) for shift in range(-15, 16)], 0)
    return np.tile(smoothed, (6, 1, 1))


def test_outputs_follow_the_definition_of_hobday(source):
    values = source.values.values
    climatology = compute_field(values, lambda windows: windows.mean(0))
    threshold = compute_field(values, lambda windows: np.ma.median(windows, 0))
    parameters = {"baseline": (2020, 2023), "percentile": 50}
    flags = source.select().marine_heatwave(**parameters).to_xarray().sst_heatwave.values
    excess = threshold - climatology
    categories = np.where(excess > 0, ((values - climatology) // excess).clip(1, 4), 1) * flags
    assert set(np.unique(categories[flags == 1])) == {1, 2, 3, 4}

    result = source.assert_matches(
        source.select().marine_heatwave(outputs=OUTPUTS, **parameters),
        heatwave=flags,
        intensity=(values - climatology) * flags,
        category=categories,
        threshold=threshold,
        climatology=climatology,
    )

    assert result.sst_intensity.units == "K"
    assert result.sst_intensity.units_metadata == "temperature: difference"


def test_cached_fields_give_the_same_outputs(source):
    query = source.select(time="2025").marine_heatwave(baseline=(2020, 2023), outputs=OUTPUTS)
    expected = query.cache(False).to_xarray()

    for _ in range(2):
        xr.testing.assert_equal(query.cache(True).to_xarray(), expected)


def test_given_thresholds_replace_the_baseline(source, dataset_name):
    outputs = OUTPUTS[:3]
    source.select().marine_heatwave(outputs=OUTPUTS[3:]).save_dataset(dataset_name)
    expected = source.select().marine_heatwave(outputs=outputs).to_xarray()

    query = source.select().marine_heatwave(
        threshold=f"{dataset_name}:sst_threshold",
        climatology=f"{dataset_name}:sst_climatology",
        outputs=outputs,
    )

    xr.testing.assert_equal(query.to_xarray(), expected)
    assert expected.sst_heatwave.sum() > 1000


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"outputs": ["duration"]}, "valid outputs: flag, intensity, category"),
        ({"outputs": []}, "'outputs' is empty"),
        ({"climatology": "limit"}, "'climatology' needs 'threshold'"),
        ({"threshold": "limit", "percentile": 95}, "'threshold' excludes 'percentile'"),
        ({"threshold": "limit", "outputs": ["intensity"]}, "needs 'climatology'"),
        ({"threshold": "limit"}, "'limit' has the units 'degC', but 'sst' has 'K'"),
    ],
)
def test_invalid_parameters_are_refused(source, parameters, message):
    query = source.select().derive("limit", "sst * 0 + 20", units="degC")

    with pytest.raises(InvalidQueryError, match=message):
        query.filter("marine_heatwave", variable="sst", **parameters).explain()
