"""Network namespaces that stand for hosts, joined by a switch whose links can be shaped."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

CLONE_NEWNET = 0x40000000


def can_create_namespaces() -> bool:
    return subprocess.run(["unshare", "--net", "true"], check=False).returncode == 0


def set_thread_namespace(file_descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file_descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns failed: {os.strerror(ctypes.get_errno())}")


class Namespace:
    """A network namespace without a route to the machine's own. It ends with its processes."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        command = ["unshare", "--net", "sh", "-ec", "ip link set lo up; echo ready; exec cat"]
        process = cleanup.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        if not process.stdout or process.stdout.readline() != b"ready\n":
            raise PermissionError("cannot create a network namespace; this needs root")
        self.pid = process.pid
        self.command_prefix = ["nsenter", f"--target={self.pid}", "--net"]

    def run_batch(self, program: str, *commands: str) -> None:
        """`program` is `ip` or `tc`."""
        batch = "\n".join(commands).encode()
        subprocess.run([*self.command_prefix, program, "-batch", "-"], input=batch, check=True)

    @contextlib.contextmanager
    def enter_namespace(self) -> Iterator[None]:
        """Applies to the calling thread, and to the threads and processes that it starts."""
        with (
            Path("/proc/thread-self/ns/net").open() as original,
            Path(f"/proc/{self.pid}/ns/net").open() as target,
        ):
            set_thread_namespace(target.fileno())
            try:
                yield
            finally:
                set_thread_namespace(original.fileno())


class Switch(Namespace):
    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        super().__init__(cleanup)
        self.run_batch("ip", "link add name br0 up type bridge")


class Host(Namespace):
    """A namespace with one Ethernet link, of MTU 1500, to `switch`."""

    def __init__(self, cleanup: contextlib.ExitStack, switch: Switch, address: str) -> None:
        super().__init__(cleanup)
        self._switch = switch
        self._port = f"veth{self.pid}"
        switch.run_batch(
            "ip",
            f"link add name {self._port} up master br0 type veth peer name eth0 netns {self.pid}",
        )
        self.run_batch("ip", f"address add {address}/24 dev eth0", "link set eth0 up")

    def limit_link(self, bits_per_second: float) -> None:
        """Limits each direction, with a burst of 2 ms and a FIFO queue of 20 ms."""
        burst_bytes = max(128 * 1024, bits_per_second / 8 * 0.002)
        bucket = f"root tbf rate {bits_per_second:.0f}bit burst {burst_bytes:.0f} latency 20ms"
        self.run_batch("tc", f"qdisc replace dev eth0 {bucket}")
        self._switch.run_batch("tc", f"qdisc replace dev {self._port} {bucket}")

    def read_link_bytes(self) -> int:
        """Returns the sum of the interface's counters of received and sent bytes."""
        return sum(self.read_byte_counters())

    def read_byte_counters(self) -> tuple[int, int]:
        """Returns the bytes that the interface has received and sent."""
        counters = Path(f"/proc/{self.pid}/net/dev").read_text().split("eth0:")[1].split()
        return int(counters[0]), int(counters[8])
