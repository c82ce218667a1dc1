"""The CPU time of a form of the main job if each stage ran at its rate without a cluster."""

from bench import hardware
from bench.common import log_progress
from bench.shape_workload import Shape
from harness.cluster import REPOSITORY_DIRECTORY, JsonObject

# The kernel benchmark reads int16 and int8 variables on a 0.1-degree grid.
KERNEL_BYTES_PER_CELL = 3
FINE_TARGETS_PER_SOURCE_CELL = (0.1 / 0.125) ** 2
# A result passes from a worker to the gateway, and from there to the client.
RESULT_SOCKET_CALL_COUNT = 3


class Roofline:
    """Has the rates of this checkout's kernels on one core, whichever binary is measured."""

    def __init__(self) -> None:
        log_progress("Measuring the rates of the kernels")
        build_directory = REPOSITORY_DIRECTORY / "build/release"
        (storage,) = hardware.run_native_benchmark(
            "storage_benchmark", "--threads", 1, "--days", 16, build_directory=build_directory
        )
        self._read_rate = storage["scan_gigabytes_per_cpu_second"]
        self._socket_rate = hardware.measure_socket_rate()
        (self._kernel_rates,) = hardware.run_native_benchmark(
            "filter_kernels_benchmark",
            *("regrid_two_degrees", "regrid_fine", "regrid_fine_std", "arithmetic_mask", "derive"),
            build_directory=build_directory,
        )

    def _sum_nanoseconds_per_cell(self, stage_names: list[str]) -> float:
        return sum(KERNEL_BYTES_PER_CELL / self._kernel_rates[name] for name in stage_names)

    def compute_seconds(self, shape: Shape, target_plane_size: int, run: JsonObject) -> float:
        """`run` holds the query's statistics. Halos, partials and planning count as free."""
        source_stages = [
            "regrid_two_degrees.decode",
            "arithmetic_mask.mask"
            if shape.mask.kind == "arithmetic"
            else "regrid_two_degrees.mask",
            *(["derive.derive"] if shape.subtracts_bias else []),
            "regrid_two_degrees.regrid",
        ]
        target_stages = [
            "regrid_fine.regrid",
            "regrid_fine_std.reduce_time" if shape.has_deviation else "regrid_fine.reduce_time",
        ]
        target_count = target_plane_size * len(shape.days)
        nanoseconds = (
            run["selected_bytes"] / self._read_rate
            + shape.count_source_cells() * self._sum_nanoseconds_per_cell(source_stages)
            + target_count
            * self._sum_nanoseconds_per_cell(target_stages)
            / FINE_TARGETS_PER_SOURCE_CELL
            + run["result_bytes"] * RESULT_SOCKET_CALL_COUNT / self._socket_rate
        )
        return nanoseconds / 1e9
