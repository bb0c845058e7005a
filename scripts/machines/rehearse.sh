#!/bin/bash
# Runs every step of scripts/machines on this machine, with a loopback address for each host.
# It cuts off a zone only if it may use nftables.
#
#     scripts/machines/rehearse.sh NEW_DIR [SERVERS [FLAGS OF start…]]
set -euo pipefail
dir=$1 servers=${2:-6}
shift $(($# < 2 ? 1 : 2))
machines=(python3 "$(dirname "$0")" --tidemark "${TIDEMARK:-target/release/tidemark}")

mkdir "$dir"
for secret in peer-secret password; do openssl rand -hex 32 >"$dir/$secret"; done
roles=(watch load load etcd etcd etcd)
for _ in $(seq "$servers"); do roles+=(server); done
for place in "${!roles[@]}"; do
    zone=
    ((place < 3)) || zone=zone-$((place % 3))
    echo "127.0.$((1 + place / 250)).$((1 + place % 250)) ${roles[place]} $zone"
done >"$dir/hosts"

on() {
    local place=$1
    shift
    "${machines[@]}" --hosts "$dir/hosts" --me "$place" --secrets "$dir" --data "$dir/data/$place" --out "$dir/out/$place" "$@"
}

everywhere() {
    local pids=() place pid code=0
    for place in "${!roles[@]}"; do
        on "$place" "$@" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid" || code=1; done
    return $code
}

trap 'everywhere erase' EXIT
everywhere start "$@"
everywhere load even --mix even --sessions 500 --rate 1000 --seconds 3
everywhere check faults --seconds 24 --rate 2000 &
checker=$!
everywhere load faults --sessions 500 --rate 1000 --seconds 20 &
load=$!
sleep 7
on $((${#roles[@]} - 1)) kill worker
everywhere --at $((EPOCHSECONDS + 3)) kill leader
if nft list tables &>/dev/null; then
    everywhere --at $((EPOCHSECONDS + 3)) cut-off zone-1 --seconds 6
fi
wait $load
wait $checker
everywhere healthy
"${machines[@]}" report "$dir/out"
