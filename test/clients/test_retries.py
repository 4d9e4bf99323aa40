"""Retries of conditional writes whose first attempt took effect."""

from collections.abc import Callable
from typing import Any

import pytest

from cluster import Endpoint
from proxy import Request, Response, create_error, run_proxy


@pytest.mark.parametrize("operation", ["put", "copy", "completion", "delete", "delete-objects"])
def test_boto3_retry_gets_the_result_of_its_first_attempt(
    writer: Endpoint, reader: Endpoint, bucket: str, operation: str
) -> None:
    client = writer.create_client()
    name = {"Bucket": bucket, "Key": "key"}
    etag = client.put_object(Bucket=bucket, Key="key", Body=b"old")["ETag"]
    client.put_object(Bucket=bucket, Key="source", Body=b"source")
    upload = name | {"UploadId": client.create_multipart_upload(**name)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]
    responses: list[Response] = []

    def lose_first_response(request: Request) -> Response:
        responses.append(request.forward())
        if len(responses) > 1:
            return responses[-1]
        client.put_object(**name, Body=b"later")
        return create_error(503, "ServiceUnavailable")

    with run_proxy(reader, lose_first_response) as proxy:
        retrying = proxy.create_client()
        requests: dict[str, Callable[[], Any]] = {
            "put": lambda: retrying.put_object(**name, Body=b"new", IfMatch=etag),
            "copy": lambda: retrying.copy_object(**name, CopySource=f"{bucket}/source", IfMatch=etag),
            "completion": lambda: retrying.complete_multipart_upload(
                **upload, MultipartUpload={"Parts": parts}, IfMatch=etag
            ),
            "delete": lambda: retrying.delete_object(**name, IfMatch=etag),
            "delete-objects": lambda: retrying.delete_objects(
                Bucket=bucket, Delete={"Objects": [{"Key": "key", "ETag": etag}]}
            ),
        }
        result = requests[operation]()
    assert result["ResponseMetadata"]["RetryAttempts"] == 1
    assert (responses[1].status, responses[1].body) == (responses[0].status, responses[0].body)
    assert client.get_object(**name)["Body"].read() == b"later"
