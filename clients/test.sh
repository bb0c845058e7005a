#!/bin/bash
# Builds the client libraries, and runs their own tests and the shared scenarios on real clusters.
# Needs cargo, make, cc, c++, mcs, mono, go, python3 and npm. Set TIDEMARK to try another binary than the one built here.
set -euo pipefail
clients=$(cd "$(dirname "$0")" && pwd)

cargo build --manifest-path "$clients/../Cargo.toml" --bin tidemark --example trade --example scenario-driver
cargo build --manifest-path "$clients/../Cargo.toml" --package tidemark-c
debug=$(realpath "${CARGO_TARGET_DIR:-$clients/../target}/debug")
TIDEMARK=$(realpath "${TIDEMARK:-$debug/tidemark}")
export TIDEMARK RUST_EXAMPLES=$debug/examples NATIVE_BUILD=$debug/clients
make --silent --jobs "$(nproc)" --directory "$clients/.." --file clients/native.mk LIBRARY="$debug"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
python3 -m venv "$scratch"
"$scratch/bin/pip" install --quiet --disable-pip-version-check "$clients/python"
(cd "$clients/typescript" && npm ci --no-audit --no-fund && npm test)
(cd "$clients/python/tests" && PYTHONPATH=$clients/scenarios "$scratch/bin/python" -m unittest --verbose)

test_go() {
    ! gofmt -l "$clients"/{go,scenarios,../examples} | grep . || return
    for module in "$clients"/{go,scenarios/drivers/go,../examples/go}; do
        go -C "$module" vet ./... && go -C "$module" test -race -count 1 ./... || return
    done
}

# The scenarios mostly wait, so the libraries take them side by side, on both kinds of cluster.
declare -A runs
export CC=${CC:-cc} GORACE=halt_on_error=1
test_go >"$scratch/go-tests.log" 2>&1 &
runs[go-tests]=$!
for library in {python,asyncio,typescript,go,rust,c,cpp,csharp}{,_mirrored}; do
    "$scratch/bin/python" "$clients/scenarios/run.py" --verbose $library >"$scratch/$library.log" 2>&1 &
    runs[$library]=$!
done
status=0
for library in "${!runs[@]}"; do
    wait "${runs[$library]}" || status=1
    cat "$scratch/$library.log"
done
exit $status
