#!/bin/bash
cd "$(dirname "$0")"; export TIDEMARK=$PWD/target/release/tidemark
one() { echo "$1 off=$2: $(TM_OFF=$2 TMPDIR=$1 timeout 100 scripts/measure.sh --nodes 4 --copies $3 -- workloads/saved-games.toml --seconds 12 --warmup 4 2>&1 | grep -E 'load |^rate|^reply|small|^commit|^servers|wrong|FELL' | sed -E 's/operations a second, of//; s/offered//; s/10 threads;//; s/, measured.*//; s/checked.*audit://; s/ µs| ms//g' | tr -s ' \n' ' ')"; }
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
case $n in
0|2) one /dev/shm window,growth 2; one /dev/shm none 2; [ $n = 0 ] && one /dev/shm growth 2 || one /dev/shm window 2;;
1) one /var/tmp window,growth 2; one /var/tmp none 2;;
3) one /var/tmp window,growth 1; one /var/tmp none 1;  one /var/tmp growth 1;;
4) one /dev/shm window,growth 2; one /dev/shm none 2;;
5) dd if=/dev/zero of=/var/tmp/z bs=4M count=500 oflag=direct 2>&1 | tail -1; rm /var/tmp/z
  ( sleep 11; perf record -q -a -F 499 -o /tmp/p -- sleep 4 ) & one /dev/shm none 2; wait; perf report -i /tmp/p --sort comm,sym --stdio 2>/dev/null | grep -v '^#' | head -24 | tr -s ' ' | cut -c1-64;;
esac
