#!/usr/bin/env python3
"""Measures whether balancing comes to rest, on a new cluster of processes on this machine.

Two closed loops of `tyto bench`, each in a new bucket, precede a constant load and an idle period.
One line for each phase counts the changes of shards and the samples of the status.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench_compare.clusters import call_admin
from bench_compare.step_observer import Sample, compute_rates, fetch_sample

EVENT_PATTERNS = {
    "leader moves": r'shard action ended" shard=\d+ replaced_store=0 .*error=<nil>',
    "voter moves": r'shard action ended" shard=\d+ replaced_store=[1-9].*error=<nil>',
    "resizes": r"shard resize ended",
    "handovers": r"handing over leadership",
    "elections": r"became leader",
}
# The key accesses that one unit of each counter stands for, as in the load that leaders report.
LOAD_FACTORS = {
    "tyto_coherence_validated_keys_total": 1,
    "tyto_metadata_commands_total": 1,
    "tyto_metadata_reads_total": 15,
}
IDLE_GRACE_SECONDS = 5
STATUS_INTERVAL_SECONDS = 0.5


class Observer:
    """Samples the status in the background, and prints what has happened in each phase."""

    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "state.json").read_text())
        self.directory = directory
        self.token = (directory / "token").read_text().strip()
        self.addresses = [node["admin_endpoint"].removeprefix("http://") for node in description["nodes"]]
        self.events = self.count_events()
        self.problem_lists: list[list[str]] = []
        self.shard_count = 0
        threading.Thread(target=self.sample_statuses, daemon=True).start()

    def sample_statuses(self) -> None:
        while True:
            try:
                status = json.loads(call_admin(self.addresses[0], self.token, "/v1/status"))
                self.shard_count = len(status["shards"])
                self.problem_lists.append(status["problems"])
            except OSError as error:
                self.problem_lists.append([str(error)])
            time.sleep(STATUS_INTERVAL_SECONDS)

    def count_events(self) -> dict[str, int]:
        text = "".join(path.read_text(errors="replace") for path in self.directory.glob("*/server.log"))
        return {name: len(re.findall(pattern, text)) for name, pattern in EVENT_PATTERNS.items()}

    def fetch_samples(self) -> list[Sample]:
        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(lambda address: fetch_sample(address, self.token), self.addresses))

    def end_phase(self, name: str, note: str = "") -> None:
        previous, self.events = self.events, self.count_events()
        problem_lists, self.problem_lists = self.problem_lists, []
        counts = ", ".join(f"{count - previous[event]} {event}" for event, count in self.events.items())
        health = f"{problem_lists.count([])} of {len(problem_lists)} healthy"
        print(f"{name}: {counts}; {self.shard_count} shards; {health}{note}", flush=True)
        problems = collections.Counter(re.sub(r"\d+", "N", items[0])[:50] for items in problem_lists if items)
        for problem, count in problems.most_common(1):
            print(f"  {count} times: {problem}", flush=True)


def start_load(arguments: argparse.Namespace, directory: Path, *flags: str) -> subprocess.Popen[str]:
    command = [str(arguments.binary), "bench", "--cluster", str(directory / "cluster.json"), "--json"]
    command += ["--objects", str(arguments.objects), *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def wait_for_progress(load: subprocess.Popen[str], pattern: str) -> None:
    assert load.stderr is not None
    if not any(re.match(pattern, line) for line in load.stderr):
        raise RuntimeError(f"tyto bench ended without a line that matches {pattern!r}")


def finish_load(load: subprocess.Popen[str]) -> Any:
    output, errors = load.communicate()
    if load.returncode != 0:
        raise RuntimeError(f"tyto bench exited with {load.returncode}: {errors[-500:]}")
    return json.loads(output)["steps"][-1]


def describe_step(step: Any) -> str:
    latency = step["latencies"]["GET"]["p99_ms"]
    return f"; {step['requests_per_second']:.0f}/s, GET p99 {latency:.0f} ms, {step['errors']} errors"


def run_closed_loop(arguments: argparse.Namespace, directory: Path, observer: Observer) -> None:
    start_time = time.monotonic()
    load = start_load(arguments, directory, "--rate", "max", "--duration", "15s")
    wait_for_progress(load, r" *1s ")
    lead_seconds = time.monotonic() - start_time - 1
    step = finish_load(load)
    rates = [sample["requests_per_second"] for sample in step["timeline"]]
    second = next(index for index, rate in enumerate(rates, 1) if rate >= 0.8 * max(rates))
    note = f"; 80% of {max(rates):.0f}/s in second {second} of the step, which began at {lead_seconds:.1f} s"
    observer.end_phase("closed loop", describe_step(step) + note)


def run_constant_load(arguments: argparse.Namespace, directory: Path, observer: Observer) -> None:
    flags = ["--rate", str(arguments.rate), "--duration", f"{arguments.seconds}s"]
    load = start_load(arguments, directory, *flags)
    wait_for_progress(load, rf" *{arguments.seconds // 2}s ")
    observer.end_phase("first half")
    first_samples = observer.fetch_samples()
    wait_for_progress(load, "result: ")
    node_loads = [
        sum(factor * compute_rates(first, last)[name] for name, factor in LOAD_FACTORS.items())
        for first, last in zip(first_samples, observer.fetch_samples(), strict=True)
    ]
    observer.end_phase("second half", f"; busiest leader {max(node_loads):.0f} of {sum(node_loads):.0f}/s")
    step = finish_load(load)
    time.sleep(IDLE_GRACE_SECONDS)
    observer.end_phase(f"read-back and {IDLE_GRACE_SECONDS} s", describe_step(step))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the tyto executable")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--split-load", type=int, default=2000, help="--shard-split-load of the servers")
    parser.add_argument("--rate", type=int, default=12000, help="requests a second of the constant load")
    parser.add_argument("--seconds", type=int, default=120, help="duration of the constant load")
    parser.add_argument("--objects", type=int, default=50000, help="objects that each load writes first")
    parser.add_argument("--idle-seconds", type=int, default=30)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        command = [arguments.binary, "dev", "--dir", directory, "--nodes", str(arguments.nodes)]
        command += ["--", f"--shard-split-load={arguments.split_load}", "--cache-size=64MiB"]
        cluster = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, env={**os.environ, "TYTO_AUDIT_LOG": ""}
        )
        try:
            while not (directory / "cluster.json").exists():
                if cluster.poll() is not None:
                    raise RuntimeError(f"tyto dev exited with {cluster.returncode}")
                time.sleep(0.1)
            observer = Observer(directory)
            for _ in range(2):
                run_closed_loop(arguments, directory, observer)
            run_constant_load(arguments, directory, observer)
            time.sleep(arguments.idle_seconds)
            observer.end_phase("idle")
        finally:
            cluster.terminate()
            cluster.wait()


if __name__ == "__main__":
    main()
