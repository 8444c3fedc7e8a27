# Adds decoders that do not copy, for the messages that every replica decodes for every step.
version: v2
inputs:
  - directory: .
    paths: [internal/records/crosssite, internal/domain/envelope, internal/domain/backupapi, internal/records/shard]
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size
