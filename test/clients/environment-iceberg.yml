channels: [conda-forge, nodefaults]
dependencies:
  - python=3.13
  - boto3
  - pyarrow=25.0.0
  - pyiceberg=0.11.1
  - sqlalchemy=2.1.4
  - pytest
  - pytest-timeout
