"""Studies of one dataset with the built-in filters."""

import numpy as np
import xarray as xr

from bench.studies.study import Comparison, Study, StudyData


def compare_trend(data: StudyData) -> Comparison:
    sst = data.load_sst().sst

    def build_peer() -> xr.Dataset:
        years = (sst.time - sst.time[0]) / np.timedelta64(1, "D") / 365.25
        years = years - years.mean()
        return xr.Dataset({"sst_trend": xr.dot(sst, years) / (years**2).sum()})

    return Comparison(
        data.client.dataset("daily_sst").select("sst").reduce_time("trend"), build_peer
    )


STUDIES: dict[str, Study] = {"trend": compare_trend}
