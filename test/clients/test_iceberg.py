"""pyiceberg with a SQLite catalog; every data and metadata file is a multipart upload."""

from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog

from cluster import Endpoint


def open_catalog(endpoint: Endpoint, bucket: str, directory: Path) -> SqlCatalog:
    properties = {
        "uri": f"sqlite:///{directory}/catalog.db",
        "warehouse": f"s3://{bucket}/warehouse",
        "s3.endpoint": endpoint.url,
        "s3.region": endpoint.region,
    }
    return SqlCatalog("lake", **properties)


def test_append_delete_time_travel_and_purge(
    writer: Endpoint, reader: Endpoint, bucket: str, events: pa.Table, tmp_path: Path
) -> None:
    source, destination = open_catalog(writer, bucket, tmp_path), open_catalog(reader, bucket, tmp_path)
    source.create_namespace("lake")
    table = source.create_table("lake.events", events.schema)
    with table.update_spec() as update:
        update.add_identity("region")
    table.append(events[:1000])
    first_snapshot_id = table.metadata.current_snapshot_id
    table.append(events[1000:])
    table.delete("id < 500")

    loaded = destination.load_table("lake.events")
    assert loaded.scan().to_arrow().cast(events.schema).sort_by("id").equals(events[500:])
    assert loaded.scan(snapshot_id=first_snapshot_id).to_arrow().num_rows == 1000
    assert loaded.scan(row_filter="region = 'ap%20south' and id < 800").to_arrow().num_rows == 100

    source.purge_table("lake.events")
    assert [key for key in reader.list_keys(bucket) if not key.endswith("/")] == []
