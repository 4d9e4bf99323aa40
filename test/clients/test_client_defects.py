"""Defects of the clients that docs/clients.md lists, each beside a test of its workaround,
and those that the server prevents.

A test that is marked as a known issue fails the run if the client no longer has the defect.
"""

import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pytest
import s3fs
from aiohttp import ClientPayloadError
from botocore.exceptions import BotoCoreError
from deltalake import CommitProperties, Transaction, write_deltalake

from cluster import Endpoint
from proxy import Request, Response, create_error, run_proxy
from test_command_line import run_aws, run_rclone
from test_delta import open_table, read_ids
from test_parquet import connect_arrow, connect_duckdb

MANIFEST_KEY = "manifest.csv"
SHORT_MANIFEST = b"file\n" + b"a.parquet\n" * 100
LONG_MANIFEST = b"file\n" + b"b.parquet\n" * 200
PARTITION_COUNT = 3


class WrongResultError(Exception):
    """The only failure that known_issue expects, so that a failed setup or assertion fails the run."""


known_issue = pytest.mark.xfail(raises=WrongResultError, strict=True, reason="a defect of the client")


def check_result(actual: object, *allowed: object) -> None:
    if actual not in allowed:
        raise WrongResultError(f"got {actual!r}, expected one of {allowed!r}")


def put_manifest(endpoint: Endpoint, bucket: str, content: bytes) -> None:
    endpoint.create_client().put_object(Bucket=bucket, Key=MANIFEST_KEY, Body=content)


def read_with_one_get(endpoint: Endpoint, bucket: str) -> bytes:
    return bytes(endpoint.create_client().get_object(Bucket=bucket, Key=MANIFEST_KEY)["Body"].read())


def read_with_pyarrow(endpoint: Endpoint, bucket: str) -> bytes:
    return bytes(connect_arrow(endpoint).open_input_stream(f"{bucket}/{MANIFEST_KEY}").read())


def scan_manifest(endpoint: Endpoint, bucket: str) -> pl.LazyFrame:
    return pl.scan_csv(f"s3://{bucket}/{MANIFEST_KEY}", storage_options=endpoint.get_storage_options())


def read_with_polars(endpoint: Endpoint, bucket: str) -> bytes:
    return scan_manifest(endpoint, bucket).collect().write_csv().encode()


@pytest.fixture
def partitions(writer: Endpoint, bucket: str) -> str:
    """The path, without a scheme, of a prefix with one file in each of PARTITION_COUNT partitions."""
    client = writer.create_client()
    for index in range(PARTITION_COUNT):
        client.put_object(Bucket=bucket, Key=f"events/hour{index}/part.csv", Body=b"value\n1\n")
    return f"{bucket}/events"


@pytest.mark.parametrize(
    ("read_manifest", "preceding_request_count"),
    [
        pytest.param(read_with_pyarrow, 1, marks=known_issue),
        # Polars reads the object twice, each time with a HEAD and two GETs.
        pytest.param(read_with_polars, 4, marks=known_issue),
        (read_with_one_get, 0),
    ],
)
def test_read_during_overwrite(
    writer: Endpoint,
    reader: Endpoint,
    bucket: str,
    read_manifest: Callable[[Endpoint, str], bytes],
    preceding_request_count: int,
) -> None:
    put_manifest(writer, bucket, SHORT_MANIFEST)
    methods: list[str] = []

    def overwrite_before_request(request: Request) -> Response:
        if len(methods) == preceding_request_count:
            put_manifest(writer, bucket, LONG_MANIFEST)
        methods.append(request.method)
        return request.forward()

    with run_proxy(reader, overwrite_before_request) as proxy:
        content = read_manifest(proxy, bucket)
    assert methods[preceding_request_count] == "GET"
    assert read_manifest is not read_with_one_get or methods == ["GET"]
    check_result(content, SHORT_MANIFEST, LONG_MANIFEST)


def count_with_scan(endpoint: Endpoint, bucket: str) -> int:
    return int(scan_manifest(endpoint, bucket).select(pl.len()).collect().item())


def count_with_one_get(endpoint: Endpoint, bucket: str) -> int:
    return pl.read_csv(read_with_one_get(endpoint, bucket)).height


@pytest.mark.parametrize("count_rows", [pytest.param(count_with_scan, marks=known_issue), count_with_one_get])
def test_polars_count_after_overwrite(
    writer: Endpoint, reader: Endpoint, bucket: str, count_rows: Callable[[Endpoint, str], int]
) -> None:
    put_manifest(writer, bucket, SHORT_MANIFEST)
    assert count_rows(reader, bucket) == 100
    put_manifest(writer, bucket, LONG_MANIFEST)
    check_result(count_rows(reader, bucket), 200)


