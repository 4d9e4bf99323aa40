# Programs that the tests of the environment "clients" run. The current AWS CLI conflicts with its pyarrow.
channels: [conda-forge, nodefaults]
dependencies:
  - python=3.12
  - awscli=2.36.47
  - minio-client=2025.08.13.08.35.41
