"""Encryption at rest with the AWS CLI and boto3."""

import random
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from cluster import MIB, Endpoint
from test_command_line import hash_tree, run_aws


def test_default_encrypts_a_synchronized_tree(
    writer: Endpoint, reader: Endpoint, bucket: str, source_directory: Path, tmp_path: Path
) -> None:
    client = reader.create_client()
    client.put_bucket_encryption(
        Bucket=bucket,
        ServerSideEncryptionConfiguration={
            "Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}]
        },
    )
    (rule,) = client.get_bucket_encryption(Bucket=bucket)["ServerSideEncryptionConfiguration"]["Rules"]
    assert rule["ApplyServerSideEncryptionByDefault"] == {"SSEAlgorithm": "AES256"}

    run_aws(writer, "s3", "sync", source_directory, f"s3://{bucket}/")
    run_aws(reader, "s3", "sync", f"s3://{bucket}/", tmp_path / "download")
    assert hash_tree(tmp_path / "download") == hash_tree(source_directory)
    for key in reader.list_keys(bucket):
        assert client.head_object(Bucket=bucket, Key=key)["ServerSideEncryption"] == "AES256"

    client.delete_bucket_encryption(Bucket=bucket)
    assert "ServerSideEncryption" not in writer.create_client().put_object(Bucket=bucket, Key="plain")
    with pytest.raises(ClientError, match="NotImplemented"):
        client.put_object(Bucket=bucket, Key="kms", ServerSideEncryption="aws:kms")


def test_customer_key_needs_tls_and_the_same_key(
    writer: Endpoint, reader: Endpoint, bucket: str, tmp_path: Path
) -> None:
    client, key = reader.create_client(), "k" * 32
    if writer.scheme == "http":
        with pytest.raises(ClientError, match="needs TLS"):
            client.put_object(Bucket=bucket, Key="file", SSECustomerAlgorithm="AES256", SSECustomerKey=key)
        return
    content, path = random.Random(3).randbytes(9 * MIB), tmp_path / "file"
    path.write_bytes(content)
    run_aws(writer, "s3", "cp", path, f"s3://{bucket}/file", "--sse-c", "AES256", "--sse-c-key", key)
    response = client.get_object(
        Bucket=bucket, Key="file", Range="bytes=5000-", SSECustomerAlgorithm="AES256", SSECustomerKey=key
    )
    assert (response["SSECustomerAlgorithm"], response["Body"].read()) == ("AES256", content[5000:])
    with pytest.raises(ClientError, match="InvalidRequest"):
        client.get_object(Bucket=bucket, Key="file")
    with pytest.raises(ClientError, match="AccessDenied"):
        client.get_object(Bucket=bucket, Key="file", SSECustomerAlgorithm="AES256", SSECustomerKey="x" * 32)
    assert client.get_object_tagging(Bucket=bucket, Key="file")["TagSet"] == []

    response_of_copy = client.copy_object(
        Bucket=bucket,
        Key="copy",
        CopySource=f"{bucket}/file",
        CopySourceSSECustomerAlgorithm="AES256",
        CopySourceSSECustomerKey=key,
        ServerSideEncryption="AES256",
    )
    response = client.get_object(Bucket=bucket, Key="copy")
    assert response["ETag"] == response_of_copy["CopyObjectResult"]["ETag"]
    assert (response["ServerSideEncryption"], response["Body"].read()) == ("AES256", content)
