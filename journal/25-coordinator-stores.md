# 25. The coordinator's two stores

**Problem.** The store is the only record of what is committed. If it ever comes back empty or older, committed
operations are rolled back and nobody is told.

## Embedded: redb, and three guards

redb's default commit takes one fsync, and relies on checksums to fall back to the previous commit if the last is torn. It
cannot tell a torn commit from one that was announced and damaged later. Its two-phase commit can, for a second fsync on
the path of every commit. Instead the revision goes to a witness file after each commit, with no fsync. The witness can only
lag, so a store behind it is damaged. The cost is that damage to the last commit goes unseen if the power also failed before
the witness reached the disk; workers that outlive the coordinator still catch that. The two-phase commit was not timed.

`strace -f -y -e trace=fsync,fdatasync,pwrite64` on a coordinator under load for 3 s: 124 swaps, 124 syncs.

The other guards are a checksum of the whole contents, and a rewrite into a new file at every opening, since after a failed
fsync the page cache cannot be trusted. A full disk is tested on a real one. A failing fsync is not, and takes the same path.

**Wrong guess:** that a database reports damage as an error. redb 4.1 panicked on a truncated file, and on one flipped bit
in the last commit of a file that had not been closed. redb 5 returns errors for both, so the project needs Rust 1.90.
`cargo test --test stores` keeps the flipped bit and tears 30 commits four ways each; `--test bad_input` truncates.

## etcd

| Option | |
| --- | --- |
| The `etcd-client` crate | Its build runs `protoc`, which ours may not need |
| The JSON gateway through `ureq` | No source address without its unstable transport API, and a firewall rule must be able to cut a node off |
| The JSON gateway through `hyper` | Chosen. Four calls are all that is needed |

Only the last was built. A swap compares one head key and leaves a nonce in it, so it can be sent to one member after
another, 150 ms apart, and learn its own fate. A swap over etcd's limits writes a new generation of everything and then
flips the head. That is slow, but rare, and the common swap stays a single transaction.

The longest `INCR` plus `SESSION WAIT` across each fault, on `tidemark up --shards 12 --nodes 3 --workers 3 --etcd …` with
etcd 3.4 at its defaults. A busy 32-core Xeon VM, the test profile's binary, one client. No fault caused a rollback.

| Fault | Runs | ms |
| --- | --- | --- |
| None | 1 | 97 |
| Leading coordinator killed | 3 | 486 to 523 |
| Leading coordinator paused | 3 | 576 to 593 |
| etcd follower paused | 3 | 67 to 164 |
| etcd's leader paused | 6 | 1,115 to 1,619 |

The last is etcd's own election, whose timeout is 1 s by default. It is longer than a lease, so requests wait through it.
