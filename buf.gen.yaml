version: v2
plugins:
  - local: bin/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: bin/protoc-gen-go-vtproto
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
inputs:
  - directory: .
    paths: [internal]
