"""Copies between MinIO and Tyto with mc and rclone, and the commands of docs/migration.md as printed."""

import fcntl
import gzip
import hashlib
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from email.header import decode_header, make_header
from pathlib import Path
from typing import Any

import pytest
from boto3.s3.transfer import TransferConfig

from cluster import MIB, SPECIAL_NAMES, TYTO_BINARY, Cluster, Endpoint, run_cluster, run_program, wait_until

ENVIRONMENTS_DIRECTORY = Path(sys.prefix).parent
REPOSITORY = Path(__file__).resolve().parents[2]
ODD_KEYS = [*SPECIAL_NAMES, "q?x#y", '<x>"', "trailing ", "tab\tkey", "line\nbreak", "back\\slash", "*:|"]
NORMALIZED_KEYS = ["caf\u00e9/part", "cafe\u0301/part", "directory/", "q\u201bx"]
# MinIO refuses or renames these.
PATH_KEYS = ["orders//part", "//two", "/leading", ".", "..", "x/./y", "x/../y", "control\x01"]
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

    def describe_exactly(self) -> dict[str, dict[str, Any]]:
        descriptions = self.describe_objects("TagSet")
        for key, description in descriptions.items():
            head = self.client.head_object(Bucket=self.bucket, Key=key)
            description |= {field: head.get(field) for field in ["StorageClass", "ExpiresString"]}
            description["Metadata"] = {name.lower(): value for name, value in head["Metadata"].items()}
        return descriptions

    def put_keys(self, keys: list[str]) -> None:
        for key in keys:
            self.client.put_object(
                Bucket=self.bucket, Key=key, Body=b"" if key.endswith("/") else key.encode()
            )

    def change_objects(self, large_payload: bytes) -> None:
        """Make changes that keep an object's size, and its time or MD5. It follows put_objects."""
        self.client.delete_object(Bucket=self.bucket, Key="a+b")
        self.client.put_object(Bucket=self.bucket, Key="a1", Body=b"b2")
        self.client.delete_object_tagging(Bucket=self.bucket, Key="small")
        tagging = {"TagSet": [{"Key": "state", "Value": "temporary"}]}
        self.client.put_object_tagging(Bucket=self.bucket, Key="empty", Tagging=tagging)
        self.client.copy_object(
            Bucket=self.bucket,
            Key="a b",
            CopySource={"Bucket": self.bucket, "Key": "a b"},
            MetadataDirective="REPLACE",
            ContentType="text/csv",
            Expires="2031-01-01T00:00:00Z",
            Metadata={"schema": "2"},
        )
        self.put_multipart(large_payload[::-1])

    def put_multipart(self, content: bytes) -> None:
        """Use parts of another size than any tool's, so that a copy by mc or rclone has another ETag."""
        configuration = TransferConfig(multipart_threshold=MIB, multipart_chunksize=7 * MIB)
        self.client.upload_fileobj(io.BytesIO(content), self.bucket, "parts", Config=configuration)

    def delete_bucket(self) -> None:
        if self.bucket not in [bucket["Name"] for bucket in self.client.list_buckets()["Buckets"]]:
            return
        listing = self.client.list_object_versions(Bucket=self.bucket)
        for entry in listing.get("Versions", []) + listing.get("DeleteMarkers", []):
            self.client.delete_object(Bucket=self.bucket, Key=entry["Key"], VersionId=entry["VersionId"])
        self.client.delete_bucket(Bucket=self.bucket)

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


def read_command_blocks() -> dict[str, list[str]]:
    """Return the code blocks of the manual by the heading of their section."""
    sections = re.split(r"^#+ (.*)\n", (REPOSITORY / "docs" / "migration.md").read_text(), flags=re.MULTILINE)
    pattern = re.compile(r"^```\w*\n(.*?)^```", re.MULTILINE | re.DOTALL)
    blocks = {
        heading: pattern.findall(text) for heading, text in zip(sections[1::2], sections[2::2], strict=True)
    }
    return {heading: found for heading, found in blocks.items() if found}


BLOCKS = read_command_blocks()


def test_every_command_block_of_the_manual_has_a_test() -> None:
    assert {heading: len(blocks) for heading, blocks in BLOCKS.items()} == {
        "1. Connect": 1,
        "2. Create the bucket": 1,
        "3. Copy": 2,
        "4. Complete and verify": 1,
        "5. Switch the applications": 1,
        "Undoing a mistake": 1,
        "A copy in another store": 3,
        "Snapshots of all disks": 1,
    }


def create_environment(home_directory: Path) -> dict[str, str]:
    """Return an environment with the manual's programs, and without any configuration of theirs."""
    (home_directory / "tyto").symlink_to(TYTO_BINARY)
    directories = [home_directory, Path(sys.prefix) / "bin", ENVIRONMENTS_DIRECTORY / "tools" / "bin"]
    path = os.pathsep.join([*map(str, directories), os.environ["PATH"]])
    environment = {name: value for name, value in os.environ.items() if not name.startswith("XDG_")}
    return environment | {"PATH": path, "HOME": str(home_directory), "MC_UPDATE": "off"}


