# shellcheck shell=bash
# The programs that the steps need beyond Go.

# install_tools puts them on PATH. Those that Debian lacks go into the given folder.
install_tools() {
  local folder=$1 need missing=() installs=() install
  mkdir -p "$folder"
  export PATH="$folder:$PATH"
  for install in \
    github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0 \
    github.com/fullstorydev/grpcurl/cmd/grpcurl@v1.9.3 \
    gotest.tools/gotestsum@v1.13.0; do
    GOBIN=$folder go install "$install" &
    installs+=($!)
  done
  if ! command -v weed >/dev/null; then
    command -v micromamba >/dev/null || { echo "install SeaweedFS, or micromamba to fetch it" >&2 && return 1; }
    (micromamba create -y -q -p "$folder/seaweedfs" -c conda-forge seaweedfs=4.18 >/dev/null && ln -s seaweedfs/bin/weed "$folder/weed") &
    installs+=($!)
  fi
  for need in chromium chrt:util-linux curl gcc ip:iproute2 mkfs.ext4:e2fsprogs nft:nftables npm promtool:prometheus python3 shellcheck spin strace; do
    command -v "${need%:*}" >/dev/null || missing+=("${need#*:}")
  done
  if ((${#missing[@]})); then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
  fi
  for install in "${installs[@]}"; do wait "$install"; done
}

# with_python_tools installs Python's linter, type checker and build tools in a folder, and runs a command with them on PATH.
with_python_tools() {
  micromamba create -y -q -p "$1" -c conda-forge python=3.11 pip setuptools ruff=0.16.9 mypy=2.3.0 >/dev/null
  PATH="$1/bin:$PATH" "${@:2}"
}