@pytest.mark.parametrize("retry_count", [pytest.param(3, marks=known_issue), 0])
def test_duckdb_interrupted_listing(reader: Endpoint, partitions: str, retry_count: int) -> None:
    responses: list[Response] = []

    def interrupt_first_response(request: Request) -> Response:
        response = request.forward()
        responses.append(response)
        if len(responses) > 1:
            return response
        return replace(response, byte_limit=response.body.rindex(b"<Contents>"))

    query = f"SELECT sum(value) FROM 's3://{partitions}/*/*.csv'"
    with run_proxy(reader, interrupt_first_response) as proxy:
        connection = connect_duckdb(proxy).execute(f"SET http_retries = {retry_count}")
        try:
            rows = connection.execute(query).fetchall()
        except duckdb.IOException:
            rows = connection.execute(query).fetchall()
    assert responses[0].body.count(b"<Contents>") == PARTITION_COUNT
    check_result(rows, [(PARTITION_COUNT,)])


@pytest.mark.parametrize("pattern", ["*/*.csv", "**/*.csv"])
def test_s3fs_glob_with_failed_listing(reader: Endpoint, partitions: str, pattern: str) -> None:
    def count_files(successful_request_count: int) -> tuple[int | None, int]:
        """Return the number of matches, or None after an exception, and the number of requests."""
        requests: list[Request] = []

        def fail_later_requests(request: Request) -> Response:
            requests.append(request)
            if len(requests) <= successful_request_count:
                return request.forward()
            failure = create_error(503, "ServiceUnavailable")
            # TestFailedDirectoryListingOfS3fsIsAborted shows that a node aborts this response.
            is_aborted = "delimiter=%2F" in request.target and "aiobotocore/" in request.headers["User-Agent"]
            return replace(failure, byte_limit=len(failure.body) - 1) if is_aborted else failure

        with run_proxy(reader, fail_later_requests) as proxy:
            filesystem = s3fs.S3FileSystem(
                endpoint_url=proxy.url,
                skip_instance_cache=True,
                config_kwargs={"retries": {"total_max_attempts": 1}},
            )
            filesystem.retries = 1
            try:
                return len(filesystem.glob(f"{partitions}/{pattern}")), len(requests)
            except (OSError, ClientPayloadError, BotoCoreError):
                return None, len(requests)

    file_count, request_count = count_files(sys.maxsize)
    assert file_count == PARTITION_COUNT
    for successful_request_count in range(request_count):
        assert count_files(successful_request_count)[0] in [PARTITION_COUNT, None]


@pytest.mark.parametrize("pattern", [pytest.param("*/*.csv", marks=known_issue), "**/*.csv"])
def test_s3fs_glob_with_silent_node(reader: Endpoint, partitions: str, pattern: str) -> None:
    is_finished = threading.Event()

    def delay_last_directory(request: Request) -> Response:
        if f"hour{PARTITION_COUNT - 1}" in request.target:
            is_finished.wait()
        return request.forward()

    with run_proxy(reader, delay_last_directory) as proxy:
        filesystem = s3fs.S3FileSystem(
            endpoint_url=proxy.url,
            skip_instance_cache=True,
            config_kwargs={"retries": {"total_max_attempts": 1}, "read_timeout": 5},
        )
        filesystem.retries = 1
        try:
            check_result(len(filesystem.glob(f"{partitions}/{pattern}")), PARTITION_COUNT)
        finally:
            is_finished.set()


@pytest.mark.xfail(raises=FileNotFoundError, strict=True, reason="s3fs copies each prefix as an object")
def test_s3fs_recursive_move(writer: Endpoint, bucket: str, partitions: str) -> None:
    s3fs.S3FileSystem(endpoint_url=writer.url).mv(partitions, f"{bucket}/moved", recursive=True)


def test_s3fs_recursive_copy_and_delete(writer: Endpoint, bucket: str, partitions: str) -> None:
    filesystem = s3fs.S3FileSystem(endpoint_url=writer.url)
    filesystem.copy(partitions, f"{bucket}/moved", recursive=True)
    filesystem.rm(partitions, recursive=True)
    assert writer.list_keys(bucket) == [f"moved/hour{index}/part.csv" for index in range(PARTITION_COUNT)]


@pytest.fixture
def mirror_file(tmp_path: Path) -> Path:
    """The local copy of an object of partitions, in the mirror tmp_path."""
    path = tmp_path / "hour0" / "part.csv"
    path.parent.mkdir()
    path.write_bytes(b"value\n1\n")
    return path


