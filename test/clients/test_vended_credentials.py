"""boto3 with credentials from AssumeRole, under policies of the shapes that five catalogs send."""

import io
import json
from collections.abc import Callable
from typing import Any

import boto3
import pytest
import requests
from botocore.config import Config
from botocore.exceptions import ClientError

from cluster import Endpoint

Statement = dict[str, Any]
WRITE_ACTIONS = ["s3:PutObject", "s3:DeleteObject"]
ABORT_ACTIONS = ["s3:AbortMultipartUpload", "s3:ListMultipartUploadParts"]


def escape_wildcards(path: str) -> str:
    return "".join(f"${{{character}}}" if character in "*?$" else character for character in path)


def allow_objects(bucket: str, actions: list[str], paths: list[str]) -> Statement:
    resources = [f"arn:aws:s3:::{bucket}/{path}" for path in paths]
    return {"Effect": "Allow", "Action": actions, "Resource": resources if len(paths) > 1 else resources[0]}


def allow_bucket(bucket: str, action: str, prefixes: list[str] | str | None = None) -> Statement:
    condition = {"Condition": {"StringLike": {"s3:prefix": prefixes}}} if prefixes else {}
    return {"Effect": "Allow", "Action": action, "Resource": f"arn:aws:s3:::{bucket}"} | condition


def build_polaris_policy(bucket: str, table: str) -> list[Statement]:
    files = [f"{escape_wildcards(table)}/*"]
    return [
        allow_objects(bucket, [*WRITE_ACTIONS, "s3:AbortMultipartUpload"], files),
        {"Effect": "Allow", "Action": ["kms:Decrypt"], "Resource": "arn:aws:kms:us-east-1:1:key/*"},
        allow_bucket(bucket, "s3:ListBucket", files),
        allow_bucket(bucket, "s3:GetBucketLocation"),
        allow_objects(bucket, ["s3:GetObject", "s3:GetObjectVersion"], files),
    ]


def build_lakekeeper_policy(bucket: str, table: str) -> list[Statement]:
    files = f"{escape_wildcards(table)}/*"
    actions = ["s3:GetObject", "s3:GetObjectVersion", *WRITE_ACTIONS, *ABORT_ACTIONS]
    return [
        {"Sid": "Table", "Principal": "*"} | allow_objects(bucket, actions, [files]),
        {"Sid": "Listing", "Principal": "*"} | allow_bucket(bucket, "s3:ListBucket", files),
        {"Sid": "Location"} | allow_bucket(bucket, "s3:GetBucketLocation"),
    ]


def build_unity_policy(bucket: str, table: str) -> list[Statement]:
    path = escape_wildcards(table)
    via_s3 = {"StringLike": {"kms:ViaService": "s3.*.amazonaws.com"}}
    return [
        allow_objects(bucket, ["s3:GetObject", *WRITE_ACTIONS, *ABORT_ACTIONS], [f"{path}/*", path]),
        allow_bucket(bucket, "s3:ListBucket", [path, f"{path}/", f"{path}/*"]),
        {"Effect": "Allow", "Action": ["kms:GenerateDataKey*"], "Resource": ["*"], "Condition": via_s3},
    ]


def build_gravitino_policy(bucket: str, table: str) -> list[Statement]:
    return [
        allow_objects(bucket, ["s3:GetObject", "s3:GetObjectVersion"], [f"{table}/*"]),
        allow_objects(bucket, WRITE_ACTIONS, [f"{table}/*"]),
        allow_bucket(bucket, "s3:ListBucket", [f"{table}/", f"{table}/*"]),
        allow_bucket(bucket, "s3:GetBucketLocation"),
    ]


def build_nessie_policy(bucket: str, table: str) -> list[Statement]:
    paths = [f"{start}{table}{end}" for start in ["", "*/", "*/*/*/*/"] for end in ["", "/*"]]
    return [
        allow_bucket(bucket, "s3:ListBucket", paths),
        allow_objects(bucket, ["s3:GetObject", "s3:GetObjectVersion", *WRITE_ACTIONS], paths[1::2]),
    ]


def assume_role(issuer: Endpoint, user: Endpoint, statements: list[Statement] | Statement) -> Any:
    credentials = boto3.client("sts", endpoint_url=issuer.url).assume_role(
        RoleArn="arn:aws:iam::123456789012:role/lake",
        RoleSessionName="catalog",
        Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}),
        ExternalId="external",
        Tags=[{"Key": "table", "Value": "events"}],
        TransitiveTagKeys=["table"],
    )["Credentials"]
    return user.create_client(
        aws_access_key_id=credentials["AccessKeyId"],
        aws_secret_access_key=credentials["SecretAccessKey"],
        aws_session_token=credentials["SessionToken"],
        config=Config(signature_version="s3v4"),
    )


