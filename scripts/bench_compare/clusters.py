"""Forms a cluster of one build: as processes on this machine, or with one server on each host."""

import abc
import argparse
import base64
import contextlib
import hmac
import json
import os
import signal
import socket
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from .barrier import Barrier, Coordinator
from .host_metrics import serve_host_metrics
from .supervisor import BenchError, Supervisor

# Offsets from --base-port. The first three are those of `tyto dev`.
S3_OFFSET, RPC_OFFSET, ADMIN_OFFSET, HOST_METRICS_OFFSET, COORDINATOR_OFFSET, GENERATOR_OFFSET = (
    0,
    300,
    600,
    900,
    901,
    910,
)
ZONES = "abc"
KILLED_ZONE = "c"
SEED_COUNT = 9
LOOPBACK = "127.0.0.1"


class Build:
    def __init__(self, text: str) -> None:
        words = text.split()
        name = words.pop(0)[:-1] if words and words[0].endswith(":") else None
        self.variables = {}
        while words and "=" in words[0]:
            variable, _, value = words.pop(0).partition("=")
            self.variables[variable] = value
        path, *self.flags = words
        self.path, self.name = os.path.abspath(path), name or os.path.basename(path)


class Credentials(NamedTuple):
    token: str
    access_key: str
    secret_key: str


def compute_hmac(secret: str, message: str) -> str:
    return hmac.new(secret.encode(), message.encode(), "sha256").hexdigest()


def call_admin(
    address: str, token: str, path: str, body: dict[str, str] | None = None, timeout_seconds: float = 10
) -> bytes:
    password = compute_hmac(token, "tyto admin password")[:32]  # As admin.DerivePassword.
    headers = {"Authorization": "Basic " + base64.b64encode(f"admin:{password}".encode()).decode()}
    request = urllib.request.Request(
        f"http://{address}{path}", json.dumps(body).encode() if body else None, headers
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        request, timeout=timeout_seconds
    ) as response:
        return bytes(response.read())


class Cluster(abc.ABC):
    """The addresses of a cluster. The methods that synchronize hosts do nothing on a single machine."""

    generator_prefix: Sequence[str] = ()

    def __init__(
        self,
        options: argparse.Namespace,
        supervisor: Supervisor,
        server_hosts: list[str],
        client_hosts: list[str],
        own_host: str,
    ) -> None:
        self.options, self.supervisor = options, supervisor
        nodes_per_host = options.nodes // len(server_hosts)
        self.s3_addresses = self.list_addresses(server_hosts, S3_OFFSET, nodes_per_host)
        self.admin_addresses = self.list_addresses(server_hosts, ADMIN_OFFSET, nodes_per_host)
        self.host_metrics_addresses = self.list_addresses(server_hosts, HOST_METRICS_OFFSET)
        self.generator_addresses = self.list_addresses(client_hosts, GENERATOR_OFFSET, options.generators)
        self.own_generator_indexes = [
            index
            for index, address in enumerate(self.generator_addresses)
            if address.startswith(f"{own_host}:")
        ]
        self.is_reporter = own_host == client_hosts[0]

    @abc.abstractmethod
    def connect(self) -> None:
        """Prepares this host, once before all runs."""

    @abc.abstractmethod
    def run_servers(
        self, build: Build, directory: Path, run_name: str
    ) -> contextlib.AbstractContextManager[Credentials]:
        """Runs a healthy cluster of build until the block ends."""

    @abc.abstractmethod
    def kill_zone(self, load_name: str) -> None:
        """Sends SIGKILL to the servers of KILLED_ZONE, once every host has called it."""

    def list_addresses(self, hosts: list[str], port_offset: int, count_per_host: int = 1) -> list[str]:
        return [
            f"{host}:{self.options.base_port + port_offset + index}"
            for host in hosts
            for index in range(count_per_host)
        ]

    def get_zone(self, index: int) -> str:
        return ZONES[index % len(ZONES)]

    def list_surviving_indexes(self) -> list[int]:
        """Returns the servers that --kill-zone-after spares, which are all without that option."""
        killed_zone = None if self.options.kill_zone_after is None else KILLED_ZONE
        return [index for index in range(self.options.nodes) if self.get_zone(index) != killed_zone]

    def list_disk_failure_indexes(self) -> list[int]:
        """Returns the last server of each zone but KILLED_ZONE."""
        return list({self.get_zone(index): index for index in self.list_surviving_indexes()}.values())

    def wait_until_healthy(self, token: str) -> None:
        def check_status() -> None:
            status = json.loads(call_admin(self.admin_addresses[0], token, "/v1/status"))
            if not status["healthy"] or len(status["nodes"]) < self.options.nodes:
                raise BenchError(
                    f"{len(status['nodes'])} of {self.options.nodes} nodes have joined; "
                    f"problems: {status['problems'][:3]}"
                )

        self.supervisor.retry_until_success(
            check_status, "the cluster is not healthy", self.options.start_timeout
        )

    def wait_for_hosts(self, name: str, values: dict[str, Any]) -> dict[str, Any]:
        return values

    def report_failure(self, failure: str) -> None:
        return

    def disconnect(self) -> None:
        return


