#!/bin/bash
# The whole outside check, with the stock libraries and the older build that it needs. Run it as root. Arguments go to run.py.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --quiet --release --bin tidemark
if [ -z "${OLD_TIDEMARK:-}" ]; then
    .ci/upgrade
    export OLD_TIDEMARK=$PWD/target/old/6d896ef/tidemark
fi
[ -d target/stock/redis ] || python3 -m pip install --quiet --target target/stock 'redis>=8,<9'
[ -d clients/stock/node_modules ] || (cd clients/stock && npm ci --no-audit --no-fund)
PYTHONPATH=$PWD/target/stock exec outside/run.py "$@"
