#!/usr/bin/env python3
"""Alternates builds of Tyto under the same loads, each run on a new cluster, and prints one table.

Without --servers, the cluster is a set of processes on this machine. With --servers, start the same
command on every server and client host, each with its own --self and all with the same secret in
TYTO_TOKEN. The first client prints the table. docs/bench.md has examples and explains the columns.

A BUILD is one argument: "[NAME:] [VARIABLE=VALUE...] PATH [flags of tyto server]".
A LOAD is flags of `tyto bench`, as separate arguments. Several loads run in turn on each cluster.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from bench_compare.clusters import Build, Cluster, HostCluster, LocalCluster
from bench_compare.generator import read_phase_seconds, run_generators
from bench_compare.supervisor import BenchError, Supervisor
from bench_compare.table import Result, format_phases, format_table

MIN_SERVER_COUNT = 9


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        usage="%(prog)s [options] BUILD... [-- LOAD]...",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("builds", metavar="BUILD", nargs="+", type=Build)
    add("--runs", type=int, default=3, help="runs of each build (default: 3)")
    add("--generator", default="bin/tyto", help="executable that generates the load (default: bin/tyto)")
    add(
        "--data-directory",
        default=tempfile.gettempdir(),
        help="each cluster's data is in a temporary subdirectory of it",
    )
    add(
        "--output-directory",
        type=Path,
        default=Path("bin/bench"),
        help="receives table.txt, reports, logs and profiles (default: bin/bench)",
    )
    add("--base-port", type=int, default=9000, help="first of the 1,000 ports in use (default: 9000)")
    add(
        "--profile",
        type=int,
        metavar="INDEX",
        help="take a CPU profile of this server at the start of each measured step",
    )
    add("--profile-seconds", type=int, default=10, help="duration of that profile (default: 10)")
    add(
        "--observe-after",
        type=float,
        metavar="SECONDS",
        help="from this time in each measured step, tabulate the machines' time and save traces and profiles",
    )
    add("--observe-seconds", type=float, default=10, help="duration that the table covers (default: 10)")
    add(
        "--kill-zone-after",
        type=float,
        metavar="SECONDS",
        help="kill zone c this long after the last load starts its first warm-up, and record the repair",
    )
    add(
        "--fail-disks-after",
        type=float,
        default=16,
        metavar="SECONDS",
        help="fail one data disk in each other zone this long after zone c is killed (default: 16)",
    )
    add(
        "--start-timeout",
        type=int,
        default=90,
        help="seconds for the hosts to connect, and for a cluster to form (default: 90)",
    )
    add("--nodes", type=int, default=MIN_SERVER_COUNT, help="one machine: server processes (default: 9)")
    add("--generators", type=int, default=1, help="generator processes on each client (default: 1)")
    add(
        "--servers",
        type=lambda text: text.split(","),
        metavar="HOST,...",
        help="server hosts, which take the three zones in turn",
    )
    add(
        "--clients",
        type=lambda text: text.split(","),
        metavar="HOST,...",
        help="hosts that generate the load",
    )
    add("--self", dest="own_host", metavar="HOST", help="this host, as --servers or --clients names it")
    groups: list[list[str]] = [[]]
    for argument in arguments:
        if argument == "--":
            groups.append([])
        else:
            groups[-1].append(argument)
    options = parser.parse_intermixed_args(groups[0])
    options.loads = groups[1:] or [[]]

    if options.servers or options.clients or options.own_host:
        hosts = (options.servers or []) + (options.clients or [])
        if (
            not (options.servers and options.clients)
            or options.own_host not in hosts
            or len(set(hosts)) < len(hosts)
        ):
            parser.error(
                f"--self={options.own_host}: expected one of --servers and --clients, "
                "which must both name distinct hosts"
            )
        if not os.environ.get("TYTO_TOKEN"):
            parser.error("--servers needs the same secret in TYTO_TOKEN on every host")
        options.nodes = len(options.servers)
    if options.nodes < MIN_SERVER_COUNT:
        parser.error(f"{options.nodes} servers: expected at least {MIN_SERVER_COUNT}")
    if min(options.runs, options.generators) < 1:
        parser.error(f"--runs={options.runs}, --generators={options.generators}: expected at least 1")
    if options.profile not in [None, *range(options.nodes)]:
        parser.error(f"--profile={options.profile}: expected 0 to {options.nodes - 1}")
    if options.profile is not None and options.observe_after is not None:
        parser.error("--profile and --observe-after both take profiles: expected at most one of them")
    names = [build.name for build in options.builds]
    if len(set(names)) < len(names):
        parser.error(f'build names {names}: expected distinct names; start a BUILD with "NAME:"')
    return options


def run_build(cluster: Cluster, build: Build, run_number: int, results: list[Result]) -> None:
    """Runs every load on a new cluster. On the first client, it appends the reports to results."""
    options, run_name = cluster.options, f"{build.name}-run{run_number}"
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="tyto-bench-", dir=options.data_directory) as directory,
        cluster.run_servers(build, Path(directory), run_name) as credentials,
    ):
        if cluster.is_reporter:
            print(
                f"==> {run_name}: the cluster formed in {time.monotonic() - start_time:.0f} s",
                file=sys.stderr,
            )
        for load_number, load in enumerate(options.loads, 1):
            load_name = f"{run_name}-load{load_number}"
            kill_seconds = options.kill_zone_after if load_number == len(options.loads) else None
            report, own_failures = run_generators(cluster, credentials, load, load_name, kill_seconds)
            failures = cluster.wait_for_hosts(load_name, own_failures)
            phases = cluster.wait_for_hosts(f"{load_name}-phases", read_phase_seconds(cluster, load_name))
            if cluster.is_reporter:
                print(format_phases(list(phases.values())), end="", file=sys.stderr)
                if failures:
                    print(
                        f"    {len(failures)} generators failed; {min(failures)}: {failures[min(failures)]}",
                        file=sys.stderr,
                    )
                results.append(
                    Result(load_number, build.name, run_number, bool(failures), json.loads(report))
                )
                (options.output_directory / "table.txt").write_text(format_table(results))


def main() -> int:
    options = parse_options(sys.argv[1:])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    cluster = (HostCluster if options.servers else LocalCluster)(options, Supervisor())
    results: list[Result] = []
    failure = None
    try:
        cluster.connect()
        for path in [options.generator, *(build.path for build in options.builds)]:
            if not os.access(path, os.X_OK):
                raise BenchError(f"{path} is not an executable")
        for run_number in range(1, options.runs + 1):
            for build in options.builds:
                run_build(cluster, build, run_number, results)
        cluster.disconnect()
    except (BenchError, OSError, KeyboardInterrupt) as error:
        failure = str(error) or "interrupted"
        with contextlib.suppress(OSError):
            cluster.report_failure(failure)
    if results:
        print(format_table(results), end="", flush=True)
    if failure:
        print(f"error: {failure}", file=sys.stderr)
    return 1 if failure or any(result.has_failed for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
