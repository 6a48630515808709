#!/usr/bin/env bash
# Runs `meridian bench age` with SeaweedFS on loopback as the vault, and deletes both afterwards.
# Usage: scripts/bench-age-s3.sh PROGRAM [FLAGS OF BENCH AGE]. It needs weed and curl, and the eight ports from S3_PORT on.
set -euo pipefail

program=$1
shift
port=${S3_PORT:-25900}
host=127.0.0.1
dir=$(mktemp -d)
export AWS_ACCESS_KEY_ID=meridian-bench AWS_SECRET_ACCESS_KEY=meridian-bench-secret

ports=()
next=$port
for part in s3 master volume filer; do
  ports+=("-$part.port=$next" "-$part.port.grpc=$((next + 1))")
  next=$((next + 2))
done
(cd "$dir" && HOME=$dir exec weed server -s3 -dir=. -ip=$host -master.telemetry=false -s3.port.iceberg=0 -master.volumeSizeLimitMB=1024 -volume.max=64 \
  -filer.localSocket=filer.sock -s3.localSocket=s3.sock "${ports[@]}") >"$dir/log" 2>&1 &
server=$!
trap 'kill -9 $server; wait $server 2>/dev/null || true; rm -rf "$dir" /tmp/seaweedfs-*-grpc-{$((port + 1)),$((port + 3)),$((port + 5)),$((port + 7))}.sock' EXIT

put() { curl -fs -o /dev/null -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "http://$host:$port/$1"; }
until put vaults; do
  ((SECONDS < 120)) || { cat "$dir/log" >&2 && exit 1; }
  sleep 0.2
done
# A new server may take one write, and hold the next for some seconds.
put vaults/ready -d 1
put vaults/ready -d 2

"$program" bench age --vault "s3://vaults/age?endpoint=http://$host:$port" "$@"
