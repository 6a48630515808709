#!/usr/bin/env bash
# Builds the release archives and their checksums.
#
#   scripts/release.sh VERSION [OUT [PLATFORM...]]
#
# OUT is dist by default, and the platforms are Linux and macOS on amd64 and arm64.
set -euo pipefail

if [[ ! ${1-} =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]]; then
  echo "usage: $0 VERSION [OUT [PLATFORM...]], as in: $0 v0.1.0 dist linux/amd64" >&2
  exit 2
fi
version=$1
mkdir -p "${2:-dist}"
out=$(cd "${2:-dist}" && pwd)
platforms=("${@:3}")
if ((${#platforms[@]} == 0)); then
  platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
fi

cd "$(dirname "$0")/.."
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

archives=()
for platform in "${platforms[@]}"; do
  name=meridian-$version-${platform/\//-}
  mkdir "$stage/$name"
  export CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/}
  go build -trimpath -buildvcs=auto \
    -ldflags "-s -w -X meridian.example/meridian/internal/cli.release=$version" \
    -o "$stage/$name/meridian" ./cmd/meridian
  scripts/licenses.sh "$stage/$name/licenses"
  cp -R ./*.md docs journal deploy examples "$stage/$name/"
  # The manual's links and commands name the schema and the clients by their paths in the repository.
  tar -c --exclude node_modules --exclude __pycache__ --exclude build --exclude dist --exclude gen --exclude '*.egg-info' --exclude '*.tgz' -f - \
    api/meridian api/buf.yaml api/openapi.json sdk/python sdk/typescript | tar -C "$stage/$name" -xf -
  ln -s api "$stage/$name/proto" # earlier archives have the schema under this name
  tar -C "$stage" -czf "$out/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
  echo "$out/$name.tar.gz"
done

cd "$out"
if command -v sha256sum >/dev/null; then
  sha256sum "${archives[@]}"
else
  shasum -a 256 "${archives[@]}"
fi >SHA256SUMS
