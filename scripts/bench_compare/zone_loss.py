"""Fails two data disks after --kill-zone-after, and records the repair and the clients' latency."""

import contextlib
import http.client
import itertools
import json
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .clusters import Cluster, call_admin
from .step_observer import Sample, compute_rates, fetch_sample, sum_series

SAMPLE_SECONDS = 2
UNDER_REPLICATED_METRIC = "tyto_repair_under_replicated_bytes"
LIMIT_METRIC = "tyto_extent_repair_limit_bytes_per_second"
REPAIRED_METRICS = ["tyto_extent_restored_bytes_total", "tyto_extent_rebuilt_fragment_bytes_total"]
# The heading, the metrics and the unit of each column that is a rate.
RATE_COLUMNS = [
    ("sealed_extents/s", ["tyto_repair_sealed_extents_total"], 1),
    ("completed_replicas/s", ["tyto_repair_completed_replicas_total"], 1),
    ("background_MB/s", ['tyto_rpc_received_bytes_total{class="background"}'], 1e6),
    ("repaired_MB/s", REPAIRED_METRICS, 1e6),
]


def sum_metrics(rows: list[dict[str, float]], metrics: list[str]) -> float:
    return sum(sum_series(row, metric) for row in rows for metric in metrics)


class ZoneLossRecorder:
    """Runs on the first client. Its times are seconds since its creation, when the zone is killed."""

    def __init__(self, cluster: Cluster, token: str, load_name: str) -> None:
        self.cluster, self.token, self.kill_time = cluster, token, time.monotonic()
        self.path = cluster.options.output_directory / f"{load_name}-repair.txt"
        self.is_finished = threading.Event()
        # Pairs of a time and the bytes that repair had written by then.
        self.progress = [(0.0, 0.0)]
        self.threads = [threading.Thread(target=task, daemon=True) for task in (self.record, self.fail_disks)]
        for thread in self.threads:
            thread.start()

    def stop_recording(self) -> None:
        self.is_finished.set()
        for thread in self.threads:
            thread.join()

    def fail_disks(self) -> None:
        if self.is_finished.wait(self.cluster.options.fail_disks_after):
            return
        for index in self.cluster.list_disk_failure_indexes():
            address = self.cluster.admin_addresses[index]
            try:
                call_admin(address, self.token, "/v1/fault", {"action": "fail-disk", "disk": "0"})
            except (OSError, http.client.HTTPException) as error:
                self.cluster.supervisor.failure = f"fail data disk 0 of {address}: {error}"

    def try_fetch_sample(self, address: str) -> Sample | None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            return fetch_sample(address, self.token)
        return None

    def record(self) -> None:
        """Appends a row of sums over the servers that answer, every SAMPLE_SECONDS until is_finished."""
        headings = ["seconds", "servers", "under_replicated_MB", "median_limit_MB/s", "10%_limit_MB/s"]
        headings += [column[0] for column in RATE_COLUMNS]
        addresses = self.cluster.admin_addresses
        with ThreadPoolExecutor(len(addresses)) as pool, self.path.open("w") as table:
            print(*headings, file=table)
            previous = list(pool.map(self.try_fetch_sample, addresses))
            while not self.is_finished.wait(SAMPLE_SECONDS):
                samples = list(pool.map(self.try_fetch_sample, addresses))
                pairs = [(old, new) for old, new in zip(previous, samples, strict=True) if old and new]
                previous = [new or old for old, new in zip(previous, samples, strict=True)]
                if not pairs:
                    continue
                old_rows, new_rows = [old.metrics for old, _ in pairs], [new.metrics for _, new in pairs]
                seconds = statistics.median(new.time for _, new in pairs) - self.kill_time
                byte_count = sum_metrics(new_rows, REPAIRED_METRICS) - sum_metrics(old_rows, REPAIRED_METRICS)
                self.progress.append((seconds, self.progress[-1][1] + byte_count))
                rates = [compute_rates(*pair) for pair in pairs]
                limits = sorted(sum_series(row, LIMIT_METRIC) for row in new_rows)
                cells = [
                    seconds,
                    len(pairs),
                    sum_metrics(new_rows, [UNDER_REPLICATED_METRIC]) / 1e6,
                    limits[len(limits) // 2] / 1e6,
                    limits[len(limits) // 10] / 1e6,
                    *(sum_metrics(rates, metrics) / unit for _, metrics, unit in RATE_COLUMNS),
                ]
                row = (f"{cell:{len(heading)}.0f}" for heading, cell in zip(headings, cells, strict=True))
                print(*row, file=table, flush=True)

    def compute_repaired_bytes(self, seconds: float) -> float:
        return interpolate(self.progress, max(seconds, 0))

    def format_period(self, name: str, start: float, end: float, samples: dict[float, Any]) -> str:
        """Formats the medians of the samples, each of the second before its key, from start to end."""
        selected = [sample for seconds, sample in samples.items() if start <= seconds - 0.5 <= end]
        if not selected:
            return f"    {name}: no measured second\n"
        rate = (self.compute_repaired_bytes(end) - self.compute_repaired_bytes(start)) / (end - start)
        get_p99, put_p99, list_p99, requests = (
            statistics.median(sample[key] for sample in selected)
            for key in ("get_p99_ms", "put_p99_ms", "list_p99_ms", "requests_per_second")
        )
        return (
            f"    {name} ({start:.0f} to {end:.0f} s): repair {rate / 1e6:.0f} MB/s, {requests:.0f} req/s, "
            f"p99 ms: GET {get_p99:.1f} PUT {put_p99:.1f} LIST {list_p99:.1f}, "
            f"errors {sum(sample['errors'] for sample in selected)}\n"
        )

    def write_summary(self, report: str, step_start_time: float) -> None:
        """Compares the periods of the first step of report, whose measurement began at step_start_time."""
        steps = json.loads(report)["steps"]
        if not steps:
            return
        step_start, timeline = step_start_time - self.kill_time, steps[0]["timeline"] or []
        samples = {step_start + second: sample for second, sample in enumerate(timeline, 1)}
        failure_seconds = self.cluster.options.fail_disks_after
        first_bytes = self.compute_repaired_bytes(failure_seconds)
        byte_count = self.compute_repaired_bytes(step_start + len(timeline)) - first_bytes
        inverse = [(total, seconds) for seconds, total in self.progress]
        start, end = (interpolate(inverse, first_bytes + share * byte_count) for share in (0.1, 0.9))
        summary = self.format_period("all zones", step_start, 0, samples)
        # The first half has the elections, and the repair of the extents that the zone was writing.
        summary += self.format_period("without the zone", failure_seconds / 2, failure_seconds, samples)
        summary += self.format_period(f"10 to 90% of {byte_count / 1e9:.1f} GB repaired", start, end, samples)
        print(summary, end="", file=sys.stderr)
        with self.path.open("a") as table:
            table.write(summary)


def interpolate(points: list[tuple[float, float]], x: float) -> float:
    """Returns y at x on the line through points, whose x does not decrease. Beyond them, it is the last y."""
    for (x0, y0), (x1, y1) in itertools.pairwise(points):
        if x0 <= x <= x1 and x0 < x1:
            return y0 + (y1 - y0) * (x - x0) / (x1 - x0)
    return points[-1][1]