def expect_status(expected: int, operation: Callable[..., Any], **arguments: Any) -> None:
    with pytest.raises(ClientError) as failure:
        operation(**arguments)
    assert failure.value.response["ResponseMetadata"]["HTTPStatusCode"] == expected, arguments


@pytest.mark.parametrize(
    ("build_policy", "table"),
    [
        (build_polaris_policy, "db/ev*t?$"),
        (build_lakekeeper_policy, "db/ev*t?$"),
        (build_unity_policy, "db/ev*t?$"),
        (build_gravitino_policy, "db/events$"),
        (build_nessie_policy, "db/events$"),
    ],
)
def test_catalog_policy_allows_only_its_table(
    writer: Endpoint,
    reader: Endpoint,
    bucket: str,
    build_policy: Callable[[str, str], list[Statement]],
    table: str,
) -> None:
    owner, client = writer.create_client(), assume_role(writer, reader, build_policy(bucket, table))
    inside = {"Bucket": bucket, "Key": f"{table}/data/file"}
    upload = inside | {"UploadId": client.create_multipart_upload(**inside)["UploadId"]}
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"rows")["ETag"]}
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    client.copy_object(Bucket=bucket, Key=f"{table}/copy", CopySource=inside)
    client.upload_fileobj(io.BytesIO(b"manifest"), bucket, f"{table}/manifest")
    assert requests.get(client.generate_presigned_url("get_object", inside), timeout=60).content == b"rows"
    assert client.list_objects_v2(Bucket=bucket, Prefix=f"{table}/")["KeyCount"] == 3
    expect_status(404, client.head_object, Bucket=bucket, Key=f"{table}/absent")

    owner.create_bucket(Bucket=f"{bucket}-2")
    keys = [f"{table}2/file", "db/other/file", "db/events/file", "db/evident1$/file", f"x{table}/file"]
    for name in [{"Bucket": bucket, "Key": key} for key in keys] + [inside | {"Bucket": f"{bucket}-2"}]:
        owner.put_object(**name, Body=b"secret")
        for operation in ["get_object", "put_object", "delete_object", "create_multipart_upload"]:
            expect_status(403, getattr(client, operation), **name)
        expect_status(403, client.copy_object, **inside, CopySource=name)
        expect_status(403, client.copy_object, **name, CopySource=inside)
        expect_status(403, client.list_objects_v2, Bucket=name["Bucket"], Prefix=name["Key"])
        assert requests.get(client.generate_presigned_url("get_object", name), timeout=60).status_code == 403
    for operation in ["list_objects_v2", "list_multipart_uploads", "delete_bucket", "delete_bucket_policy"]:
        expect_status(403, getattr(client, operation), Bucket=bucket)
    expect_status(403, client.list_objects_v2, Bucket=bucket, Prefix="db/")
    expect_status(403, client.list_buckets)

    entries = [{"Key": key} for key in [inside["Key"], *keys]]
    result = client.delete_objects(Bucket=bucket, Delete={"Objects": entries})
    assert [entry["Key"] for entry in result["Deleted"]] == [inside["Key"]]
    assert sorted(writer.list_keys(bucket)) == sorted([*keys, f"{table}/copy", f"{table}/manifest"])


def test_policy_that_denies_everything(writer: Endpoint, reader: Endpoint, bucket: str) -> None:
    client = assume_role(writer, reader, {"Effect": "Deny", "Action": "*", "Resource": "*"})
    expect_status(403, client.head_bucket, Bucket=bucket)
    assert boto3.client("sts", endpoint_url=reader.url).get_caller_identity()["UserId"] == reader.access_key


def test_bucket_policy_requires_tls_and_forbids_deletes(
    writer: Endpoint, reader: Endpoint, bucket: str
) -> None:
    deny = {"Effect": "Deny", "Principal": "*", "Resource": f"arn:aws:s3:::{bucket}/*"}
    statements = [
        deny | {"Action": "s3:DeleteObject"},
        deny | {"Action": "s3:GetObject", "Condition": {"Bool": {"aws:SecureTransport": "false"}}},
    ]
    owner, client, name = writer.create_client(), reader.create_client(), {"Bucket": bucket, "Key": "file"}
    client.put_object(**name, Body=b"rows")
    owner.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": statements}))
    expect_status(403, client.delete_object, **name)
    if reader.scheme == "https":
        assert client.get_object(**name)["Body"].read() == b"rows"
    else:
        expect_status(403, client.get_object, **name)
    assert json.loads(client.get_bucket_policy(Bucket=bucket)["Policy"])["Statement"] == statements
    owner.delete_bucket_policy(Bucket=bucket)
    client.delete_object(**name)