class LocalCluster(Cluster):
    """The servers get three quarters of the cores, and the generators the rest."""

    def __init__(self, options: argparse.Namespace, supervisor: Supervisor) -> None:
        super().__init__(options, supervisor, [LOOPBACK], [LOOPBACK], LOOPBACK)
        cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
        server_core_count = len(cores) * 3 // 4
        self.server_prefix = ["taskset", "--cpu-list", ",".join(cores[:server_core_count] or cores)]
        self.generator_prefix = ["taskset", "--cpu-list", ",".join(cores[server_core_count:])]
        self.nodes: list[dict[str, Any]] = []

    def connect(self) -> None:
        serve_host_metrics(
            (LOOPBACK, self.options.base_port + HOST_METRICS_OFFSET), LOOPBACK, self.options.data_directory
        )

    @contextlib.contextmanager
    def run_servers(self, build: Build, directory: Path, run_name: str) -> Iterator[Credentials]:
        options, description_path = self.options, directory / "cluster.json"
        command = [
            *self.server_prefix,
            build.path,
            "dev",
            f"--dir={directory}",
            f"--nodes={options.nodes}",
            f"--base-port={options.base_port}",
        ]
        log_path = options.output_directory / f"{run_name}-server.log"
        with self.supervisor.run_server(
            [*command, "--", *build.flags], build.variables, log_path, signal.SIGTERM
        ):
            self.supervisor.wait_until(
                description_path.exists, lambda: f"{description_path} does not exist", options.start_timeout
            )
            description, token = (
                json.loads(description_path.read_text()),
                (directory / "token").read_text().strip(),
            )
            self.wait_until_healthy(token)
            self.nodes = description["nodes"]
            yield Credentials(token, description["access_key"], description["secret_key"])

    def get_zone(self, index: int) -> str:
        return str(self.nodes[index]["zone"])

    def kill_zone(self, load_name: str) -> None:
        for node in self.nodes:
            if node["zone"] == KILLED_ZONE:
                os.kill(node["pid"], signal.SIGKILL)


