"""A nine-node `tyto dev` cluster, and the endpoints through which the tests reach it."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3

TYTO_BINARY = os.environ.get("TYTO_TEST_BINARY") or Path(__file__).resolve().parents[2] / "bin" / "tyto"
MIB = 1 << 20

# Keys that differ only in characters which URL encoding, XML or path normalization can alter.
SPECIAL_NAMES = [
    "a b",
    "a+b",
    "a%20b",
    "a&b=c",
    "a'b",
    "region=ap%20south/part",
    "résumé/日本語",
    "a.b/x",
    "a1",
]


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s until {description}")
        time.sleep(0.05)


def run_program(name: str, *arguments: str | Path) -> str:
    """Run a program of this Python environment, or at an absolute path, and return its output."""
    command = [Path(sys.prefix) / "bin" / name, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, (
        f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    )
    return result.stdout


def create_certificate(directory: Path) -> tuple[Path, Path, Path]:
    """Return the files of a new authority's certificate, and of a loopback certificate and its key."""
    authority, authority_key = directory / "authority.pem", directory / "authority.key"
    certificate, key = directory / "server.pem", directory / "server.key"
    request = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2"]
    run_program(
        "openssl",
        *request,
        *("-subj", "/CN=Tyto test authority", "-addext", "keyUsage=critical,keyCertSign"),
        *("-out", authority, "-keyout", authority_key),
    )
    run_program(
        "openssl",
        *request,
        *("-subj", "/CN=localhost", "-CA", authority, "-CAkey", authority_key),
        *("-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost", "-addext", "basicConstraints=CA:FALSE"),
        *("-out", certificate, "-keyout", key),
    )
    return authority, certificate, key


@dataclass(frozen=True)
class Endpoint:
    """The S3 endpoint of one node."""

    url: str
    region: str
    access_key: str
    secret_key: str

    @property
    def address(self) -> str:
        return urlsplit(self.url).netloc

    @property
    def scheme(self) -> str:
        return urlsplit(self.url).scheme

    def create_client(self, **options: Any) -> Any:
        return boto3.client("s3", endpoint_url=self.url, **options)

    def get_storage_options(self) -> dict[str, str]:
        """Return the settings of the Rust object_store library, which deltalake and Polars use."""
        return {
            "aws_endpoint_url": self.url,
            "aws_region": self.region,
            "aws_access_key_id": self.access_key,
            "aws_secret_access_key": self.secret_key,
            "aws_allow_http": str(self.scheme == "http").lower(),
        }

    def list_keys(self, bucket: str, prefix: str = "") -> list[str]:
        pages = self.create_client().get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


@dataclass(frozen=True)
class Cluster:
    directory: Path

    def get_endpoints(self, zone: str) -> list[Endpoint]:
        description = json.loads((self.directory / "cluster.json").read_text())
        credentials = description["region"], description["access_key"], description["secret_key"]
        return [
            Endpoint(node["s3_endpoint"], *credentials)
            for node in description["nodes"]
            if node["zone"] == zone
        ]

    def get_status(self) -> Any:
        return json.loads(run_program(str(TYTO_BINARY), "status", "--dir", self.directory, "--json"))

    def inject_fault(self, *arguments: str) -> None:
        run_program(str(TYTO_BINARY), "fault", "--dir", self.directory, *arguments)


@contextmanager
def run_cluster(directory: Path, server_arguments: list[str], base_port: int = -1) -> Iterator[Cluster]:
    command = [str(TYTO_BINARY), "dev", "--dir", str(directory), "--base-port", str(base_port), "--"]
    command += server_arguments
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(
                lambda: (directory / "cluster.json").exists() or process.poll() is not None,
                "tyto dev writes cluster.json",
            )
            assert process.poll() is None, f"tyto dev exited with {process.returncode}"
            yield Cluster(directory)
        finally:
            process.terminate()
