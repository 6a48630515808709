# The messages are generated at each build, so they are never behind the schema.
version: v2
clean: true
inputs:
  - directory: ../../api
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
