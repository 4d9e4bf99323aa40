"""Versioning with the AWS CLI and boto3, and `tyto restore`."""

import time
from datetime import UTC, datetime
from pathlib import Path

from cluster import TYTO_BINARY, Endpoint, run_program
from test_command_line import hash_tree, run_aws


def test_restore_undoes_a_recursive_removal(
    writer: Endpoint, reader: Endpoint, bucket: str, source_directory: Path, tmp_path: Path
) -> None:
    client, table = reader.create_client(), f"s3://{bucket}/table/"
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    run_aws(writer, "s3", "sync", source_directory, table)
    restore_time = datetime.now(UTC).isoformat(timespec="seconds")
    time.sleep(1)  # A restore includes the whole second.
    run_aws(writer, "s3", "rm", "--recursive", table)
    assert reader.list_keys(bucket) == []

    run_program(str(TYTO_BINARY), "restore", table, "--to", restore_time, "--endpoints", writer.url)

    # The restored versions keep their bytes when the versions that they were copied from are removed.
    expected, removed_count = hash_tree(source_directory), 0
    paginator = client.get_paginator("list_object_versions")
    for page in paginator.paginate(Bucket=bucket, PaginationConfig={"PageSize": 2}):
        for entry in page.get("Versions", []) + page.get("DeleteMarkers", []):
            if not entry["IsLatest"]:
                client.delete_object(Bucket=bucket, Key=entry["Key"], VersionId=entry["VersionId"])
                removed_count += 1
    assert removed_count == 2 * len(expected)
    run_aws(reader, "s3", "sync", table, tmp_path / "downloaded")
    assert hash_tree(tmp_path / "downloaded") == expected
