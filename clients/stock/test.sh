#!/bin/bash
# Tests unmodified redis-py, valkey-py, ioredis, iovalkey, node-redis, GLIDE, redis-benchmark, BullMQ, rq and socket.io against real clusters.
# Needs python3, npm and redis-benchmark. Set TIDEMARK to a built binary, or one is built.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

if [ -z "${TIDEMARK:-}" ]; then
    cargo build --manifest-path "$here/../../Cargo.toml" --bin tidemark
    TIDEMARK=${CARGO_TARGET_DIR:-$here/../../target}/debug/tidemark
fi
TIDEMARK=$(realpath "$TIDEMARK")
export TIDEMARK

venv=$(mktemp -d)
trap 'rm -rf "$venv"' EXIT
python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check 'redis>=8,<9' 'valkey>=6,<7' 'rq>=2.12,<3' 'valkey-glide>=2.5,<3'
cd "$here"
npm ci --no-audit --no-fund
"$venv/bin/python" -B -m unittest --verbose
