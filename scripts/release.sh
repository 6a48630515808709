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
  go build -trimpath \
    -ldflags "-s -w -X meridian.example/meridian/internal/cli.release=$version" \
    -o "$stage/$name/meridian" ./cmd/meridian
  scripts/licenses.sh "$stage/$name/licenses"
  cp -R ./*.md docs deploy examples "$stage/$name/"
  mkdir "$stage/$name/proto"
  cp -R api/meridian "$stage/$name/proto/"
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
