#!/bin/bash
# Installs the Python and TypeScript clients and tests them against real clusters.
# Needs python3 and npm. Set TIDEMARK to a built binary, or one is built.
set -euo pipefail
clients=$(cd "$(dirname "$0")" && pwd)

if [ -z "${TIDEMARK:-}" ]; then
    cargo build --manifest-path "$clients/../Cargo.toml" --bin tidemark
    TIDEMARK=${CARGO_TARGET_DIR:-$clients/../target}/debug/tidemark
fi
TIDEMARK=$(realpath "$TIDEMARK")
export TIDEMARK

venv=$(mktemp -d)
trap 'rm -rf "$venv"' EXIT
python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check "$clients/python"
(cd "$clients/python/tests" && "$venv/bin/python" -m unittest --verbose)

(cd "$clients/typescript" && npm ci --no-audit --no-fund && npm test)
