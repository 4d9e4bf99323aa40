"""The AWS CLI, mc, rclone and s5cmd."""

import hashlib
import json
import os
import random
import sys
from pathlib import Path

import pytest

from cluster import MIB, Endpoint, run_program

# The programs of environment-tools.yml.
TOOLS_DIRECTORY = Path(sys.prefix).parent / "tools" / "bin"


def hash_tree(directory: Path) -> dict[str, str]:
    return {
        str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest()
        for path in directory.rglob("*")
        if path.is_file()
    }


def run_aws(endpoint: Endpoint, *arguments: str | Path) -> str:
    return run_program("aws", "--endpoint-url", endpoint.url, *arguments)


def run_s5cmd(endpoint: Endpoint, *arguments: str | Path) -> str:
    return run_program("s5cmd", "--endpoint-url", endpoint.url, *arguments)


def run_rclone(endpoint: Endpoint, *arguments: str | Path) -> str:
    settings = ["--s3-provider", "Other", "--s3-env-auth", "--s3-endpoint", endpoint.url]
    return run_program("rclone", "--config", os.devnull, *settings, *arguments)


def test_aws_cli_syncs_copies_and_removes(
    writer: Endpoint, reader: Endpoint, source_directory: Path, tmp_path: Path
) -> None:
    expected = hash_tree(source_directory)
    run_aws(writer, "s3", "mb", "s3://aws-cli")
    run_aws(writer, "s3", "sync", source_directory, "s3://aws-cli/first")
    assert run_aws(reader, "s3", "sync", source_directory, "s3://aws-cli/first") == "", (
        "nothing is uploaded twice"
    )

    listing = json.loads(
        run_aws(reader, "s3api", "list-objects-v2", "--bucket", "aws-cli", "--page-size", "3")
    )
    assert [entry["Key"] for entry in listing["Contents"]] == sorted(f"first/{name}" for name in expected)

    run_aws(writer, "s3", "mv", "--recursive", "s3://aws-cli/first", "s3://aws-cli/second")
    assert run_aws(reader, "s3", "ls", "s3://aws-cli").split() == ["PRE", "second/"]
    run_aws(reader, "s3", "sync", "s3://aws-cli/second", tmp_path / "downloaded")
    assert hash_tree(tmp_path / "downloaded") == expected

    run_aws(writer, "s3", "rb", "--force", "s3://aws-cli")
    assert "aws-cli" not in run_aws(reader, "s3", "ls")


@pytest.mark.parametrize("transfer_client", ["classic", "crt"])
def test_aws_cli_downloads_an_empty_object(
    reader: Endpoint, bucket: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, transfer_client: str
) -> None:
    # With a target_bandwidth, the CRT does not look up the machine's instance type.
    settings = f"  preferred_transfer_client = {transfer_client}\n  target_bandwidth = 1Gb/s\n"
    (tmp_path / "config").write_text(f"[default]\ns3 =\n{settings}")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    reader.create_client().put_object(Bucket=bucket, Key="_SUCCESS")
    run_aws(reader, "s3", "cp", f"s3://{bucket}/_SUCCESS", tmp_path / "_SUCCESS")
    assert (tmp_path / "_SUCCESS").read_bytes() == b""


def test_aws_cli_sync_with_exact_timestamps_downloads_once(
    writer: Endpoint, reader: Endpoint, bucket: str, source_directory: Path, tmp_path: Path
) -> None:
    run_aws(writer, "s3", "sync", source_directory, f"s3://{bucket}")
    arguments = ["s3", "sync", "--exact-timestamps", f"s3://{bucket}", str(tmp_path / "downloaded")]
    run_aws(reader, *arguments)
    assert hash_tree(tmp_path / "downloaded") == hash_tree(source_directory)
    assert run_aws(reader, *arguments) == ""


@pytest.mark.parametrize("properties", ["none", "metadata-directive", "default", "all"])
def test_current_aws_cli_copies_moves_and_syncs_between_keys(
    writer: Endpoint, reader: Endpoint, bucket: str, large_payload: bytes, properties: str
) -> None:
    contents = {"large": large_payload, "small": b"hello"}
    for name, content in contents.items():
        writer.create_client().put_object(
            Bucket=bucket, Key=f"0/{name}", Body=content, Metadata={"owner": "ingest"}, Tagging="tier=hot"
        )
    for index, command in enumerate([["cp", "--recursive"], ["sync"], ["mv", "--recursive"]]):
        paths = f"s3://{bucket}/{index}/", f"s3://{bucket}/{index + 1}/"
        arguments = ["--endpoint-url", writer.url, "s3", *command, "--copy-props", properties, *paths]
        run_program(str(TOOLS_DIRECTORY / "aws"), *arguments)
    assert reader.list_keys(bucket) == [f"{index}/{name}" for index in [0, 1, 3] for name in contents]
    for name, content in contents.items():
        copy = reader.create_client().get_object(Bucket=bucket, Key=f"3/{name}")
        assert copy["Body"].read() == content
        assert copy["Metadata"] == ({} if properties == "none" else {"owner": "ingest"})
        assert copy.get("TagCount", 0) == (1 if properties in ["default", "all"] else 0)


