#!/usr/bin/env bash
# Starts a fresh cluster on this machine, runs one workload against it, and removes it again.
#
#   scripts/measure.sh [flags for `tidemark up`] -- WORKLOAD.toml [flags for `tidemark bench`]
#
# TIDEMARK names the binary, and TMPDIR the disk under test.
set -euo pipefail
tidemark=${TIDEMARK:-$(dirname "$0")/../target/release/tidemark}
up_flags=()
while [ "${1:?expected -- and then a workload}" != -- ]; do up_flags+=("$1"); shift; done
shift

work=$(mktemp -d "${TMPDIR:-/var/tmp}/tidemark-measure.XXXXXX")
"$tidemark" up --dir "$work/cluster" --port "${PORT:-7379}" "${up_flags[@]}" >"$work/log" 2>&1 &
up=$!
trap 'kill $up 2>/dev/null && wait $up || true; rm -rf "$work"' EXIT
until grep -q '^ready' "$work/log"; do
  kill -0 $up 2>/dev/null || { cat "$work/log" >&2; exit 1; }
  sleep 0.1
done
"$tidemark" bench "$@" --dir "$work/cluster"