class HostCluster(Cluster):
    def __init__(self, options: argparse.Namespace, supervisor: Supervisor) -> None:
        super().__init__(options, supervisor, options.servers, options.clients, options.own_host)
        self.secret, self.is_server = os.environ["TYTO_TOKEN"], options.own_host in options.servers
        # Hosts with loopback addresses share one machine, and so its ports.
        self.listen_host = options.own_host if options.own_host.startswith("127.") else ""
        self.barrier = Barrier(supervisor, options.own_host)

    def connect(self) -> None:
        options = self.options
        first_client, port = options.clients[0], options.base_port + COORDINATOR_OFFSET
        builds = [(build.name, build.variables, build.flags) for build in options.builds]
        schedule = [options.runs, options.generators, options.loads, options.kill_zone_after]
        proof = compute_hmac(self.secret, json.dumps([options.servers, options.clients, schedule, builds]))
        try:
            socket.gethostbyname(first_client)
        except OSError as error:
            raise BenchError(f"resolve the first client {first_client}: {error}") from error
        if self.is_reporter:
            self.barrier.coordinator = Coordinator(
                (self.listen_host, port), options.servers + options.clients, proof
            )
        self.barrier.connect((first_client, port), proof, options.start_timeout)
        if self.is_server:
            serve_host_metrics(
                (self.listen_host, options.base_port + HOST_METRICS_OFFSET),
                first_client,
                options.data_directory,
            )

    def build_server_command(self, build: Build, directory: Path) -> list[str]:
        options = self.options
        index, rpc_addresses = (
            options.servers.index(options.own_host),
            self.list_addresses(options.servers, RPC_OFFSET),
        )
        zone = self.get_zone(index)
        command = [
            build.path,
            "server",
            f"--name={zone}{index // len(ZONES) + 1}",
            f"--zone={zone}",
        ]
        if options.kill_zone_after is not None and index in self.list_disk_failure_indexes():
            # The journal must outlast the data disk: a zone and two more voters are a shard's majority.
            for flag in ("disk", "journal-disk"):
                (directory / flag).mkdir()
                command.append(f"--{flag}={directory / flag}")
            command.append("--fault-injection")
        else:
            command.append(f"--disk={directory}")
        command += [f"--join={','.join(rpc_addresses[:SEED_COUNT])}", f"--advertise={rpc_addresses[index]}"]
        for flag, offset in {
            "listen": RPC_OFFSET,
            "s3-listen": S3_OFFSET,
            "admin-listen": ADMIN_OFFSET,
        }.items():
            command.append(f"--{flag}={self.listen_host}:{options.base_port + offset}")
        return command + build.flags

    @contextlib.contextmanager
    def run_servers(self, build: Build, directory: Path, run_name: str) -> Iterator[Credentials]:
        # Each cluster has its own token, so a host need not wait until the others have stopped the last one.
        options, token, key = self.options, compute_hmac(self.secret, run_name), {}
        with contextlib.ExitStack() as stack:
            if self.is_server:
                command, variables = (
                    self.build_server_command(build, directory),
                    {**build.variables, "TYTO_TOKEN": token},
                )
                log_path = options.output_directory / f"{run_name}-{options.own_host}.log"
                stack.enter_context(self.supervisor.run_server(command, variables, log_path, signal.SIGKILL))
                address = self.admin_addresses[options.servers.index(options.own_host)]
                self.supervisor.retry_until_success(
                    lambda: call_admin(address, token, "/readyz"),
                    "the server is not ready",
                    options.start_timeout,
                )
            self.wait_for_hosts(f"{run_name}-ready", {})
            if self.is_reporter:
                self.wait_until_healthy(token)
                key = self.supervisor.retry_until_success(
                    lambda: json.loads(
                        call_admin(
                            self.admin_addresses[0],
                            token,
                            "/v1/keys",
                            {"name": f"bench-{os.urandom(4).hex()}"},
                        )
                    ),
                    "create an access key",
                    options.start_timeout,
                )
            key = self.wait_for_hosts(f"{run_name}-key", key)
            yield Credentials(token, key["access_key"], key["secret_key"])

    def kill_zone(self, load_name: str) -> None:
        self.wait_for_hosts(f"{load_name}-kill", {})
        if self.options.own_host in self.options.servers[ZONES.index(KILLED_ZONE) :: len(ZONES)]:
            self.supervisor.kill_servers()

    def wait_for_hosts(self, name: str, values: dict[str, Any]) -> dict[str, Any]:
        return self.barrier.wait_for_hosts(name, values)

    def report_failure(self, failure: str) -> None:
        self.barrier.report_failure(failure)

    def disconnect(self) -> None:
        self.barrier.disconnect()