def test_mc_mirrors_with_attributes(
    writer: Endpoint,
    reader: Endpoint,
    bucket: str,
    source_directory: Path,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for alias, endpoint in {"writer": writer, "reader": reader}.items():
        credentials = f"{endpoint.access_key}:{endpoint.secret_key}"
        monkeypatch.setenv(f"MC_HOST_{alias}", f"{endpoint.scheme}://{credentials}@{endpoint.address}")
    monkeypatch.setenv("MC_UPDATE", "off")

    def mirror_directory(source: str | Path, target: str | Path) -> None:
        options = ["--config-dir", str(tmp_path / "mc"), "--quiet"]
        run_program(str(TOOLS_DIRECTORY / "mc"), *options, "mirror", "--preserve", source, target)

    # The listing has two pages.
    for index in range(110):
        (source_directory / f"part-{index}").write_text(str(index))
    (source_directory / "a b").chmod(0o600)
    os.utime(source_directory / "a b", (1e9, 1e9))
    mirror_directory(source_directory, f"writer/{bucket}/first")
    mirror_directory(f"reader/{bucket}/first", f"writer/{bucket}/second")
    (tmp_path / "downloaded").mkdir()
    mirror_directory(f"reader/{bucket}/second", tmp_path / "downloaded")
    assert hash_tree(tmp_path / "downloaded") == hash_tree(source_directory)
    attributes = (tmp_path / "downloaded" / "a b").stat()
    assert (attributes.st_mode & 0o777, attributes.st_mtime) == (0o600, 1e9)


def test_rclone_syncs_checks_and_purges(
    writer: Endpoint, reader: Endpoint, bucket: str, source_directory: Path, tmp_path: Path
) -> None:
    # rclone switches to multipart at 200 MiB.
    (source_directory / "multipart.bin").write_bytes(random.Random(3).randbytes(MIB) * 201)
    run_rclone(writer, "sync", source_directory, f":s3:{bucket}/first")
    run_rclone(reader, "check", source_directory, f":s3:{bucket}/first")
    run_rclone(reader, "check", "--download", source_directory, f":s3:{bucket}/first")

    (source_directory / "multipart.bin").unlink()
    (source_directory / "a1").write_bytes(b"changed")
    os.utime(source_directory / "a b", (1e9, 1e9))
    run_rclone(writer, "sync", source_directory, f":s3:{bucket}/first")
    run_rclone(writer, "move", f":s3:{bucket}/first", f":s3:{bucket}/second")
    run_rclone(reader, "copy", f":s3:{bucket}/second", tmp_path / "downloaded")
    assert hash_tree(tmp_path / "downloaded") == hash_tree(source_directory)
    assert (tmp_path / "downloaded" / "a b").stat().st_mtime == 1e9

    run_rclone(writer, "purge", f":s3:{bucket}")
    assert bucket not in run_rclone(reader, "lsd", ":s3:")


def test_s5cmd_copies_and_removes(
    writer: Endpoint, reader: Endpoint, bucket: str, source_directory: Path, tmp_path: Path
) -> None:
    # s5cmd uses parts of 50 MiB.
    (source_directory / "multipart.bin").write_bytes(random.Random(4).randbytes(MIB) * 51)
    expected = hash_tree(source_directory)
    run_s5cmd(writer, "cp", f"{source_directory}/", f"s3://{bucket}/first/")
    assert len(run_s5cmd(reader, "ls", f"s3://{bucket}/first/*").splitlines()) == len(expected)

    run_s5cmd(writer, "mv", f"s3://{bucket}/first/*", f"s3://{bucket}/second/")
    run_s5cmd(reader, "cp", f"s3://{bucket}/second/*", f"{tmp_path}/downloaded/")
    assert hash_tree(tmp_path / "downloaded") == expected

    run_s5cmd(writer, "rm", f"s3://{bucket}/*")
    assert reader.list_keys(bucket) == []
