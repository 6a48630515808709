#!/usr/bin/env bash
# Runs every random test of the simulator on other seeds than CI's, on all cores.
#
#   scripts/fresh-seeds.sh FIRST_SEED [SEEDS [SPEED1_SEEDS]]
#
# The main tests run SEEDS seeds each, and the others a share of that. The defaults come to over 2,000 runs.
set -euo pipefail
cd "$(dirname "$0")/.."
first=${1:?usage: $0 FIRST_SEED [SEEDS [SPEED1_SEEDS]]}

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
gotestsum() { go run gotest.tools/gotestsum@v1.13.0 "$@"; }
# shellcheck source=.ci/simulations.sh
source .ci/simulations.sh

# The random tests are those that are split, so their jobs end in a pattern.
simulations '\$$' -first-seed "$first" -seeds "${2:-180}" -speed1-seeds "${3:-10}"
# A seed that a test leaves out passes in no time.
echo "$(grep -hv '"Elapsed":0}' "$work"/*.json | grep -cE '"Action":"pass".*"Test":"\w+/[0-9]+(-speed1)?"') seeds passed."