@pytest.fixture
def refusing_proxy(reader: Endpoint) -> Iterator[Endpoint]:
    """An endpoint that answers listings as for an expired key."""

    def refuse_listing(request: Request) -> Response:
        if "prefix=" not in request.target:
            return request.forward()
        # The delay lets a client that lists both sides concurrently finish with the mirror.
        time.sleep(0.5)
        return create_error(403, "InvalidAccessKeyId")

    with run_proxy(reader, refuse_listing) as proxy:
        yield proxy


@known_issue
def test_s5cmd_sync_with_failed_listing(
    refusing_proxy: Endpoint, partitions: str, mirror_file: Path, tmp_path: Path
) -> None:
    command = [f"{sys.prefix}/bin/s5cmd", "--endpoint-url", refusing_proxy.url, "sync", "--delete"]
    result = subprocess.run(
        [*command, f"s3://{partitions}/*", f"{tmp_path}/"], capture_output=True, text=True, check=False
    )
    assert "InvalidAccessKeyId" in result.stderr
    check_result(mirror_file.exists(), True)


@pytest.mark.parametrize("operation", [pytest.param("cat", marks=known_issue), "cp"])
def test_s5cmd_download_with_closed_connection(
    writer: Endpoint, reader: Endpoint, bucket: str, tmp_path: Path, operation: str
) -> None:
    content = LONG_MANIFEST * 1000
    put_manifest(writer, bucket, content)
    downloads: list[Response] = []

    def interrupt_first_download(request: Request) -> Response:
        response = request.forward()
        if request.method != "GET":
            return response
        downloads.append(response)
        return replace(response, byte_limit=len(content) // 3) if len(downloads) == 1 else response

    target = tmp_path / MANIFEST_KEY
    with run_proxy(reader, interrupt_first_download) as proxy:
        command = [
            f"{sys.prefix}/bin/s5cmd",
            "--endpoint-url",
            proxy.url,
            operation,
            f"s3://{bucket}/{MANIFEST_KEY}",
        ]
        output = subprocess.check_output(command if operation == "cat" else [*command, str(target)])
    assert len(downloads) > 1
    check_result(len(output if operation == "cat" else target.read_bytes()), len(content))


@known_issue
def test_s5cmd_download_of_large_object_during_overwrite(
    writer: Endpoint, reader: Endpoint, bucket: str, tmp_path: Path
) -> None:
    old_content, new_content = b"a" * (2 << 20), b"b" * (2 << 20)
    put_manifest(writer, bucket, old_content)

    def overwrite_after_download(request: Request) -> Response:
        response = request.forward()
        if request.method == "GET":
            put_manifest(writer, bucket, new_content)
        return response

    target = tmp_path / MANIFEST_KEY
    with run_proxy(reader, overwrite_after_download) as proxy:
        command = [f"{sys.prefix}/bin/s5cmd", "--endpoint-url", proxy.url, "cp", "--part-size", "1"]
        subprocess.check_output([*command, f"s3://{bucket}/{MANIFEST_KEY}", str(target)])
    check_result(set(target.read_bytes()), set(b"a"), set(b"b"))


def test_aws_cli_and_rclone_sync_with_failed_listing(
    refusing_proxy: Endpoint, partitions: str, mirror_file: Path, tmp_path: Path
) -> None:
    with pytest.raises(AssertionError, match="InvalidAccessKeyId"):
        run_aws(refusing_proxy, "s3", "sync", "--delete", f"s3://{partitions}", tmp_path)
    with pytest.raises(AssertionError, match="InvalidAccessKeyId"):
        run_rclone(refusing_proxy, "--retries", "1", "sync", f":s3:{partitions}", tmp_path)
    assert mirror_file.exists()


@pytest.mark.parametrize("has_transaction", [False, True])
def test_deltalake_commit_with_lost_response(
    writer: Endpoint, reader: Endpoint, bucket: str, has_transaction: bool
) -> None:
    uri = f"s3://{bucket}/table"
    write_deltalake(uri, pa.table({"id": [1]}), storage_options=writer.get_storage_options())
    statuses: list[int] = []

    def fail_first_commit(request: Request) -> Response:
        response = request.forward()
        if request.method != "PUT" or not request.target.endswith("1.json"):
            return response
        statuses.append(response.status)
        if len(statuses) > 1:
            return response
        assert open_table(reader, uri).delete("id = 2")["num_removed_files"] == 1
        return create_error(503, "ServiceUnavailable")

    properties = CommitProperties(app_transactions=[Transaction("job", 1)] if has_transaction else None)
    with run_proxy(writer, fail_first_commit) as proxy:
        write_deltalake(
            uri,
            pa.table({"id": [2]}),
            mode="append",
            storage_options=proxy.get_storage_options(),
            commit_properties=properties,
        )
    assert statuses == [200, 200]
    table = open_table(reader, uri)
    assert table.transaction_version("job") == (1 if has_transaction else None)
    assert read_ids(table) == [1]
