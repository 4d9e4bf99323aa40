# deltalake requires Python 3.11 or 3.12, and pyiceberg 3.13, so they have separate environments.
channels: [conda-forge, nodefaults]
dependencies:
  - python=3.12
  - awscli=2.34.24
  - boto3=1.43.65
  - deltalake=1.5.0
  - duckdb-extension-httpfs=1.5.1
  - polars=1.44.2
  - pyarrow=24.0.0
  - python-duckdb=1.5.1
  - rclone=1.73.3
  - s3fs=2026.9.0
  - s5cmd=2.3.0
  - mypy
  - numpy
  - pytest
  - pytest-timeout
  - requests
  - ruff
