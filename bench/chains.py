"""Variants of the main job's chain, their manual placements, and their reference."""

import datetime

import numpy as np

from bench.verification import MainJobReference
from harness.cluster import JsonObject

HEAVY_FILTER = {
    "name": "derive",
    "variable": "sst",
    "expression": "exp(sin(sst)) + log(2 + cos(sst)) + atan2(sst, 300)",
}
REGISTERED_HEAVY_FILTER = {"name": "registered_heavy"}


def compute_heavy_filter(kelvin: np.ndarray) -> np.ndarray:
    return np.exp(np.sin(kelvin)) + np.log(2 + np.cos(kelvin)) + np.arctan2(kelvin, 300)


def add_heavy_filter(query: JsonObject, heavy_filter: JsonObject = HEAVY_FILTER) -> JsonObject:
    decode, mask, *others = query["filters"]
    return query | {"filters": [decode, mask, heavy_filter, *others]}


def remove_time_reduction(query: JsonObject) -> JsonObject:
    return query | {"filters": query["filters"][:-1], "dtype": "float32"}


def keep_only_mean(query: JsonObject, **options: str) -> JsonObject:
    """`options` are further parameters of `reduce_time`."""
    reduction = {"name": "reduce_time", "statistics": ["mean"], **options}
    return query | {"filters": [*query["filters"][:-1], reduction], "dtype": "float32"}


def place_filters(query: JsonObject, cut_index: int | None, **options: int) -> JsonObject:
    """Puts the first `cut_index` filters on storage nodes; the others get `options` as well.

    With None, the placement stays automatic.
    """
    if cut_index is None:
        return query
    storage, compute = query["filters"][:cut_index], query["filters"][cut_index:]
    return query | {
        "filters": [step | {"placement": "storage"} for step in storage]
        + [step | {"placement": "compute"} | options for step in compute]
    }


class ChainReference(MainJobReference):
    def compute_answer(self, query: JsonObject) -> dict[str, np.ndarray]:
        """`query` is a main job after any of this module's functions."""
        if any(step["name"] == REGISTERED_HEAVY_FILTER["name"] for step in query["filters"]):
            decode, mask, _, *others = query["filters"]
            answer = self.compute_answer(query | {"filters": [decode, mask, HEAVY_FILTER, *others]})
            return {name.replace("sst", "sst_heavy"): values for name, values in answer.items()}
        filters = [step for step in query["filters"] if step["name"] != HEAVY_FILTER["name"]]
        if filters != query["filters"]:
            kelvin_by_code = self.kelvin_by_code
            self.kelvin_by_code = compute_heavy_filter(kelvin_by_code)
            answer = self.compute_answer(query | {"filters": filters})
            self.kelvin_by_code = kelvin_by_code
            return answer
        if filters[-1]["name"] == "reduce_time":
            answer = super().compute_answer(query)
            names = (f"sst_{name}" for name in filters[-1].get("statistics", ["mean"]))
            return {name: answer[name] for name in names}
        first, last = map(datetime.date.fromisoformat, query["box"]["time"])
        daily_means = []
        for day in range((last - first).days + 1):
            box = query["box"] | {"time": [str(first + datetime.timedelta(day))] * 2}
            daily_query = {"box": box, "filters": [*filters, {"name": "reduce_time"}]}
            daily_means.append(self.compute_answer(daily_query)["sst_mean"])
        return {"sst": np.stack(daily_means)}
