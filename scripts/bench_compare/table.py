"""Formats the reports of `tyto bench`: one row for each measured step of each run."""

import math
from typing import Any, NamedTuple

MIN_CALLS_PER_REQUEST = 0.005
CHANGE_NAMES = ("splits", "leader_moves", "voter_moves", "elections")


class Result(NamedTuple):
    load_number: int
    build_name: str
    run_number: int
    has_failed: bool
    report: dict[str, Any]


def format_numbers(decimal_count: int, *values: float | None) -> str:
    return "/".join("-" if value is None else f"{value:.{decimal_count}f}" for value in values)


def format_row(result: Result, step: dict[str, Any]) -> dict[str, object]:
    counts = step.get("counts", {})

    def format_counts(decimal_count: int, *names: str) -> str:
        return format_numbers(decimal_count, *map(counts.get, names))

    def format_latencies(percentile: str, *operations: str) -> str:
        return format_numbers(
            1, *(step["latencies"].get(operation, {}).get(percentile) for operation in operations)
        )

    slow_down_count = step["error_counts"].get("503 SlowDown", 0)
    offered_rate = f"{step['target_rate']:.0f}" if step["target_rate"] else "max"
    busiest = (
        counts.get(f"busiest_by_{name}", {}).get("ratio_to_mean")
        for name in ("packets", "socket_writes", "cpu")
    )
    return {
        "load": f"{result.load_number}:{result.report['workload']}",
        "step": f"search:{offered_rate}" if step["role"] == "search" else offered_rate,
        "build": result.build_name,
        "run": result.run_number,
        "req/s": format_numbers(0, step["requests_per_second"]),
        "MB/s": format_numbers(0, step["read_mb_per_second"] + step["write_mb_per_second"]),
        "limits": "within" if step["within_limits"] else "MISSED",
        "p50:G/P": format_latencies("p50_ms", "GET", "PUT"),
        "p99:G/P/L": format_latencies("p99_ms", "GET", "PUT", "LIST"),
        "us/req": format_counts(0, "cpu_us_per_request"),
        "calls/GET": format_counts(2, "calls_per_get"),
        "calls/req": format_counts(2, "calls_per_request"),
        "packets/req": format_counts(1, "packets_per_request"),
        "busiest:P/W/C": format_numbers(2, *busiest),
        "bytes:R/Z/D": format_counts(
            1,
            "rpc_bytes_per_client_byte",
            "cross_zone_bytes_per_client_byte",
            "device_bytes_per_written_byte",
        ),
        "shards": format_counts(0, "shards")
        + ("*" if counts.get("has_shard_changes") or counts.get("has_elections") else ""),
        "changes/s:S/L/V/E": format_numbers(1, *map(counts.get("changes_per_second", {}).get, CHANGE_NAMES)),
        "sources": format_counts(0, "nodes", "hosts"),
        "p99:A/S": format_numbers(
            0, *(step.get(name, {}).get("p99_ms") for name in ("answer_times", "slow_down_times"))
        ),
        "unsent": step["unsent"],
        "SlowDown": slow_down_count,
        "errors": step["errors"] - slow_down_count,
        "wrong": f"{result.report['wrong_answers']}{' FAILED' if result.has_failed else ''}",
    }


def format_table(results: list[Result]) -> str:
    rows_by_key, method_lines, error_lines = {}, {}, []
    for result in results:
        for step_index, step in enumerate(
            step for step in result.report["steps"] or [] if step["role"] != "trial"
        ):
            key = (result.load_number, step_index, result.build_name)
            row = rows_by_key[(*key, result.run_number)] = format_row(result, step)
            if step["errors"]:
                errors = ", ".join(f"{code}: {count}" for code, count in sorted(step["error_counts"].items()))
                error_lines.append(
                    f"errors of {row['load']} {row['step']} "
                    f"{result.build_name} run {result.run_number}: {errors}"
                )
            methods = sorted(
                step.get("counts", {}).get("calls_per_request_by_method", {}).items(),
                key=lambda item: -item[1],
            )
            if methods:
                calls = ", ".join(
                    f"{name.partition('/')[0]} {count:.2f}"
                    for name, count in methods
                    if count >= MIN_CALLS_PER_REQUEST
                )
                method_lines[key] = (
                    f"calls/req of {row['load']} {row['step']} "
                    f"{result.build_name} run {result.run_number}: {calls}"
                )
    if not rows_by_key:
        return "no step was measured\n"
    rows = [rows_by_key[key] for key in sorted(rows_by_key)]
    cells = [list(rows[0]), *([str(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    lines = [
        "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip()
        for row in cells
    ]
    return "\n".join(lines + [method_lines[key] for key in sorted(method_lines)] + error_lines) + "\n"


def format_phases(generators: list[dict[str, int]]) -> str:
    """Gives the seconds after which half, 90% and all of the generators had finished each phase."""
    lines = []
    for phase in dict.fromkeys(phase for generator in generators for phase in generator):
        seconds = sorted(generator.get(phase, 0) for generator in generators)
        half, most = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.9))
        lines.append(f"    {phase}: half after {half} s, 90% after {most} s, all after {seconds[-1]} s\n")
    return "".join(lines)
