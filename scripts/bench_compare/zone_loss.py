"""Records the progress of repair on the servers that outlive --kill-zone-after."""

import contextlib
import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .clusters import Cluster
from .step_observer import Sample, compute_rates, fetch_sample, sum_series

SAMPLE_SECONDS = 3
UNDER_REPLICATED_METRIC = "tyto_repair_under_replicated_bytes"
# The heading, the metric and the unit of each column that is a rate.
RATE_COLUMNS = [
    ("sealed_extents/s", "tyto_repair_sealed_extents_total", 1),
    ("completed_replicas/s", "tyto_repair_completed_replicas_total", 1),
    ("background_MB/s", 'tyto_rpc_received_bytes_total{class="background"}', 1e6),
]


def record_repair(cluster: Cluster, token: str, path: Path, is_finished: threading.Event) -> None:
    """Appends a row of sums over the servers that answer, every SAMPLE_SECONDS until is_finished."""

    def try_fetch_sample(address: str) -> Sample | None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            return fetch_sample(address, token)
        return None

    headings = ["seconds", "servers", "under_replicated_MB", *(column[0] for column in RATE_COLUMNS)]
    start_time, addresses = time.monotonic(), cluster.admin_addresses
    with ThreadPoolExecutor(len(addresses)) as pool, path.open("w") as table:
        print(*headings, file=table)
        previous = list(pool.map(try_fetch_sample, addresses))
        while not is_finished.wait(SAMPLE_SECONDS):
            samples = list(pool.map(try_fetch_sample, addresses))
            pairs = [(first, last) for first, last in zip(previous, samples, strict=True) if first and last]
            rates, previous = [compute_rates(*pair) for pair in pairs], samples
            cells = [
                time.monotonic() - start_time,
                len(pairs),
                sum(sum_series(last.metrics, UNDER_REPLICATED_METRIC) for _, last in pairs) / 1e6,
                *(sum(sum_series(row, metric) for row in rates) / unit for _, metric, unit in RATE_COLUMNS),
            ]
            row = (f"{cell:{len(heading)}.0f}" for heading, cell in zip(headings, cells, strict=True))
            print(*row, file=table, flush=True)
