#!/bin/bash
# Follows "Deploy a cluster" in docs/operations.md with the files in this directory, unchanged. Each of three machines is
# a set of namespaces with a real systemd, on a throw-away overlay of this one's root. Needs root, etcd and redis-cli.
#
#     sudo deploy/test.sh target/release/tidemark
set -euo pipefail
deploy=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the path of the tidemark binary}")

if [ $$ != 1 ]; then
    cgroup=$(mktemp -d "$(findmnt -nft cgroup2 -o TARGET)/tidemark-test.XXXX")
    scratch=$(mktemp -d)
    trap 'find "$cgroup" -depth -type d -delete; rmdir "$scratch"' EXIT
    # When the first process of a namespace ends, so do all the others.
    cgroup=$cgroup scratch=$scratch unshare --pid --kill-child --mount-proc --net "$0" "$binary"
    exit
fi

on() { nsenter --all --root --wd --target "${inits[$1]}" bash -ec "$2"; }
tidemark() { on 0 "tidemark $* --config /etc/tidemark/tidemark.toml"; }
redis() { REDISCLI_AUTH=$(cat "$scratch/password") redis-cli -h "10.0.0.$(($1 + 1))" "${@:2}"; }
is_healthy() { tidemark status --json | grep -E '"healthy": ?true' >/dev/null; }
await() {
    for _ in $(seq 300); do "$@" 2>/dev/null && return; sleep 0.2; done
    tidemark status; on 0 'journalctl -n 30'; echo "gave up waiting for: $*" >&2; exit 1
}

# Only what the unit needs is started, so that nothing sets the clock, sysctls or devices of the real machine.
make_root() {
    mkdir -p "$1"/{upper,work,root}
    mount -t overlay overlay -o "lowerdir=/,upperdir=$1/upper,workdir=$1/work" "$1/root"
    local root=$1/root target device
    rm -rf "$root"/etc/systemd/system/* "$root"/usr/lib/systemd/system/*.wants "$root"/usr/lib/systemd/system-generators
    for target in sysinit basic multi-user; do printf '[Unit]\n' >"$root/etc/systemd/system/$target.target"; done
    printf 'Wants=systemd-journald.service\n' >>"$root/etc/systemd/system/sysinit.target"
    mount -t tmpfs tmpfs "$root/dev"
    for device in null zero full random urandom tty ptmx; do cp -a "/dev/$device" "$root/dev"; done
    mkdir "$root/dev/pts"
    mount -t tmpfs tmpfs "$root/var/lib"
}

boot() {
    echo $BASHPID >"$cgroup/$1/cgroup.procs"
    cd "$scratch/$1/root"
    container=other exec unshare --pid --fork --mount --net --uts --ipc --cgroup bash -ec '
        mount --rbind . . && cd "$PWD"
        mount -t proc proc proc && mount --bind -o ro proc/sys proc/sys
        mount -t sysfs -o ro sysfs sys && mount -t cgroup2 cgroup2 sys/fs/cgroup
        pivot_root . mnt && umount -l /mnt
        exec /lib/systemd/systemd --unit=multi-user.target'
}

mount -t tmpfs tmpfs "$scratch"
ip link set lo up
ip link add lan up type bridge
ip address add 10.0.0.254/24 dev lan
openssl rand -hex 32 >"$scratch/peer-secret"
openssl rand -hex 32 >"$scratch/password"
members=0=http://10.0.0.1:2380,1=http://10.0.0.2:2380,2=http://10.0.0.3:2380

for node in 0 1 2; do
    ip=10.0.0.$((node + 1)) root=$scratch/$node/root
    make_root "$scratch/$node"
    mkdir "$cgroup/$node" "$root/etc/tidemark"
    install "$binary" "$root/usr/local/bin/tidemark"
    cp "$deploy/tidemark.toml" "$scratch"/{peer-secret,password} "$root/etc/tidemark"
    cp "$deploy/tidemark.service" "$root/etc/systemd/system"
    boot $node &
    await pgrep -P $! -x systemd >"$scratch/pid"
    inits[node]=$(cat "$scratch/pid")
    ip link add "to$node" up master lan type veth peer eth0 netns "${inits[node]}"
    await on $node 'systemctl is-active --quiet multi-user.target'
    on $node "ip address add $ip/24 dev eth0; ip link set eth0 up
        systemd-run --quiet etcd --name $node --data-dir /var/lib/etcd --initial-cluster $members \
            --listen-peer-urls http://$ip:2380 --initial-advertise-peer-urls http://$ip:2380 \
            --listen-client-urls http://$ip:2379 --advertise-client-urls http://$ip:2379
        useradd --system tidemark
        install -d -g tidemark -m 1770 /etc/tidemark; chown tidemark /etc/tidemark/*; chmod go= /etc/tidemark/*
        echo TIDEMARK_NODE=$node >/etc/tidemark/node.env
        systemd-analyze verify tidemark.service
        systemctl enable --quiet --now tidemark"
done

await tidemark init
await is_healthy
[ "$(printf 'INCRBY gold 5\nSESSION WAIT 10000\n' | redis 0 | tail -1)" = 1 ]
worldline=$(redis 0 SESSION INFO | sed -n 2p)
echo "ok: the cluster starts and commits"

for node in 0 1 2; do
    on $node 'systemctl stop tidemark; [ "$(systemctl show -P Result tidemark)" = success ]; systemctl start tidemark'
    await is_healthy
done
[ "$(redis 0 SESSION INFO | sed -n 2p)" = "$worldline" ]
echo "ok: restarting each node in turn costs no rollback"

on 1 'systemctl kill --kill-whom=main --signal=KILL tidemark'
await on 1 '[ "$(systemctl show -P NRestarts tidemark)" = 1 ]'
await is_healthy
[ "$(redis 1 GET gold)" = 5 ]
echo "ok: systemd brings back a supervisor that is killed"

on 2 'systemctl stop tidemark; rm -r /var/lib/tidemark; systemctl start tidemark'
await is_healthy
[ "$(redis 2 GET gold)" = 5 ]
echo "ok: a node with an empty disk is refilled"

on 0 'journalctl --unit tidemark | grep ready:' >/dev/null
for secret in peer-secret password; do
    [ "$({ on 0 'journalctl'; ps -eww -o args; } | grep -cFf "$scratch/$secret")" = 0 ]
done
echo "ok: no secret is in a log or an argument"