class Shell:
    """Runs blocks of the manual after that of "Connect"."""

    def __init__(self, old: Endpoint, tyto: Endpoint, home_directory: Path) -> None:
        self.old, self.tyto, self.environment = old, tyto, create_environment(home_directory)
        for name, endpoint in {"OLD": old, "TYTO": tyto}.items():
            values = {"URL": endpoint.url, "KEY": endpoint.access_key, "SECRET": endpoint.secret_key}
            self.environment |= {f"{name}_{suffix}": value for suffix, value in values.items()}

    def run_block(self, heading: str, index: int = 0) -> subprocess.CompletedProcess[str]:
        return self.run_commands(BLOCKS[heading][index])

    def run_commands(self, commands: str) -> subprocess.CompletedProcess[str]:
        command = ["bash", "-e", "-c", BLOCKS["1. Connect"][0] + commands]
        return subprocess.run(
            command, cwd=REPOSITORY, env=self.environment, capture_output=True, text=True, check=False
        )

    def require_block(self, heading: str, index: int = 0) -> None:
        result = self.run_block(heading, index)
        assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture
def shell(
    request: pytest.FixtureRequest, minio: Endpoint, writer: Endpoint, reader: Endpoint, tmp_path: Path
) -> Iterator[Shell]:
    """The store "old" is MinIO, unless the parameter is "tyto"."""
    old = reader if getattr(request, "param", "") == "tyto" else minio
    yield Shell(old, writer, tmp_path)
    for endpoint in old, writer:
        for name in "lake", "backup", "restored":
            Store(endpoint, name).delete_bucket()


def create_lake(endpoint: Endpoint, large_payload: bytes, extra_keys: list[str]) -> Store:
    lake = Store(endpoint, "lake")
    lake.client.create_bucket(Bucket="lake")
    lake.put_objects(large_payload)
    lake.put_multipart(large_payload)
    lake.put_keys(extra_keys)
    return lake


@pytest.mark.parametrize("tool_index", [0, 1], ids=["mc", "rclone"])
def test_moving_in_as_printed(shell: Shell, tool_index: int, large_payload: bytes) -> None:
    source = create_lake(shell.old, large_payload, NORMALIZED_KEYS[:3])
    shell.require_block("2. Create the bucket")
    shell.require_block("3. Copy", tool_index)
    target = Store(shell.tyto, "lake")
    target.client.put_bucket_versioning(Bucket="lake", VersioningConfiguration={"Status": "Enabled"})
    source.change_objects(large_payload)
    source.put_keys(NORMALIZED_KEYS[3:])
    shell.require_block("4. Complete and verify")

    actual = target.describe_exactly()
    for description in actual.values():
        for name in "mtime", "btime", "md5chksum":
            description["Metadata"].pop(name, None)
    assert actual == source.describe_exactly()
    unchanged = target.client.list_object_versions(Bucket="lake", Prefix="a'b")["Versions"]
    assert len(unchanged) == 1, "step 4 has copied an equal object again"


def test_switching_the_applications_as_printed(shell: Shell, cluster: Cluster) -> None:
    description = json.loads((cluster.directory / "cluster.json").read_text())
    shell.environment |= {
        "APPLICATION_KEY": "application",
        "APPLICATION_SECRET": "application-secret",
        "ADMIN_ADDRESS": description["nodes"][0]["admin_endpoint"],
        "TOKEN_FILE": str(cluster.directory / "token"),
    }
    shell.require_block("2. Create the bucket")
    shell.require_block("5. Switch the applications")
    Store(Endpoint(shell.tyto.url, "", "application", "application-secret"), "lake").put_keys(["key"])
    assert shell.tyto.list_keys("lake") == ["key"]


def test_undoing_a_mistake_as_printed(shell: Shell) -> None:
    shell.require_block("2. Create the bucket")
    lake = Store(shell.tyto, "lake")
    lake.put_keys([f"events/{key}" for key in ODD_KEYS + NORMALIZED_KEYS + PATH_KEYS])
    expected = lake.describe_exactly()
    shell.require_block("Undoing a mistake")
    assert lake.client.list_object_versions(Bucket="lake")["DeleteMarkers"]
    assert lake.describe_exactly() == expected


