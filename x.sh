#!/bin/bash
cd "$(dirname "$0")"; export TIDEMARK=$PWD/target/release/tidemark
one() { w=$1; k=$2; shift 2; echo "$w $k $*: $(TM=$k TMPDIR=/dev/shm timeout 100 scripts/measure.sh --nodes 4 --copies 2 -- workloads/$w.toml --seconds 8 --warmup 4 "$@" 2>&1 | grep -E 'threads;|^rate|^reply|small|^commit|^servers|wrong|FELL' | sed -E 's/operations a second, of.*//; s/; load.*//; s/checked.*audit://; s/ µs| ms//g' | tr -s ' \n' ' ')"; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; s=saved-games
case $n in
0|2|4) one $s 300,5,512; one $s 120,20,128;;
1|3) one $s 300,5,512 --threads 4; one $s 120,20,128 --threads 4;;
5) one $s 120,20,512; one $s 300,5,128; TMPDIR=/var/tmp python3 scripts/performance lone-write 2;;
esac
