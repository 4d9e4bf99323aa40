"""Lifecycle rules, usage and quotas, through boto3 and `tyto bucket`."""

import json
from datetime import UTC, datetime
from typing import Any

import pytest
from botocore.exceptions import ClientError

from cluster import TYTO_BINARY, Cluster, Endpoint, run_program, wait_until

DELETED_TAG = {"Key": "state", "Value": "deleted"}


def test_rules_return_unchanged_and_expire_tagged_objects(
    writer: Endpoint, reader: Endpoint, bucket: str
) -> None:
    source, destination = writer.create_client(), reader.create_client()
    for key in ["table/dropped", "table/live", "tmp/file"]:
        source.put_object(Bucket=bucket, Key=key, Body=b"content")
    source.put_object_tagging(Bucket=bucket, Key="table/dropped", Tagging={"TagSet": [DELETED_TAG]})
    expected = [
        {
            "ID": "dropped",
            "Status": "Enabled",
            "Filter": {"And": {"Prefix": "table/", "Tags": [DELETED_TAG], "ObjectSizeGreaterThan": 0}},
            "Expiration": {"Date": datetime(2020, 1, 1, tzinfo=UTC)},
        },
        {"ID": "tmp", "Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Days": 3650}},
        {
            "ID": "cleanup",
            "Status": "Disabled",
            "Filter": {},
            "Expiration": {"ExpiredObjectDeleteMarker": True},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 7, "NewerNoncurrentVersions": 3},
            "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2},
        },
    ]
    source.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": expected})
    transition = expected[1] | {"Transitions": [{"Days": 30, "StorageClass": "GLACIER"}]}
    with pytest.raises(ClientError, match="InvalidStorageClass"):
        source.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": [transition]}
        )
    actual = destination.get_bucket_lifecycle_configuration(Bucket=bucket)
    assert actual["Rules"] == expected
    assert actual["TransitionDefaultMinimumObjectSize"] == "all_storage_classes_128K"

    upload = {"Bucket": bucket, "Key": "tmp/upload"}
    upload["UploadId"] = source.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": source.upload_part(**upload, PartNumber=1, Body=b"content")["ETag"]}
    for response in [
        destination.head_object(Bucket=bucket, Key="tmp/file"),
        source.put_object(Bucket=bucket, Key="tmp/file"),
        source.copy_object(Bucket=bucket, Key="tmp/file", CopySource=f"{bucket}/table/live"),
        source.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]}),
    ]:
        assert response["Expiration"].endswith('00:00:00 GMT", rule-id="tmp"')
    assert "Expiration" not in destination.head_object(Bucket=bucket, Key="table/live")

    wait_until(lambda: "table/dropped" not in reader.list_keys(bucket), "the tagged object expires")
    assert reader.list_keys(bucket) == ["table/live", "tmp/file", "tmp/upload"]


def test_quota_refuses_uploads_but_not_deletes(cluster: Cluster, writer: Endpoint, bucket: str) -> None:
    client = writer.create_client()

    def run_bucket_command(*arguments: str) -> str:
        return run_program(str(TYTO_BINARY), "bucket", "--dir", cluster.directory, *arguments)

    def get_usage() -> Any:
        return next(row for row in json.loads(run_bucket_command("list", "--json")) if row["name"] == bucket)

    def is_upload_refused() -> bool:
        try:
            client.put_object(Bucket=bucket, Key="full", Body=bytes(1024))
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if (status, error.response["Error"]["Code"]) != (403, "QuotaExceeded"):
                raise
            return True
        return False

    run_bucket_command("quota", bucket, "--size", "1KiB")
    wait_until(is_upload_refused, "the bucket refuses uploads")
    wait_until(lambda: get_usage()["bytes"] == 1024, "the usage has the object")
    assert "1.0 KiB (reached)" in run_bucket_command("list")
    assert client.get_object(Bucket=bucket, Key="full")["Body"].read() == bytes(1024)
    client.delete_object(Bucket=bucket, Key="full")
    run_bucket_command("quota", bucket, "--size", "none")
    assert not is_upload_refused()
