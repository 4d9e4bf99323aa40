#!/usr/bin/env python3
"""Usage: encryption.py CLUSTER...; each is LABEL:BINARY:VARIABLES:STEPS, with commas between variables and between steps."""
import json, os, shutil, subprocess, sys, time

get = os.environ.get
DIRECTORY = get("DIRECTORY", "/dev/shm") + "/cluster"
SHORT = "--warmup 500ms --duration 2s --probes 0 "
LOADS = {
    "mixed": get("MIXED", "--objects 100000 --connections 2048 --warmup 1s --duration 8s"),
    "small": "--objects 20000 --connections 1008 --warmup 1s --duration 2s",
    "put1": SHORT + "--sizes 64MiB --mix 0:1:0 --objects 1 --connections 1",
    "put": "--warmup 500ms --duration 1500ms --probes 0 --sizes 8MiB --mix 0:1:0 --objects 1 --connections 144",
    "get1": SHORT + "--workload large --mix 1:0:0 --objects 4 --connections 1",
    "get": SHORT + "--workload large --mix 1:0:0 --objects 4 --connections 72",
    "scan": SHORT + "--workload scan --objects 12",
}
FLAGS = {"p": [], "e": ["--encrypt"], "s": ["--sessions", "1000"], "c": []}


def get_stolen_seconds():
    return int(open("/proc/stat").readline().split()[8]) / 100


for argument in sys.argv[1:]:
    label, binary, variables, steps = argument.split(":")
    environment = {**os.environ, **dict(pair.split("=") for pair in variables.split(",") if pair)}
    server_flags, started = [], time.time()
    if "mixed" not in steps:
        server_flags = ["--cache-size", "256MiB"]
    if "TLS" in environment:
        certificate, key = DIRECTORY + ".crt", DIRECTORY + ".key"
        subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -out {certificate} -keyout {key}".split(), check=True, capture_output=True)
        environment["SSL_CERT_FILE"] = certificate
        server_flags += ["--tls-cert", certificate, "--tls-key", key]
    cluster = subprocess.Popen(["taskset", "-c", get("SERVER_CORES", "0-23"), binary, "dev", "--dir", DIRECTORY, "--base-port", "13000", "--", *server_flags],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment)
    try:
        next(line for line in cluster.stdout if "Ctrl-C" in line)
        for step in steps.split(","):
            load, variant = step.split("/")
            stolen = get_stolen_seconds()
            result = subprocess.run(["timeout", "40", "taskset", "-c", get("CLIENT_CORES", "24-31"), get("GENERATOR", binary), "bench", "--cluster", DIRECTORY + "/cluster.json",
                                     "--json", "--quiet", "--read-back=false", *LOADS[load].split(), *FLAGS[variant]],
                                    capture_output=True, text=True, env={**environment, "TRY_CUSTOMER_KEY": "1" if variant == "c" else ""})
            try:
                figures = json.loads(result.stdout)["steps"][0]
                median = max(figures["latencies"].values(), key=lambda latency: latency["p50_ms"] * latency["count"])["p50_ms"]
                print(f"{label} {step} {figures['requests_per_second']:.0f}/s {figures['read_mb_per_second'] + figures['write_mb_per_second']:.0f}MB",
                      f"cpu {figures['server_cpu_us_per_request']:.1f} cores {figures['server_cores']:.1f} p50 {median:.1f} e{figures['errors']} x{result.returncode} st{get_stolen_seconds() - stolen:.0f}", flush=True)
            except (ValueError, KeyError, TypeError, IndexError):
                print(label, step, "failed", result.stderr[-200:], result.stdout[:0], sys.exc_info()[1], flush=True)
    finally:
        cluster.terminate()
        cluster.wait()
        shutil.rmtree(DIRECTORY)
    print(f"{time.time() - started:.0f}s", flush=True)
