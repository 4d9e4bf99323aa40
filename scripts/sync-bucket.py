#!/usr/bin/env python3
"""Make the current objects of one bucket equal to those of another: exact keys, bytes, headers and tags.

A bucket is NAME:BUCKET. The variables NAME_URL, NAME_KEY and NAME_SECRET describe its store. The exit code is
0 only if every object has been compared after its copy, and no difference is left. See docs/migration.md.
"""

import argparse
import base64
import hashlib
import itertools
import os
import re
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

THREAD_COUNT = 16
# An object is copied again if it changes during its copy.
MAX_COPY_COUNT = 3
CHUNK_SIZE = 1 << 20
STORAGE_CLASS_HEADER = "x-amz-storage-class"
STORED_HEADERS = {
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    "x-amz-website-redirect-location",
}
RCLONE_HEADERS = {"x-amz-meta-mtime", "x-amz-meta-btime", "x-amz-meta-md5chksum"}
ENCODED_WORD = re.compile(
    rb"=\?(?:UTF-8|ISO-8859-1)\?B\?((?:[A-Z0-9+/]{4})*(?:[A-Z0-9+/]{2}==|[A-Z0-9+/]{3}=)?)\?=", re.IGNORECASE
)


@dataclass(frozen=True)
class Version:
    size: int
    etag: str
    headers: dict[str, str]
    tags: dict[str, str]


class DifferenceError(Exception):
    """A copy differs from its source."""


def get_status(error: ClientError) -> int:
    return int(error.response["ResponseMetadata"]["HTTPStatusCode"])


def normalize_header(version: Version, name: str) -> bytes | None:
    """Return the same value whether a store sends non-ASCII bytes as they are, or encodes them like Tyto."""
    if name not in version.headers:
        return None
    value = version.headers[name].encode("latin-1")
    if not name.startswith("x-amz-meta-"):
        return re.sub(rb"[\x80-\xff]", lambda match: b"%%%02X" % match[0][0], value)
    words = [ENCODED_WORD.fullmatch(word) for word in value.split(b" ")]
    return b"".join(base64.b64decode(word[1]) for word in words if word) if all(words) else value


def take_raw_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    context["raw_headers"] = params.pop("RawHeaders", {})


