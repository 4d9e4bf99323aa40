"""DuckDB, pyarrow and Polars on Parquet files."""

import os
import sys
import time

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from pyarrow import fs

from cluster import Cluster, Endpoint


def connect_duckdb(endpoint: Endpoint) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(
        config={
            "autoinstall_known_extensions": False,
            "allow_unsigned_extensions": True,
            "extension_directory": f"{sys.prefix}/duckdb/extensions",
        }
    )
    connection.execute("LOAD httpfs")
    connection.execute(
        f"""CREATE SECRET (
            TYPE s3, URL_STYLE 'path', ENDPOINT '{endpoint.address}', USE_SSL {endpoint.scheme == "https"},
            REGION '{endpoint.region}', KEY_ID '{endpoint.access_key}', SECRET '{endpoint.secret_key}')"""
    )
    if endpoint.scheme == "https":
        connection.execute(f"SET ca_cert_file = '{os.environ['SSL_CERT_FILE']}'")
    return connection


def connect_arrow(endpoint: Endpoint) -> fs.S3FileSystem:
    return fs.S3FileSystem(endpoint_override=endpoint.url, region=endpoint.region)


def test_duckdb_writes_and_queries(writer: Endpoint, reader: Endpoint, bucket: str, events: pa.Table) -> None:
    source, destination = connect_duckdb(writer), connect_duckdb(reader)
    source.register("events", events)
    source.execute(f"COPY events TO 's3://{bucket}/events.parquet'")
    source.execute(f"COPY events TO 's3://{bucket}/partitioned' (FORMAT parquet, PARTITION_BY (region))")

    query = "SELECT region, count(*), sum(id), bit_xor(hash(payload)) FROM {} GROUP BY region ORDER BY region"
    expected = source.execute(query.format("events")).fetchall()
    for path in ["events.parquet", "partitioned/*/*.parquet"]:
        assert destination.execute(query.format(f"'s3://{bucket}/{path}'")).fetchall() == expected


def test_duckdb_sees_each_overwrite(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    source, destination = connect_duckdb(writer), connect_duckdb(reader)
    for version in range(20):
        source.execute(f"COPY (SELECT {version}) TO 's3://{bucket}/manifest.parquet'")
        assert destination.execute(f"FROM 's3://{bucket}/manifest.parquet'").fetchall() == [(version,)]


def test_duckdb_uploads_in_parts(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    # DuckDB uses parts of about 80 MB, and each row has 8 incompressible bytes.
    rows, path = "(SELECT hash(range) AS value FROM range(12_000_000))", f"'s3://{bucket}/large.parquet'"
    source = connect_duckdb(writer)
    source.execute(f"COPY {rows} TO {path}")
    assert reader.create_client().head_object(Bucket=bucket, Key="large.parquet")["ETag"].endswith('-2"')
    query = "SELECT count(*), bit_xor(value) FROM "
    assert connect_duckdb(reader).execute(query + path).fetchall() == source.execute(query + rows).fetchall()


def test_pyarrow_dataset(writer: Endpoint, reader: Endpoint, bucket: str, events: pa.Table) -> None:
    source, destination = connect_arrow(writer), connect_arrow(reader)
    path = f"{bucket}/dataset"
    ds.write_dataset(
        events, path, filesystem=source, format="parquet", partitioning=["region"], partitioning_flavor="hive"
    )
    dataset = ds.dataset(path, filesystem=destination, partitioning="hive")
    assert dataset.to_table(events.column_names).sort_by("id").equals(events)
    assert dataset.count_rows(ds.field("id") < 1000) == 1000

    source.delete_dir(path)
    assert destination.get_file_info(path).type == fs.FileType.NotFound


def test_pyarrow_file_operations(writer: Endpoint, reader: Endpoint, bucket: str, events: pa.Table) -> None:
    source, destination = connect_arrow(writer), connect_arrow(reader)
    source.create_dir(f"{bucket}/a/b")
    source.open_output_stream(f"{bucket}/a/empty").close()
    pq.write_table(events, f"{bucket}/a/temporary", filesystem=source)
    source.move(f"{bucket}/a/temporary", f"{bucket}/a/b/events.parquet")

    entries = destination.get_file_info(fs.FileSelector(f"{bucket}/a", recursive=True))
    assert {entry.base_name: entry.is_file for entry in entries} == {
        "b": False,
        "empty": True,
        "events.parquet": True,
    }
    assert pq.read_table(f"{bucket}/a/b/events.parquet", filesystem=destination).equals(events)


def test_pyarrow_move_outlasts_its_timeout(
    cluster: Cluster, writer: Endpoint, reader: Endpoint, bucket: str, large_payload: bytes
) -> None:
    content = large_payload * 7
    writer.create_client().put_object(Bucket=bucket, Key="source", Body=content)
    for disk_index in "01":
        cluster.inject_fault("slow-disk", "all", disk_index, "--delay", "100ms")
    try:
        start = time.monotonic()
        connect_arrow(writer).move(f"{bucket}/source", f"{bucket}/moved")
        assert time.monotonic() - start > 3, "pyarrow gives up on a response that is silent for 3 s"
    finally:
        cluster.inject_fault("heal", "all")
    assert reader.list_keys(bucket) == ["moved"]
    assert connect_arrow(reader).open_input_stream(f"{bucket}/moved").read() == content


def test_polars_sinks_and_scans(writer: Endpoint, reader: Endpoint, bucket: str, events: pa.Table) -> None:
    expected = pl.DataFrame(events)
    for index, frame in enumerate([expected[:10], expected[10:]]):
        frame.lazy().sink_parquet(
            f"s3://{bucket}/events/{index}.parquet", storage_options=writer.get_storage_options()
        )
    scan = pl.scan_parquet(f"s3://{bucket}/events/*.parquet", storage_options=reader.get_storage_options())
    assert scan.collect().sort("id").equals(expected)
    assert scan.filter(pl.col("id") == 123_456).collect().equals(expected[123_456])
