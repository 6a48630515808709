#!/usr/bin/env bash
# Lints each client, builds its package, installs that, and tests it against a real network.
# It needs Go, npm, ruff, mypy, and a python3 that has pip and setuptools.
set -euo pipefail
cd "$(dirname "$0")/.."

# Everything is built in a copy, since Go's tests may be walking the tree.
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
tar -c --exclude node_modules sdk api/buf.yaml api/meridian examples/gateway.py | tar -x -C "$work"
mkdir "$work/python" "$work/typescript"

(
  cd "$work/sdk/python"
  cp ../../examples/gateway.py .
  ruff check .
  mypy src gateway.py
  python3 -m pip wheel --quiet --no-index --no-build-isolation --wheel-dir "$work" .
  cp tests/test_client.py "$work/python"
  python3 -m venv --without-pip "$work/python/venv"
  python3 -m pip --python "$work/python/venv" install --quiet --no-index "$work"/*.whl
)
(
  cd "$work/sdk/typescript"
  npm ci --no-audit --no-fund --ignore-scripts --loglevel error
  npm pack --loglevel error --pack-destination "$work" # which runs the type checker
  npm run -s lint
  cp test/client.test.js "$work/typescript"
  cd "$work/typescript"
  echo '{"type": "module"}' >package.json
  npm install --no-audit --no-fund --prefer-offline "$work"/*.tgz "jose@$(node -p "require('../sdk/typescript/package.json').devDependencies.jose")"
)
INSTALLED_SDKS=$work go test -count 1 ./sdk "$@"
