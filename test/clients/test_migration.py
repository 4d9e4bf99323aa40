"""Copies between MinIO and Tyto with mc and rclone, as in docs/migration.md."""

import gzip
import hashlib
import io
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import SPECIAL_NAMES, Endpoint, run_program, wait_until

ENVIRONMENTS_DIRECTORY = Path(sys.prefix).parent
ODD_KEYS = [*SPECIAL_NAMES, "q?x#y", '<x>"', "trailing ", "tab\tkey", "line\nbreak", "back\\slash", "*:|"]
HEADERS = {
    "ContentType": "text/csv",
    "CacheControl": "no-cache",
    "ContentDisposition": "attachment",
    "ContentLanguage": "de",
}
STORAGE_CLASS = "REDUCED_REDUNDANCY"  # MinIO has no other class besides STANDARD.


@pytest.fixture(scope="module")
def minio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Endpoint]:
    directory = tmp_path_factory.mktemp("minio")
    access_key, secret_key = "minio-user", "minio-password"
    environment = os.environ | {"MINIO_ROOT_USER": access_key, "MINIO_ROOT_PASSWORD": secret_key}
    environment |= {f"MINIO_{name}": "off" for name in ["UPDATE", "BROWSER", "CALLHOME_ENABLE"]}
    command: list[str | Path] = [
        ENVIRONMENTS_DIRECTORY / "minio" / "bin" / "minio",
        "server",
        "--address",
        "127.0.0.1:0",
    ]
    command += ["--certs-dir", directory / "certificates", directory / "data"]
    log_path = directory / "log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(lambda: "Docs:" in log_path.read_text() or process.poll() is not None, "MinIO starts")
            match = re.search(r"API: (\S+)", log_path.read_text())
            assert match, log_path.read_text()
            yield Endpoint(match[1], "us-east-1", access_key, secret_key)
        finally:
            process.kill()


class Store:
    """One bucket of an endpoint."""

    def __init__(self, endpoint: Endpoint, bucket: str) -> None:
        self.endpoint, self.bucket = endpoint, bucket
        self.client = endpoint.create_client(
            aws_access_key_id=endpoint.access_key, aws_secret_access_key=endpoint.secret_key
        )

    def put_objects(self, large_payload: bytes) -> None:
        for key in ODD_KEYS:
            self.client.put_object(Bucket=self.bucket, Key=key, Body=key.encode())
        self.client.put_object(Bucket=self.bucket, Key="empty")
        self.client.put_object(
            Bucket=self.bucket, Key="gzip", Body=gzip.compress(b"text"), ContentEncoding="gzip"
        )
        attributes = HEADERS | {
            "Metadata": {"owner": "ingest"},
            "Tagging": "tier=hot&team=a%20b%2Bc",
            "StorageClass": STORAGE_CLASS,
        }
        for key, content in {"small": b"a,b", "multipart": large_payload}.items():
            self.client.upload_fileobj(io.BytesIO(content), self.bucket, key, ExtraArgs=attributes)

    def describe_objects(self, extra_field: str) -> dict[str, dict[str, Any]]:
        """Return what both tools keep of each object, and its extra_field: "TagSet" or "StorageClass"."""
        descriptions = {}
        for entry in self.client.list_objects_v2(Bucket=self.bucket)["Contents"]:
            name = {"Bucket": self.bucket, "Key": entry["Key"]}
            response = self.client.get_object(**name)
            response["TagSet"] = {
                tag["Key"]: tag["Value"] for tag in self.client.get_object_tagging(**name)["TagSet"]
            }
            descriptions[entry["Key"]] = {
                "digest": hashlib.sha256(response["Body"].read()).hexdigest(),
                "owner": {key.lower(): value for key, value in response["Metadata"].items()}.get("owner"),
            } | {field: response.get(field) for field in [*HEADERS, "ContentEncoding", extra_field]}
        return descriptions

    def format_mc_host(self) -> str:
        endpoint = self.endpoint
        return f"{endpoint.scheme}://{endpoint.access_key}:{endpoint.secret_key}@{endpoint.address}"

    def format_rclone_path(self) -> str:
        credentials = f"access_key_id={self.endpoint.access_key},secret_access_key={self.endpoint.secret_key}"
        return f":s3,provider=Other,endpoint='{self.endpoint.url}',{credentials}:{self.bucket}"


@pytest.fixture(params=["into-tyto", "out-of-tyto"])
def stores(
    request: pytest.FixtureRequest, minio: Endpoint, writer: Endpoint, bucket: str, large_payload: bytes
) -> tuple[Store, Store]:
    """A source with objects, and an empty destination."""
    source, destination = Store(minio, bucket), Store(writer, bucket)
    source.client.create_bucket(Bucket=bucket)
    if request.param == "out-of-tyto":
        source, destination = destination, source
    source.put_objects(large_payload)
    return source, destination


def test_mc_mirror_keeps_metadata_and_tags(
    stores: tuple[Store, Store], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source, destination = stores
    monkeypatch.setenv("MC_HOST_source", source.format_mc_host())
    monkeypatch.setenv("MC_HOST_destination", destination.format_mc_host())
    monkeypatch.setenv("MC_UPDATE", "off")

    def mirror_and_compare() -> None:
        arguments = [
            "mirror",
            "-a",
            "--overwrite",
            "--remove",
            f"source/{source.bucket}",
            f"destination/{source.bucket}",
        ]
        run_program(
            str(ENVIRONMENTS_DIRECTORY / "tools" / "bin" / "mc"),
            "--config-dir",
            tmp_path,
            "--quiet",
            *arguments,
        )
        expected = source.describe_objects("TagSet")
        assert expected["multipart"]["TagSet"] == {"tier": "hot", "team": "a b+c"}
        assert destination.describe_objects("TagSet") == expected

    source.client.put_object(Bucket=source.bucket, Key="directory/")
    mirror_and_compare()
    source.client.delete_object(Bucket=source.bucket, Key="a+b")
    source.client.put_object(Bucket=source.bucket, Key="small", Body=b"changed")
    mirror_and_compare()


def test_rclone_copy_keeps_metadata_and_storage_classes(stores: tuple[Store, Store]) -> None:
    source, destination = stores

    def run_rclone(*arguments: str) -> None:
        paths = source.format_rclone_path(), destination.format_rclone_path()
        run_program("rclone", "--config", os.devnull, "--s3-upload-cutoff", "8M", *arguments, *paths)

    run_rclone("copy", "-M")
    run_rclone("check", "--download")
    expected = source.describe_objects("StorageClass")
    assert expected["multipart"]["StorageClass"] == STORAGE_CLASS
    assert destination.describe_objects("StorageClass") == expected
    assert "-" in destination.client.head_object(Bucket=destination.bucket, Key="multipart")["ETag"]

    source.client.delete_object(Bucket=source.bucket, Key="a+b")
    source.client.put_object(Bucket=source.bucket, Key="small", Body=b"changed")
    run_rclone("sync", "-M", "--no-update-modtime")
    assert destination.describe_objects("StorageClass") == source.describe_objects("StorageClass")
