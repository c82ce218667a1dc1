"""The dates that Python sends for a series whose index has a time zone."""

import pandas as pd
import pytest

from nearcut.named_inputs import convert_input


@pytest.mark.parametrize("frequency", ["D", "MS"])
@pytest.mark.parametrize("time_zone", ["Europe/Berlin", "America/Los_Angeles"])
def test_local_midnights_label_their_own_dates(frequency, time_zone):
    series = pd.Series([1.0, 2, 3], pd.date_range("2020-03-01", periods=3, freq=frequency))

    assert convert_input("index", series.tz_localize(time_zone)) == convert_input("index", series)


def test_other_local_times_remain_instants():
    times = pd.date_range("2020-03-01", periods=3, freq="6h", tz="Europe/Berlin")

    assert convert_input("index", pd.Series([1.0, 2, 3], times))["time"] == list(times)
