"""Synchronizes the hosts. They exchange arrivals, an access key and failures, never commands.

Each host keeps one TCP connection to the coordinator on the first client, and sends lines of JSON.
A connection that closes before the last barrier is a failure, which every host learns at once.
"""

import contextlib
import hmac
import json
import math
import socket
import threading
from collections.abc import Callable
from typing import Any

from .supervisor import BenchError, Supervisor

FIRST_BARRIER = "connect"
LAST_BARRIER = "disconnect"
MAX_HELLO_BYTES = 4096


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def configure_connection(connection: socket.socket) -> None:
    """Makes reads fail once the other host has been unreachable for a minute."""
    connection.settimeout(None)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in {
        socket.TCP_NODELAY: 1,
        socket.TCP_KEEPIDLE: 10,
        socket.TCP_KEEPINTVL: 5,
        socket.TCP_USER_TIMEOUT: 60_000,
    }.items():
        connection.setsockopt(socket.IPPROTO_TCP, option, value)


def send_message(connection: socket.socket, **message: object) -> None:
    connection.sendall(json.dumps(message).encode() + b"\n")


class Coordinator:
    def __init__(self, address: tuple[str, int], hosts: list[str], proof: str) -> None:
        self.hosts, self.proof = hosts, proof
        # The lock guards the fields below, and writes to the connections.
        self.lock = threading.Lock()
        self.connections: list[socket.socket] = []
        self.arrived_hosts: set[str] = set()
        self.values: dict[str, Any] = {}
        self.failure: str | None = None
        start_thread(self.accept_connections, socket.create_server(address, backlog=len(hosts)))

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            start_thread(self.serve_connection, listener.accept()[0])

    def serve_connection(self, connection: socket.socket) -> None:
        configure_connection(connection)
        with connection, connection.makefile() as lines, contextlib.suppress(OSError, ValueError):
            host, _, proof = lines.readline(MAX_HELLO_BYTES).strip().partition(" ")
            if not hmac.compare_digest(proof.encode(), self.proof.encode()):
                send_message(
                    connection, failure="TYTO_TOKEN or the options differ from those of the first client"
                )
                return
            with self.lock:
                self.connections.append(connection)
                if self.failure:
                    send_message(connection, failure=self.failure)
            message = {}
            try:
                for line in lines:
                    message = json.loads(line)
                    self.handle_message(host, message)
            finally:
                if message.get("barrier") != LAST_BARRIER:
                    self.handle_message(host, {"failure": "its connection to the first client closed"})

    def handle_message(self, host: str, message: dict[str, Any]) -> None:
        with self.lock:
            if self.failure:
                return
            if "failure" in message:
                self.failure = f"host {host}: {message['failure']}"
                self.broadcast_locked(failure=self.failure)
                return
            self.arrived_hosts.add(host)
            self.values.update(message["values"])
            if len(self.arrived_hosts) == len(self.hosts):
                self.broadcast_locked(barrier=message["barrier"], values=self.values)
                self.arrived_hosts, self.values = set(), {}

    def broadcast_locked(self, **message: object) -> None:
        for connection in self.connections:
            with contextlib.suppress(OSError):  # The thread that reads the connection reports it.
                send_message(connection, **message)

    def list_missing_hosts(self) -> list[str]:
        with self.lock:
            return [host for host in self.hosts if host not in self.arrived_hosts]


class Barrier:
    """One host's end. The first client sets coordinator before it connects."""

    def __init__(self, supervisor: Supervisor, own_host: str) -> None:
        self.supervisor, self.own_host = supervisor, own_host
        self.coordinator: Coordinator | None = None
        self.connection: socket.socket | None = None
        self.values_by_barrier: dict[str, dict[str, Any]] = {}

    def connect(self, address: tuple[str, int], proof: str, timeout_seconds: float) -> None:
        self.connection = self.supervisor.retry_until_success(
            lambda: socket.create_connection(address, timeout=3),
            f"connect to the first client at {address}",
            timeout_seconds,
        )
        configure_connection(self.connection)
        self.connection.sendall(f"{self.own_host} {proof}\n".encode())
        start_thread(self.receive_messages)
        # Only the coordinator has a timeout, because only it can name the missing hosts.
        self.wait_for_hosts(FIRST_BARRIER, {}, timeout_seconds if self.coordinator else math.inf)

    def describe_missing_hosts(self) -> str:
        assert self.coordinator
        hosts = ", ".join(self.coordinator.list_missing_hosts())
        return f"these hosts did not connect with the same TYTO_TOKEN and options: {hosts}"

    def receive_messages(self) -> None:
        assert self.connection
        failure = "the connection to the first client closed"
        with contextlib.suppress(OSError, ValueError):
            for message in map(json.loads, self.connection.makefile()):
                if "failure" in message:
                    failure = message["failure"]
                    break
                self.values_by_barrier[message["barrier"]] = message["values"]
                if message["barrier"] == LAST_BARRIER:
                    return
        self.supervisor.failure = failure

    def wait_for_hosts(
        self, name: str, values: dict[str, Any], timeout_seconds: float = math.inf
    ) -> dict[str, Any]:
        """Waits until every host has reached the barrier, and returns the union of their values."""
        assert self.connection
        try:
            send_message(self.connection, barrier=name, values=values)
        except OSError as error:
            raise BenchError(self.supervisor.failure or f"send to the first client: {error}") from error
        self.supervisor.wait_until(
            lambda: name in self.values_by_barrier, self.describe_missing_hosts, timeout_seconds
        )
        return self.values_by_barrier.pop(name)

    def disconnect(self) -> None:
        assert self.connection
        self.wait_for_hosts(LAST_BARRIER, {})
        if self.coordinator:
            with self.coordinator.lock:  # The broadcast must finish before this process exits.
                self.connection.close()

    def report_failure(self, failure: str) -> None:
        if self.coordinator:
            self.coordinator.handle_message(self.own_host, {"failure": failure})
        elif self.connection:
            send_message(self.connection, failure=failure)