@pytest.mark.parametrize(("shell", "extra_keys"), [("minio", []), ("tyto", PATH_KEYS)], indirect=["shell"])
def test_backup_and_restore_as_printed(shell: Shell, extra_keys: list[str], large_payload: bytes) -> None:
    lake, backup = (
        create_lake(shell.tyto, large_payload, NORMALIZED_KEYS + extra_keys),
        Store(shell.old, "backup"),
    )
    shell.require_block("A copy in another store", 0)
    shell.require_block("A copy in another store", 1)
    assert backup.describe_exactly() == lake.describe_exactly()

    lake.change_objects(large_payload)
    shell.require_block("A copy in another store", 1)
    shell.require_block("A copy in another store", 2)
    assert Store(shell.tyto, "restored").describe_exactly() == lake.describe_exactly()
    versions = backup.client.list_object_versions(Bucket="backup")["Versions"]
    assert {entry["Key"] for entry in versions if not entry["IsLatest"]} == {"a+b", "a1", "a b", "parts"}


def test_backup_fails_for_each_key_that_the_other_store_cannot_hold(shell: Shell) -> None:
    shell.require_block("2. Create the bucket")
    Store(shell.tyto, "lake").put_keys(["plain", *PATH_KEYS])
    shell.require_block("A copy in another store", 0)
    result = shell.run_block("A copy in another store", 1)
    missing_keys = {"plain", *PATH_KEYS} - set(Store(shell.old, "backup").describe_exactly())
    assert result.returncode == 1
    assert "orders//part" in missing_keys
    assert "plain" not in missing_keys
    assert [key for key in missing_keys if f"{key!a}: " not in result.stderr] == []


def test_non_ascii_headers_survive_a_migration_and_a_backup(shell: Shell) -> None:
    source, city = Store(shell.old, "lake"), "Köln " * 250 + "Köln"
    source.client.create_bucket(Bucket="lake")
    headers = {"x-amz-meta-city": city, "Content-Disposition": 'attachment; filename="ö.csv"'}
    source.client.meta.events.register(
        "before-call.s3.PutObject", lambda params, **_: params["headers"].update(headers)
    )
    source.client.put_object(Bucket="lake", Key="key", Body=b"content")
    result = shell.run_commands(
        "mc mb tyto/lake tyto/restored\n"
        "scripts/sync-bucket.py old:lake tyto:lake\n"
        "scripts/sync-bucket.py tyto:lake tyto:restored\n"
    )
    assert result.returncode == 0, result.stderr
    actual = Store(shell.tyto, "restored").client.head_object(Bucket="restored", Key="key")
    assert str(make_header(decode_header(actual["Metadata"]["city"]))) == city
    assert actual["ContentDisposition"] == 'attachment; filename="%C3%B6.csv"'


@pytest.fixture
def base_port() -> Iterator[int]:
    """Ports for a cluster that is reopened. Another test can take those of `--base-port -1` meanwhile."""
    port = 19000
    with Path(tempfile.gettempdir(), f"tyto-ports-{port}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield port


def test_restore_over_the_original_replaces_lost_objects(
    minio: Endpoint, base_port: int, tmp_path: Path
) -> None:
    directory, content = tmp_path / "cluster", b"content" * 10_000
    with run_cluster(directory, [], base_port) as cluster:
        lake = Store(cluster.get_endpoints("a")[0], "restored")
        backup = Store(minio, "backup")
        for store in lake, backup:
            store.client.create_bucket(Bucket=store.bucket)
            store.client.put_object(Bucket=store.bucket, Key="key", Body=content, ContentType="text/plain")
    for path in directory.glob("**/extents/**/*"):
        if path.is_file():
            path.unlink()
    (directory / "cluster.json").unlink()
    with run_cluster(directory, [], base_port) as cluster:
        shell = Shell(minio, cluster.get_endpoints("a")[0], tmp_path)
        try:
            result = shell.run_commands("scripts/sync-bucket.py old:backup tyto:restored")
        finally:
            backup.delete_bucket()
        assert result.returncode == 0, result.stderr
        client = Store(shell.tyto, "restored").client
        assert client.get_object(Bucket="restored", Key="key")["Body"].read() == content
    shutil.rmtree(directory)


def test_restoring_snapshots_as_printed(base_port: int, tmp_path: Path) -> None:
    directory = tmp_path / "tyto-dev"
    with run_cluster(directory, [], base_port) as original:
        lake = Store(original.get_endpoints("a")[0], "lake")
        lake.client.create_bucket(Bucket="lake")
        lake.client.put_object(Bucket="lake", Key="key", Body=b"content", ServerSideEncryption="AES256")
        expected = lake.describe_exactly()
    command = ["bash", "-e", "-c", BLOCKS["Snapshots of all disks"][0]]
    environment = create_environment(tmp_path)
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        try:
            assert any("AWS_ACCESS_KEY_ID" in line for line in process.stdout or [])
            assert Store(original.get_endpoints("a")[0], "lake").describe_exactly() == expected
        finally:
            os.killpg(process.pid, signal.SIGTERM)
            process.communicate()
    shutil.rmtree(tmp_path / "tyto-backup")
    shutil.rmtree(directory)
