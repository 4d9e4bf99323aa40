"""Delta Lake, whose commits rely on `If-None-Match: *` and on fresh listings."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pyarrow as pa
from deltalake import CommitProperties, DeltaTable, write_deltalake

from cluster import Cluster, Endpoint, wait_until

WRITER_COUNT = 8
COMMITS_PER_WRITER = 12
ROWS_PER_COMMIT = 50


def create_batch(batch_index: int) -> pa.Table:
    return pa.table({"id": range(batch_index * ROWS_PER_COMMIT, (batch_index + 1) * ROWS_PER_COMMIT)})


def append_batches(endpoint: Endpoint, uri: str, writer_index: int) -> None:
    # Each lost race uses up one retry. With this many, a writer cannot lose more races than it has retries.
    properties = CommitProperties(max_commit_retries=WRITER_COUNT * COMMITS_PER_WRITER)
    for commit_index in range(COMMITS_PER_WRITER):
        batch = create_batch(1 + writer_index * COMMITS_PER_WRITER + commit_index)
        write_deltalake(
            uri,
            batch,
            mode="append",
            storage_options=endpoint.get_storage_options(),
            commit_properties=properties,
        )


def open_table(endpoint: Endpoint, uri: str) -> DeltaTable:
    return DeltaTable(uri, storage_options=endpoint.get_storage_options())


def read_ids(table: DeltaTable) -> list[int]:
    return sorted(table.to_pyarrow_table()["id"].to_pylist())


def test_optimize_and_vacuum(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    uri = f"s3://{bucket}/table"
    for batch_index in range(6):
        write_deltalake(
            uri, create_batch(batch_index), mode="append", storage_options=writer.get_storage_options()
        )
    table = open_table(writer, uri)
    table.delete("id < 10")
    assert table.optimize.compact()["numFilesRemoved"] == 6
    table.create_checkpoint()
    assert len(table.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)) == 7

    assert read_ids(open_table(reader, uri)) == list(range(10, 6 * ROWS_PER_COMMIT))
    assert len(reader.list_keys(bucket, "table/part-")) == 1


def test_concurrent_writers_with_zone_killed(
    cluster: Cluster, writer: Endpoint, reader: Endpoint, bucket: str
) -> None:
    uri = f"s3://{bucket}/table"
    write_deltalake(uri, create_batch(0), storage_options=writer.get_storage_options())
    endpoints = cluster.get_endpoints("a") + cluster.get_endpoints("b")
    commit_count = WRITER_COUNT * COMMITS_PER_WRITER

    def count_commits() -> int:
        return sum(key.endswith(".json") for key in reader.list_keys(bucket, "table/_delta_log/")) - 1

    with ProcessPoolExecutor(WRITER_COUNT, multiprocessing.get_context("spawn")) as pool:
        writers = [
            pool.submit(append_batches, endpoints[index % len(endpoints)], uri, index)
            for index in range(WRITER_COUNT)
        ]
        wait_until(lambda: count_commits() >= WRITER_COUNT, "the writers are committing")
        cluster.inject_fault("kill", "c")
        try:
            assert not all(future.done() for future in writers), "the zone is killed in mid-run"
            for future in writers:
                future.result()
            expected = list(range((1 + commit_count) * ROWS_PER_COMMIT))
            table = open_table(reader, uri)
            assert table.version() == commit_count
            assert read_ids(table) == expected
        finally:
            cluster.inject_fault("restart", "c")

    wait_until(lambda: bool(cluster.get_status()["healthy"]), "the cluster is healthy", 120)
    assert read_ids(open_table(cluster.get_endpoints("c")[0], uri)) == expected
