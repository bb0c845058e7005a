#!/usr/bin/env bash
# A Redis Cluster on loopback, for `tidemark bench --redis 127.0.0.1:PORT`.
#
#   scripts/redis-cluster.sh start DIR [MASTERS=16] [everysec|always|never] [PORT=7000] [SERVER=redis-server [OPTION…]]
#   scripts/redis-cluster.sh stop DIR      ends the masters that `start` began; their files stay
#
# Masters listen on PORT, PORT+1, … and gossip on as many ports after those. They own equal runs of slots.
# With `never` they write no log at all. To confine them to some cores, run `start` under taskset.
set -euo pipefail

fail() { echo "error: $*" >&2; exit 1; }

# Retries a command for up to 30 s.
await() {
    for _ in $(seq 300); do "$@" && return; sleep 0.1; done
    fail "gave up waiting for: $*; see $dir/*/redis.log"
}

# Whether the master on port $1 gives an answer that holds $2.
says() { local port=$1 text=$2; shift 2; [[ $(redis-cli -p "$port" "$@" 2>&1) == *"$text"* ]]; }

# A pid is ours only while its process works in our directory. Pids are used again.
is_ours() { [[ $(readlink "/proc/$1/cwd" 2>/dev/null) == "$dir"/* ]]; }
is_gone() { ! is_ours "$1"; }

pids() {
    for pid in $(cat "$dir/pids" 2>/dev/null); do
        if is_ours "$pid"; then echo "$pid"; fi
    done
}

start() {
    # `always` has Redis sync each write before it answers. That gain has no figure. Reply p99 was 14 ms
    # at 0.25M operations a second (journal 266c; journal/39-the-first-measurements.md has an
    # earlier run). No reason for the default is recorded. Choose it to compare with the durable
    # port.
    local masters=${1:-16} fsync=${2:-everysec} first=${3:-7000} server=${4:-redis-server} log i port
    case $fsync in
    everysec | always) log=(--appendonly yes --appendfsync "$fsync") ;;
    never) log=(--appendonly no) ;;
    *) fail "fsync is everysec, always or never, not $fsync" ;;
    esac
    [[ -z $(ls -A "$dir") ]] || fail "$dir is not empty; stop any cluster in it, and remove it"
    trap stop EXIT
    for ((i = 0; i < masters; i++)); do
        port=$((first + i))
        mkdir "$dir/$port"
        (cd "$dir/$port" && exec "$server" --bind 127.0.0.1 --port "$port" --cluster-enabled yes \
            --cluster-port $((port + masters)) \
            "${log[@]}" --save '' "${@:5}" >redis.log 2>&1 </dev/null) &
        echo $! >>"$dir/pids"
        # Anything else that already listens there is left alone.
        await says "$port" "process_id:$!"$'\r' INFO server
        redis-cli -p "$port" CLUSTER ADDSLOTSRANGE \
            $((i * 16384 / masters)) $(((i + 1) * 16384 / masters - 1)) >/dev/null
        redis-cli -p "$port" CLUSTER SET-CONFIG-EPOCH $((i + 1)) >/dev/null
        ((i == 0)) || redis-cli -p "$port" CLUSTER MEET 127.0.0.1 "$first" $((first + masters)) >/dev/null
    done
    for ((i = 0; i < masters; i++)); do
        await says $((first + i)) cluster_state:ok CLUSTER INFO
    done
    trap - EXIT
    echo "ready: $masters masters, appendfsync $fsync, at 127.0.0.1:$first"
}

stop() {
    local running
    running=$(pids)
    for pid in $running; do kill "$pid"; done
    for pid in $running; do await is_gone "$pid"; done
}

case ${1:-} in
start | stop)
    [[ $# -ge 2 ]] || fail "give a directory"
    [[ $1 != start ]] || mkdir -p "$2"
    dir=$(realpath -e "$2")
    "$1" "${@:3}"
    ;;
*) sed -n '2,8s/^# \?//p' "$0" >&2; exit 2 ;;
esac
