"""The limit of each stage of the main job alone, in GB/s, without a cluster."""

import tempfile
from pathlib import Path

from bench import hardware
from bench.common import CORE_COUNT, create_argument_parser, print_figures


def main() -> None:
    create_argument_parser(__doc__).parse_args()
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(hardware.DISK_READER_COUNT)]
        write_rate = hardware.measure_disk_write_rate(paths)
        read_rate = hardware.measure_disk_read_rate(paths)
    print_figures(
        {
            "disk_read": read_rate,
            "output_write": write_rate,
            "loopback_socket": hardware.measure_socket_rate(),
            "memory_read_one_core": hardware.measure_memory_read_rate(1),
            "memory_read_all_cores": hardware.measure_memory_read_rate(CORE_COUNT),
            "one_core": hardware.measure_stage_rates(1),
            "per_core_on_all_cores": hardware.measure_stage_rates(CORE_COUNT),
        }
    )


if __name__ == "__main__":
    main()
