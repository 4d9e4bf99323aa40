"""The S3 client of the AWS Common Runtime, with its default settings."""

import os
from pathlib import Path

from awscrt import auth, http, io, s3

from cluster import Endpoint


def test_crt_downloads_an_empty_object(reader: Endpoint, bucket: str, tmp_path: Path) -> None:
    """The CRT starts with a ranged GET, and recognizes an empty object by ActualObjectSize in the 416."""
    reader.create_client().put_object(Bucket=bucket, Key="_SUCCESS")
    tls_mode, tls_options = s3.S3RequestTlsMode.DISABLED, None
    if reader.scheme == "https":
        context_options = io.TlsContextOptions()
        context_options.override_default_trust_store_from_path(ca_filepath=os.environ["AWS_CA_BUNDLE"])
        tls_mode = s3.S3RequestTlsMode.ENABLED
        tls_options = io.ClientTlsContext(context_options).new_connection_options()
    credentials = auth.AwsCredentialsProvider.new_static(reader.access_key, reader.secret_key)
    client = s3.S3Client(
        region=reader.region,
        tls_mode=tls_mode,
        tls_connection_options=tls_options,
        signing_config=s3.create_default_s3_signing_config(
            region=reader.region, credential_provider=credentials
        ),
    )
    request = http.HttpRequest("GET", f"/{bucket}/_SUCCESS", http.HttpHeaders([("Host", reader.address)]))
    download = client.make_request(
        type=s3.S3RequestType.GET_OBJECT, request=request, recv_filepath=str(tmp_path / "_SUCCESS")
    )
    download.finished_future.result()
    assert (tmp_path / "_SUCCESS").read_bytes() == b""
