"""Fixtures: one cluster per run, with a writer and a reader endpoint in different zones."""

import os
import random
import shutil
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from cluster import MIB, SPECIAL_NAMES, Cluster, Endpoint, create_certificate, run_cluster

SERVER_ARGUMENTS = pytest.StashKey[list[str]]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--scheme", choices=["http", "https"], default="http", help="protocol of the S3 endpoints"
    )


def pytest_configure(config: pytest.Config) -> None:
    """Set the environment before the test modules import clients, some of which read it only once."""
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull
    )
    config.stash[SERVER_ARGUMENTS] = []
    if config.getoption("scheme") == "https":
        directory = tempfile.TemporaryDirectory(prefix="tyto-certificates-")
        config.add_cleanup(directory.cleanup)
        authority, certificate, key = create_certificate(Path(directory.name))
        for name in ["AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE", "SSL_CERT_FILE"]:
            os.environ[name] = str(authority)
        config.stash[SERVER_ARGUMENTS] = ["--tls-cert", str(certificate), "--tls-key", str(key)]


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    server_arguments = ["--lifecycle-day", "20s", *request.config.stash[SERVER_ARGUMENTS]]
    with run_cluster(directory, server_arguments) as started:
        endpoint = started.get_endpoints("a")[0]
        assert endpoint.scheme == request.config.getoption("scheme")
        os.environ.update(
            AWS_ACCESS_KEY_ID=endpoint.access_key,
            AWS_SECRET_ACCESS_KEY=endpoint.secret_key,
            AWS_DEFAULT_REGION=endpoint.region,
            AWS_REGION=endpoint.region,
        )
        yield started
    # A failed run keeps the directory, which holds the nodes' logs.
    if request.session.testsfailed == 0:
        shutil.rmtree(directory)


@pytest.fixture(scope="session")
def writer(cluster: Cluster) -> Endpoint:
    return cluster.get_endpoints("a")[0]


@pytest.fixture(scope="session")
def reader(cluster: Cluster) -> Endpoint:
    return cluster.get_endpoints("b")[1]


@pytest.fixture
def bucket(writer: Endpoint) -> str:
    name = f"clients-{uuid.uuid4().hex[:16]}"
    writer.create_client().create_bucket(Bucket=name)
    return name


@pytest.fixture(scope="session")
def large_payload() -> bytes:
    """Bytes that exceed the default multipart threshold of the Python clients and of the AWS CLI."""
    return random.Random(1).randbytes(20 * MIB + 12345)


@pytest.fixture
def source_directory(tmp_path: Path, large_payload: bytes) -> Path:
    """A directory tree with an empty file, a large file and special names."""
    files = {"empty": b"", "nested/large.bin": large_payload} | {
        name: name.encode() for name in SPECIAL_NAMES
    }
    for name, content in files.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return tmp_path / "source"


@pytest.fixture(scope="session")
def events() -> pa.Table:
    """A table whose Parquet file, at about 20 MiB, is uploaded in several parts."""
    generator = random.Random(2)
    row_count = 200_000
    return pa.table(
        {
            "id": range(row_count),
            "region": [["us east", "eu+west", "ap%20south"][index % 3] for index in range(row_count)],
            "payload": [generator.randbytes(100) for _ in range(row_count)],
        }
    )
