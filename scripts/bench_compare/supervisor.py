"""Child processes, and waits that end at the first failure of any process or host."""

import contextlib
import math
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TextIO, TypeVar

POLL_SECONDS = 0.05

Value = TypeVar("Value")


class BenchError(Exception):
    """A failure that ends the comparison on every host."""


def read_last_line(path: Path) -> str:
    return path.read_text(errors="replace").strip().rpartition("\n")[2]


@contextlib.contextmanager
def run_process(
    command: list[str], variables: dict[str, str], stdout: TextIO, stderr: TextIO, stop_signal: int
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs command with additional environment variables until the block ends."""
    process = subprocess.Popen(
        command, env={**os.environ, **variables}, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr
    )
    try:
        yield process
    finally:
        process.send_signal(stop_signal)
        process.wait()


class Supervisor:
    def __init__(self) -> None:
        # Any thread may set failure, which ends the current wait.
        self.failure: str | None = None
        self.log_paths_by_server: dict[subprocess.Popen[bytes], Path] = {}

    @contextlib.contextmanager
    def run_server(
        self, command: list[str], variables: dict[str, str], log_path: Path, stop_signal: int
    ) -> Iterator[None]:
        """Runs a process whose exit before the end of the block is a failure."""
        with log_path.open("w") as log, run_process(command, variables, log, log, stop_signal) as process:
            self.log_paths_by_server[process] = log_path
            try:
                yield
            finally:
                self.log_paths_by_server.pop(process, None)

    def kill_servers(self) -> None:
        """Sends SIGKILL to the processes of run_server, whose exit is then no failure."""
        while self.log_paths_by_server:
            self.log_paths_by_server.popitem()[0].kill()

    def wait_until(
        self,
        condition: Callable[[], bool],
        describe_timeout: Callable[[], str] = str,
        timeout_seconds: float = math.inf,
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if self.failure:
                raise BenchError(self.failure)
            for process, log_path in self.log_paths_by_server.items():
                if process.poll() is not None:
                    raise BenchError(
                        f"the server exited with code {process.returncode}: "
                        f"{read_last_line(log_path)} (see {log_path})"
                    )
            if time.monotonic() > deadline:
                raise BenchError(f"timeout after {timeout_seconds} s: {describe_timeout()}")
            time.sleep(POLL_SECONDS)

    def retry_until_success(
        self, operation: Callable[[], Value], description: str, timeout_seconds: float
    ) -> Value:
        """Returns the first result of operation that is not an OSError or a BenchError."""
        results: list[Value] = []
        last_error: Exception | None = None

        def attempt_operation() -> bool:
            nonlocal last_error
            try:
                results.append(operation())
            except (OSError, BenchError) as error:
                last_error = error
                time.sleep(4 * POLL_SECONDS)
                return False
            return True

        self.wait_until(attempt_operation, lambda: f"{description}: {last_error}", timeout_seconds)
        return results[0]
