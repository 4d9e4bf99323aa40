"""Measures where the servers' time goes during one step: on every machine, and in the traces of a few."""

import collections
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from .clusters import Cluster, call_admin

TRACE_SECONDS = 3
TRACED_SERVER_COUNT = 8
BUSIEST_SERVER_COUNT = SLOWEST_SERVER_COUNT = 4
CPU_METRIC = "node_cpu_seconds_total"
GET_BUCKET_PREFIX = 'tyto_s3_request_duration_seconds_bucket{operation="GetObject",le="'

Metrics = dict[str, float]


class Sample(NamedTuple):
    time: float
    metrics: Metrics


def fetch_sample(address: str, token: str) -> Sample:
    lines = call_admin(address, token, "/metrics").decode().splitlines()
    series = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return Sample(time.monotonic(), {name: float(value) for name, _, value in series})


def compute_rates(first: Sample, last: Sample) -> Metrics:
    seconds = last.time - first.time
    return {name: (value - first.metrics.get(name, 0)) / seconds for name, value in last.metrics.items()}


def sum_series(metrics: Metrics, prefix: str) -> float:
    return sum(value for name, value in metrics.items() if name.startswith(prefix))


def estimate_get_milliseconds(rates: Metrics, quantile: float) -> float:
    """Interpolates within a bucket of the server's histogram, whose bounds are a factor of 2 apart."""
    buckets = sorted(
        (float(name.removeprefix(GET_BUCKET_PREFIX)[:-2]), count)
        for name, count in rates.items()
        if name.startswith(GET_BUCKET_PREFIX)
    )
    lower_bound, lower_count = 0.0, 0.0
    for bound, count in buckets:
        rank = quantile * buckets[-1][1]
        if count >= rank > lower_count:
            return 1000 * (lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count))
        lower_bound, lower_count = bound, count
    return 0


def describe_server(rates: Metrics, gauges: Metrics, host_rates: Metrics) -> Metrics:
    cores = collections.defaultdict(
        float, {name.split('"')[1]: rate for name, rate in host_rates.items() if name.startswith(CPU_METRIC)}
    )
    return {
        "cores of tyto": rates["process_cpu_seconds_total"],
        "machine: user cores": cores["user"] + cores["nice"],
        "machine: kernel cores": cores["system"] + cores["irq"] + cores["softirq"],
        "machine: stolen cores": cores["steal"],
        "machine: idle cores": cores["idle"] + cores["iowait"],
        "machine: disk busy, %": 100 * sum_series(host_rates, "node_disk_io_time_seconds_total"),
        "machine: packets, 1000/s": sum_series(host_rates, "node_network_") / 1000,
        "socket writes, 1000/s": sum_series(rates, "tyto_rpc_socket_writes_total") / 1000,
        "led shards": gauges.get("tyto_node_led_shards", 0),
        "GET p50 as gateway, ms": estimate_get_milliseconds(rates, 0.5),
        "GET p99 as gateway, ms": estimate_get_milliseconds(rates, 0.99),
    }


def format_servers(servers: list[Metrics], listed_indexes: list[int]) -> str:
    headings = ["mean", "median", "90%", "max", *(f"#{index}" for index in listed_indexes)]
    lines = [" " * 26 + "".join(f"{heading:>8}" for heading in headings)]
    for name in servers[0]:
        values = sorted(server[name] for server in servers)
        cells = [
            sum(values) / len(values),
            values[len(values) // 2],
            values[len(values) * 9 // 10],
            values[-1],
        ]
        cells += [servers[index][name] for index in listed_indexes]
        lines.append(f"{name:<26}" + "".join(f"{cell:8.2f}" for cell in cells))
    return "\n".join(lines) + "\n"


def observe_step(cluster: Cluster, token: str, step_name: str) -> str:
    """Returns the table of the machines. It saves traces of several servers, and profiles of two."""
    options, addresses = cluster.options, cluster.admin_addresses + cluster.host_metrics_addresses
    server_count, host_count = len(cluster.admin_addresses), len(cluster.host_metrics_addresses)

    def save_recording(index: int, endpoint: str, suffix: str) -> None:
        path = f"/debug/pprof/{endpoint}?seconds={TRACE_SECONDS}"
        recording = call_admin(addresses[index], token, path, timeout_seconds=TRACE_SECONDS + 20)
        (options.output_directory / f"{step_name}-{suffix}").write_bytes(recording)

    with ThreadPoolExecutor(len(addresses)) as pool:
        time.sleep(options.observe_after)
        first = list(pool.map(lambda address: fetch_sample(address, token), addresses))
        time.sleep(options.observe_seconds)
        last = list(pool.map(lambda address: fetch_sample(address, token), addresses))
        rates = list(map(compute_rates, first, last))
        servers = [
            describe_server(rates[index], last[index].metrics, rates[server_count + index % host_count])
            for index in range(server_count)
        ]
        (options.output_directory / f"{step_name}-servers.json").write_text(json.dumps(servers))
        ranking = sorted(range(server_count), key=lambda index: -servers[index]["cores of tyto"])
        # Evenly spaced ranks represent all gateways. Profiles would slow the traces, so they come later.
        stride = server_count / TRACED_SERVER_COUNT
        traced = [ranking[int((rank + 0.5) * stride)] for rank in range(TRACED_SERVER_COUNT)]
        traces = {index: f"server{index}.trace" for index in traced} | {ranking[0]: "busiest.trace"}
        profiles = {ranking[0]: "busiest.prof", ranking[server_count // 2]: "median.prof"}
        recordings = [("trace", traces), ("profile", profiles)]
        for endpoint, suffixes in recordings if step_name in os.environ.get("XP_TRACE", "").split() else []:
            list(pool.map(save_recording, suffixes, [endpoint] * len(suffixes), suffixes.values()))
    slowest = sorted(range(server_count), key=lambda index: -servers[index]["GET p99 as gateway, ms"])
    return format_servers(servers, ranking[:BUSIEST_SERVER_COUNT] + slowest[:SLOWEST_SERVER_COUNT])
