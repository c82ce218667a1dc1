"""Hosts on which the commands of docs/operations/deployment.md run unchanged.

A host has its own network, processes and system directories, and the programs and the user of
the Debian package. fake_commands/ replaces ssh, scp, sudo and systemctl.
"""

import shlex
import subprocess
from pathlib import Path

from harness.cluster import NEARCUT_BINARY, REPOSITORY_DIRECTORY, Cluster, get_ip_address
from harness.deployment import CLIENT_ADDRESS
from harness.network import Host, Switch
from harness.testing.manual import open_client_shell

# Runs as process 1, so the end of its standard input ends every process of the host.
BOOT_SCRIPT = """
umask 022
mkdir home log
mount --bind log /var/log
mount -t tmpfs tmpfs /run
for directory in /etc /srv /usr/bin /var/lib; do
  mkdir -p /run/upper$directory /run/work$directory
  mount -t overlay overlay $directory \\
    -o lowerdir=$directory,upperdir=/run/upper$directory,workdir=/run/work$directory
done
for program in nearcut nearcut-filter-host; do
  touch /usr/bin/$program
  mount --bind -o ro ../bin/$program /usr/bin/$program
done
systemd-sysusers --inline 'u nearcut'
echo ready
cat
exit
"""


def boot_host(cleanup, host, directory):
    directory.mkdir(parents=True)
    command = ["unshare", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"]
    process = cleanup.enter_context(
        subprocess.Popen(
            [*host.command_prefix, *command, BOOT_SCRIPT],
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
    )
    assert process.stdout.readline() == b"ready\n", f"host {directory.name} failed to boot"
    (directory / "pid").write_text(str(process.pid))


class Deployment(Cluster):
    """Empty hosts at `addresses`, and an operator's `shell` on a further host."""

    def __init__(self, cleanup, home_directory, addresses):
        super().__init__(home_directory / "deployment", [], {})
        self.hosts_directory = home_directory / "hosts"
        # The build's own files need not be executable by other users.
        programs = [NEARCUT_BINARY, f"{NEARCUT_BINARY}-filter-host"]
        subprocess.run(["install", "-Dt", self.hosts_directory / "bin", *programs], check=True)
        switch = Switch(cleanup)
        for address in addresses:
            boot_host(cleanup, Host(cleanup, switch, address), self.hosts_directory / address)
        self.command_prefix = Host(cleanup, switch, CLIENT_ADDRESS).command_prefix
        self.shell = open_client_shell(home_directory, self)
        self.shell.prepend_to_path(REPOSITORY_DIRECTORY / "tests/fake_commands")
        self.shell.environment["HOSTS_DIRECTORY"] = str(self.hosts_directory)

    def get_root_directory(self, node):
        pid = (self.hosts_directory / get_ip_address(node) / "pid").read_text()
        return Path(f"/proc/{pid}/root")

    def control_units(self, action, *nodes):
        for node in nodes:
            command = ["ssh", get_ip_address(node), "systemctl", action, f"nearcut-{node['id']}"]
            self.shell.run_bash(shlex.join(command))
