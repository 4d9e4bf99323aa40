"""Child processes, and waits that end at the first failure of any process or host."""

import contextlib
import math
import os
import subprocess
import time

POLL_SECONDS = 0.05


class BenchError(Exception):
    """A failure that ends the comparison on every host."""


def read_last_line(path):
    return path.read_text(errors="replace").strip().rpartition("\n")[2]


@contextlib.contextmanager
def run_process(command, variables, stdout, stderr, stop_signal):
    """Runs command with additional environment variables until the block ends."""
    process = subprocess.Popen(command, env={**os.environ, **variables}, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr)
    try:
        yield process
    finally:
        process.send_signal(stop_signal)
        process.wait()


class Supervisor:
    def __init__(self):
        # Any thread may set failure, which ends the current wait.
        self.failure = None
        self.log_paths_by_server = {}

    @contextlib.contextmanager
    def run_server(self, command, variables, log_path, stop_signal):
        """Runs a process whose exit before the end of the block is a failure."""
        with log_path.open("w") as log, run_process(command, variables, log, log, stop_signal) as process:
            self.log_paths_by_server[process] = log_path
            try:
                yield
            finally:
                del self.log_paths_by_server[process]

    def wait_until(self, condition, describe_timeout=None, timeout_seconds=math.inf):
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if self.failure:
                raise BenchError(self.failure)
            for process, log_path in self.log_paths_by_server.items():
                if process.poll() is not None:
                    raise BenchError(f"the server exited with code {process.returncode}: {read_last_line(log_path)} (see {log_path})")
            if time.monotonic() > deadline:
                raise BenchError(f"timeout after {timeout_seconds} s: {describe_timeout()}")
            time.sleep(POLL_SECONDS)

    def retry_until_success(self, operation, description, timeout_seconds):
        """Returns the first result of operation that is not an OSError or a BenchError."""
        result = last_error = None

        def attempt_operation():
            nonlocal result, last_error
            try:
                result = operation()
            except (OSError, BenchError) as error:
                last_error = error
                time.sleep(4 * POLL_SECONDS)
                return False
            return True

        self.wait_until(attempt_operation, lambda: f"{description}: {last_error}", timeout_seconds)
        return result
