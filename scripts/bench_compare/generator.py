"""Runs this host's `tyto bench` processes for one load."""

import collections
import contextlib
import http.client
import math
import os
import re
import signal
import sys
import threading
import time
from typing import TextIO

from .clusters import Cluster, Credentials, call_admin
from .step_observer import observe_step
from .supervisor import BenchError, read_last_line, run_process
from .zone_loss import ZoneLossRecorder

VARIANTS = os.environ.get("XP", "").split()


def build_command(cluster: Cluster, load: list[str], client_index: int) -> list[str]:
    def join_urls(addresses: list[str], path: str = "") -> str:
        return ",".join(f"http://{address}{path}" for address in addresses)

    return [
        *cluster.generator_prefix,
        cluster.options.generator,
        "bench",
        "--json",
        f"--endpoints={join_urls(cluster.s3_addresses)}",
        f"--metrics={join_urls(cluster.admin_addresses, '/metrics')}",
        f"--host-metrics={join_urls(cluster.host_metrics_addresses, '/metrics')}",
        f"--clients={','.join(cluster.generator_addresses)}",
        f"--client-index={client_index}",
        *load,
    ]


class ProgressFollower:
    """Reads the log of generator 0: prints the result of each step, and records the measured steps."""

    def __init__(self, cluster: Cluster, token: str, load_name: str, log: TextIO) -> None:
        self.cluster, self.token, self.load_name, self.log = cluster, token, load_name, log
        self.partial_line = ""
        self.first_warmup_time = self.first_measurement_time = math.inf
        self.step_threads: list[threading.Thread] = []

    def read_new_lines(self) -> None:
        *lines, self.partial_line = (self.partial_line + self.log.read()).split("\n")
        for line in lines:
            if line.startswith("result: "):
                print("   ", line.partition(" ")[2], file=sys.stderr)
            elif line.startswith("warm-up"):
                self.switch_variant()
                self.first_warmup_time = min(self.first_warmup_time, time.monotonic())
            elif line.startswith("   1s "):
                self.first_measurement_time = min(self.first_measurement_time, time.monotonic() - 1)
            elif line.startswith(("fixed step: ", "search step: ")):
                self.step_threads.append(
                    threading.Thread(target=self.record_step, args=[len(self.step_threads) + 1], daemon=True)
                )
                self.step_threads[-1].start()

    def switch_variant(self) -> None:
        variant = VARIANTS.pop(0) if VARIANTS else "-"
        print("  variant", variant, time.time(), file=sys.stderr)

        def switch(address: str) -> None:
            with contextlib.suppress(OSError):
                call_admin(address, self.token, "/debug/xp?" + variant.replace(",", "&"))

        for address in self.cluster.admin_addresses if variant != "-" else []:
            threading.Thread(target=switch, args=[address], daemon=True).start()

    def record_step(self, step_number: int) -> None:
        options, step_name = self.cluster.options, f"{self.load_name}-step{step_number}"
        if step_number > 1:
            # A server takes one profile at a time, and the previous step may have ended early.
            self.step_threads[step_number - 2].join()
        try:
            if options.profile is not None:
                self.save_profile(step_name)
            elif options.observe_after is not None:
                table = observe_step(self.cluster, self.token, step_name)
                (options.output_directory / f"{step_name}-machines.txt").write_text(table)
        except (OSError, http.client.HTTPException) as error:
            print(f"    step {step_number} was not recorded: {error}", file=sys.stderr)

    def save_profile(self, step_name: str) -> None:
        options = self.cluster.options
        address, seconds = self.cluster.admin_addresses[options.profile], options.profile_seconds
        profile = call_admin(
            address, self.token, f"/debug/pprof/profile?seconds={seconds}", timeout_seconds=seconds + 10
        )
        (options.output_directory / f"{step_name}.prof").write_bytes(profile)


def read_phase_seconds(cluster: Cluster, load_name: str) -> dict[str, dict[str, int]]:
    """Returns each own generator's seconds in each phase, in which it logs its progress once a second."""
    logs = [f"{load_name}-client{index}.log" for index in cluster.own_generator_indexes]
    return {
        name: collections.Counter(
            re.findall(
                r"^(.+): \d+ of \d+$",
                (cluster.options.output_directory / name).read_text(errors="replace"),
                re.MULTILINE,
            )
        )
        for name in logs
    }


def run_generators(
    cluster: Cluster, credentials: Credentials, load: list[str], load_name: str, kill_seconds: float | None
) -> tuple[str, dict[str, str]]:
    """Returns the merged JSON report, and the error of each failed generator by its log's name.

    The report is empty on a server. A generator that found a wrong answer still prints one,
    so the comparison continues. Unless kill_seconds is None, a zone is killed that long after the first
    warm-up has started, or when the generators have finished if that is earlier.
    """
    if not cluster.own_generator_indexes:
        if kill_seconds is not None:
            cluster.kill_zone(load_name)
        return "", {}
    variables = {"AWS_ACCESS_KEY_ID": credentials.access_key, "AWS_SECRET_ACCESS_KEY": credentials.secret_key}
    with contextlib.ExitStack() as stack:
        generators = []
        for index in cluster.own_generator_indexes:
            report_path, log_path = (
                cluster.options.output_directory / f"{load_name}-client{index}.{suffix}"
                for suffix in ("json", "log")
            )
            report, log = stack.enter_context(report_path.open("w")), stack.enter_context(log_path.open("w"))
            process = stack.enter_context(
                run_process(build_command(cluster, load, index), variables, report, log, signal.SIGKILL)
            )
            generators.append((process, report_path, log_path))
        _, first_report_path, first_log_path = generators[0]
        follower = ProgressFollower(
            cluster, credentials.token, load_name, stack.enter_context(first_log_path.open(errors="replace"))
        )

        def have_finished() -> bool:
            exit_codes = [process.poll() for process, _, _ in generators]
            if cluster.is_reporter:
                follower.read_new_lines()
            for exit_code, (_, report_path, log_path) in zip(exit_codes, generators, strict=True):
                if exit_code is not None and report_path.stat().st_size == 0:
                    raise BenchError(
                        f"the generator exited with code {exit_code}: "
                        f"{read_last_line(log_path)} (see {log_path})"
                    )
            return None not in exit_codes and not any(thread.is_alive() for thread in follower.step_threads)

        recorder = None
        if kill_seconds is not None:
            if cluster.is_reporter:
                cluster.supervisor.wait_until(
                    lambda: have_finished() or time.monotonic() >= follower.first_warmup_time + kill_seconds
                )
                recorder = ZoneLossRecorder(cluster, credentials.token, load_name)
                stack.callback(recorder.stop_recording)
            cluster.kill_zone(load_name)
        cluster.supervisor.wait_until(have_finished)
    if recorder:
        recorder.write_summary(first_report_path.read_text(), follower.first_measurement_time)
    failures = {
        log_path.name: read_last_line(log_path)
        for process, _, log_path in generators
        if process.returncode != 0
    }
    return first_report_path.read_text(), failures
