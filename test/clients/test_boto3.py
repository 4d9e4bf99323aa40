"""boto3 and s3fs, which both use botocore."""

import io
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import s3fs
from botocore.config import Config
from botocore.exceptions import ClientError

from cluster import MIB, SPECIAL_NAMES, Cluster, Endpoint


@pytest.mark.parametrize("algorithm", ["CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"])
def test_managed_transfers(
    writer: Endpoint, reader: Endpoint, bucket: str, large_payload: bytes, algorithm: str
) -> None:
    source, destination = writer.create_client(), reader.create_client()
    source.upload_fileobj(io.BytesIO(large_payload), bucket, "large", {"ChecksumAlgorithm": algorithm})
    source.copy({"Bucket": bucket, "Key": "large"}, bucket, "copy")
    for key in ["large", "copy"]:
        downloaded = io.BytesIO()
        destination.download_fileobj(bucket, key, downloaded)
        assert downloaded.getvalue() == large_payload
    response = destination.get_object(Bucket=bucket, Key="large")
    assert f"Checksum{algorithm}" in response
    assert response["Body"].read() == large_payload


def test_headers_tags_and_ranges(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    source, destination = writer.create_client(), reader.create_client()
    name = {"Bucket": bucket, "Key": "report.csv"}
    written = source.put_object(
        **name, Body=b"0123456789", ContentType="text/csv", Metadata={"owner": "ingest"}, Tagging="tier=hot"
    )
    head = destination.head_object(**name)
    assert (head["ETag"], head["ContentType"], head["Metadata"]) == (
        written["ETag"],
        "text/csv",
        {"owner": "ingest"},
    )
    assert "ContentEncoding" not in head
    assert destination.get_object(**name, Range="bytes=-3")["Body"].read() == b"789"
    assert destination.get_object_tagging(**name)["TagSet"] == [{"Key": "tier", "Value": "hot"}]

    expected_tags = [{"Key": "tier", "Value": "cold"}]
    source.put_object_tagging(**name, Tagging={"TagSet": expected_tags})
    assert destination.get_object_tagging(**name)["TagSet"] == expected_tags

    source.put_object(**name, Body=b"newer")
    with pytest.raises(ClientError, match="PreconditionFailed"):
        destination.get_object(**name, Range="bytes=0-1", IfMatch=written["ETag"])
    source.delete_object(**name)
    with pytest.raises(ClientError, match="NoSuchKey"):
        destination.get_object(**name)


def test_special_keys_are_listed_and_deleted(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    client = writer.create_client()
    keys = [*SPECIAL_NAMES, "t", "t/", "t/part", "t//part", "t/../u", "a?b#c"]
    for key in keys:
        client.put_object(Bucket=bucket, Key=key, Body=key.encode())
    assert reader.list_keys(bucket) == sorted(keys, key=str.encode)

    deleted = client.delete_objects(
        Bucket=bucket, Delete={"Objects": [{"Key": key} for key in [*keys, "absent"]]}
    )
    assert len(deleted["Deleted"]) == len(keys) + 1
    assert reader.list_keys(bucket) == []


def test_presigned_urls(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    # Unless told otherwise, boto3 presigns with the obsolete Signature Version 2.
    config = Config(signature_version="s3v4")
    name = {"Bucket": bucket, "Key": "a b+c"}
    put_url = writer.create_client(config=config).generate_presigned_url("put_object", name)
    requests.put(put_url, data=b"presigned", timeout=30).raise_for_status()
    get_url = reader.create_client(config=config).generate_presigned_url("get_object", name)
    assert requests.get(get_url, timeout=30).content == b"presigned"


def test_probes_report_no_configuration_and_one_owner(reader: Endpoint, bucket: str) -> None:
    client = reader.create_client()
    for operation, expected_code in {
        "get_bucket_cors": "NoSuchCORSConfiguration",
        "get_bucket_encryption": "ServerSideEncryptionConfigurationNotFoundError",
        "get_bucket_lifecycle_configuration": "NoSuchLifecycleConfiguration",
        "get_bucket_policy": "NoSuchBucketPolicy",
        "get_bucket_tagging": "NoSuchTagSet",
        "get_object_lock_configuration": "ObjectLockConfigurationNotFoundError",
    }.items():
        with pytest.raises(ClientError, match=expected_code):
            getattr(client, operation)(Bucket=bucket)

    owner = client.list_buckets()["Owner"]
    grants = [{"Grantee": owner | {"Type": "CanonicalUser"}, "Permission": "FULL_CONTROL"}]
    for operation, expected in {
        "get_bucket_abac": {"AbacStatus": {"Status": "Disabled"}},
        "get_bucket_accelerate_configuration": {},
        "get_bucket_acl": {"Owner": owner, "Grants": grants},
        "get_bucket_logging": {},
        "get_bucket_notification_configuration": {},
        "get_bucket_ownership_controls": {
            "OwnershipControls": {"Rules": [{"ObjectOwnership": "BucketOwnerEnforced"}]}
        },
        "get_bucket_request_payment": {"Payer": "BucketOwner"},
        "list_bucket_inventory_configurations": {"IsTruncated": False},
    }.items():
        actual = getattr(client, operation)(Bucket=bucket)
        del actual["ResponseMetadata"]
        assert actual == expected, operation

    name = {"Bucket": bucket, "Key": "key"}
    client.put_object(**name, ExpectedBucketOwner=owner["ID"])
    with pytest.raises(ClientError, match="AccessDenied"):
        client.delete_object(**name, ExpectedBucketOwner="111122223333")
    assert client.get_object_acl(**name)["Grants"] == grants


def test_one_conditional_put_wins(cluster: Cluster, reader: Endpoint, bucket: str) -> None:
    clients = [endpoint.create_client() for zone in "abc" for endpoint in cluster.get_endpoints(zone)]

    def put_if_absent(index: int) -> str:
        try:
            clients[index].put_object(Bucket=bucket, Key="commit", Body=bytes([index]), IfNoneMatch="*")
        except ClientError as error:
            return str(error.response["Error"]["Code"])
        return "OK"

    with ThreadPoolExecutor(len(clients)) as pool:
        results = list(pool.map(put_if_absent, range(len(clients))))
    assert sorted(results) == ["OK"] + ["PreconditionFailed"] * (len(clients) - 1)
    actual = reader.create_client().get_object(Bucket=bucket, Key="commit")["Body"].read()
    assert actual == bytes([results.index("OK")])


def test_s3fs_writes_appends_and_moves(
    writer: Endpoint, reader: Endpoint, bucket: str, large_payload: bytes
) -> None:
    source, destination = (
        s3fs.S3FileSystem(endpoint_url=writer.url),
        s3fs.S3FileSystem(endpoint_url=reader.url),
    )
    # s3fs switches to multipart at its block size of 50 MiB.
    content = large_payload * 3
    with source.open(f"{bucket}/data/large", "wb") as file:
        file.write(content)
    with source.open(f"{bucket}/data/large", "ab") as file:
        file.write(b"appended")
    source.pipe({f"{bucket}/data/{name}": name.encode() for name in SPECIAL_NAMES})
    source.mv(f"{bucket}/data/a1", f"{bucket}/data/moved")

    expected_names = {*SPECIAL_NAMES, "large", "moved"} - {"a1"}
    assert set(destination.find(f"{bucket}/data")) == {f"{bucket}/data/{name}" for name in expected_names}
    assert destination.cat(f"{bucket}/data/large") == content + b"appended"
    with destination.open(f"{bucket}/data/large") as file:
        file.seek(50 * MIB - 5)
        assert file.read(10) == content[50 * MIB - 5 : 50 * MIB + 5]

    source.rm(f"{bucket}/data", recursive=True)
    assert reader.list_keys(bucket) == []