def add_raw_headers(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
    """Send headers as they were received. The parameters of boto3 reformat dates and refuse UTF-8."""
    for name, value in context["raw_headers"].items():
        params["headers"][name] = value.encode("latin-1").decode()


class Bucket:
    def __init__(self, text: str, has_storage_classes: bool) -> None:
        store, self.name = text.split(":", 1)
        self.stored_headers = STORED_HEADERS | ({STORAGE_CLASS_HEADER} if has_storage_classes else set())
        self.client = boto3.client(
            "s3",
            endpoint_url=os.environ[f"{store.upper()}_URL"],
            aws_access_key_id=os.environ[f"{store.upper()}_KEY"],
            aws_secret_access_key=os.environ[f"{store.upper()}_SECRET"],
            config=Config(
                max_pool_connections=THREAD_COUNT,
                request_checksum_calculation="when_required",
                response_checksum_validation="when_required",
            ),
        )
        self.client.meta.events.register("provide-client-params.s3", take_raw_headers)
        self.client.meta.events.register("before-call.s3", add_raw_headers)

    def list_keys(self, prefix: str) -> set[str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=prefix)
        return {entry["Key"] for page in pages for entry in page.get("Contents", [])}

    def find_version(self, key: str) -> Version | None:
        try:
            head = self.client.head_object(Bucket=self.name, Key=key)
            tags = self.client.get_object_tagging(Bucket=self.name, Key=key)["TagSet"]
        except ClientError as error:
            if get_status(error) == 404:
                return None
            raise
        headers = {
            name: value
            for name, value in head["ResponseMetadata"]["HTTPHeaders"].items()
            if name in self.stored_headers or name.startswith("x-amz-meta-")
        }
        if "x-amz-missing-meta" in head["ResponseMetadata"]["HTTPHeaders"]:
            raise DifferenceError(f"bucket {self.name} has user metadata that it cannot return")
        if headers.get(STORAGE_CLASS_HEADER) == "STANDARD":
            del headers[STORAGE_CLASS_HEADER]
        return Version(
            head["ContentLength"], head["ETag"], headers, {tag["Key"]: tag["Value"] for tag in tags}
        )

    def read_chunks(self, key: str, version: Version, **selection: int) -> Iterator[bytes]:
        response = self.client.get_object(Bucket=self.name, Key=key, IfMatch=version.etag, **selection)
        with closing(response["Body"]) as body:
            yield from body.iter_chunks(CHUNK_SIZE)

    def compute_digest(self, key: str, version: Version) -> bytes:
        digest = hashlib.sha256()
        for chunk in self.read_chunks(key, version):
            digest.update(chunk)
        return digest.digest()

    def is_readable(self, key: str, version: Version) -> bool:
        try:
            return sum(map(len, self.read_chunks(key, version))) == version.size
        except (BotoCoreError, ClientError):
            return False

    @contextmanager
    def download_body(self, key: str, version: Version, **selection: int) -> Iterator[dict[str, Any]]:
        """Yield the arguments that upload an object, or one of its parts."""
        digest = hashlib.md5(usedforsecurity=False)
        with tempfile.SpooledTemporaryFile(16 * CHUNK_SIZE) as file:
            for chunk in self.read_chunks(key, version, **selection):
                digest.update(chunk)
                file.write(chunk)
            file.seek(0)
            yield {"Body": file, "ContentMD5": base64.b64encode(digest.digest()).decode()}

    def set_tags(self, key: str, tags: dict[str, str]) -> None:
        if tags:
            tag_set = [{"Key": name, "Value": value} for name, value in tags.items()]
            self.client.put_object_tagging(Bucket=self.name, Key=key, Tagging={"TagSet": tag_set})
        else:
            self.client.delete_object_tagging(Bucket=self.name, Key=key)


@dataclass(frozen=True)
class Synchronizer:
    source: Bucket
    target: Bucket
    # The headers that a copy may have in addition to those of its source.
    added_headers: set[str]
    # A store returns the ETag of an object whose bytes or key it has lost.
    trusts_etags: bool

    def copy_object(self, key: str, version: Version) -> None:
        """Keep the boundaries of the parts, and so the ETag: a later pass then need not read the source."""
        client, name = self.target.client, {"Bucket": self.target.name, "Key": key}
        _, _, part_count = version.etag.strip('"').partition("-")
        if not part_count:
            with self.source.download_body(key, version) as body:
                client.put_object(**name, **body, RawHeaders=version.headers)
            return
        name["UploadId"] = client.create_multipart_upload(**name, RawHeaders=version.headers)["UploadId"]
        try:
            parts = []
            for number in range(1, int(part_count) + 1):
                with self.source.download_body(key, version, PartNumber=number) as body:
                    etag = client.upload_part(**name, **body, PartNumber=number)["ETag"]
                parts.append({"PartNumber": number, "ETag": etag})
            client.complete_multipart_upload(**name, MultipartUpload={"Parts": parts})
        except BaseException:
            client.abort_multipart_upload(**name)
            raise

    def has_equal_content(self, key: str, original: Version, copy: Version) -> bool:
        names = original.headers.keys() | (copy.headers.keys() - self.added_headers)
        if original.size != copy.size or any(
            normalize_header(original, name) != normalize_header(copy, name) for name in names
        ):
            return False
        if original.etag == copy.etag:
            return True
        return self.source.compute_digest(key, original) == self.target.compute_digest(key, copy)

    def can_keep_copy(self, key: str, original: Version, copy: Version) -> bool:
        is_readable = (self.trusts_etags and original.etag == copy.etag) or self.target.is_readable(key, copy)
        return is_readable and self.has_equal_content(key, original, copy)

    def update_copy(self, key: str, original: Version) -> None:
        copy = self.target.find_version(key)
        if copy is None or not self.can_keep_copy(key, original, copy):
            self.copy_object(key, original)
            copy = self.target.find_version(key)
            if copy is None or not self.has_equal_content(key, original, copy):
                raise DifferenceError(f"the copy is {copy}, expected {original}")
        if copy.tags != original.tags:
            self.target.set_tags(key, original.tags)
            copy = self.target.find_version(key)
            if copy is None or copy.tags != original.tags:
                raise DifferenceError(f"the copy is {copy}, expected the tags {original.tags}")

    def sync_object(self, key: str) -> str:
        """Return "" once the copy is equal, and otherwise the reason."""
        for _ in range(MAX_COPY_COUNT):
            try:
                original = self.source.find_version(key)
                if original is None:
                    return "the source lists it, but does not have it"
                self.update_copy(key, original)
                return ""
            except (BotoCoreError, ClientError, DifferenceError, UnicodeError) as error:
                if not isinstance(error, ClientError) or get_status(error) != 412:
                    return str(error)
        return f"it has changed during each of {MAX_COPY_COUNT} copies"

    def sync_objects(self, keys: set[str]) -> dict[str, str]:
        """Return the reason for each key that has failed."""
        failures: dict[str, str] = {}
        remaining = iter(sorted(keys))
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            while batch := list(itertools.islice(remaining, 10_000)):
                reasons = zip(batch, pool.map(self.sync_object, batch), strict=True)
                failures |= {key: reason for key, reason in reasons if reason}
        return failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    parser.add_argument("target")
    parser.add_argument("--prefix", default="", help="only the keys with this prefix")
    parser.add_argument(
        "--delete", action="store_true", help="delete the target's keys that the source lacks"
    )
    parser.add_argument("--after-rclone", action="store_true", help="accept the metadata that rclone adds")
    parser.add_argument("--no-storage-class", action="store_true", help="neither copy nor compare the class")
    parser.add_argument("--trust-etags", action="store_true", help="read no copy that has its source's ETag")
    arguments = parser.parse_args()
    source, target = (
        Bucket(text, not arguments.no_storage_class) for text in (arguments.source, arguments.target)
    )

    keys = source.list_keys(arguments.prefix)
    if arguments.delete:
        for key in target.list_keys(arguments.prefix) - keys:
            target.client.delete_object(Bucket=target.name, Key=key)
    added_headers = RCLONE_HEADERS if arguments.after_rclone else set()
    failures = Synchronizer(source, target, added_headers, arguments.trust_etags).sync_objects(keys)
    # A store that normalizes keys answers a HEAD of the original one.
    copied_keys = target.list_keys(arguments.prefix)
    failures = dict.fromkeys(keys - copied_keys, "the target does not list it") | failures
    if arguments.delete:
        failures |= dict.fromkeys(copied_keys - keys, "only the target has it")

    for key, reason in sorted(failures.items()):
        print(f"{key!a}: {reason}", file=sys.stderr)
    print(f"{len(keys)} objects in the source, {len(failures)} failures")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
