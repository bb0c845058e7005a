# The guide, followed to the letter

At 13c9553 the guide's last resort did not work, because nobody had tried it. So we listed every procedure and remedy in
[the guide](../docs/operations.md), and looked for a test on real processes. Those marked *new* had none. They were followed as written, and kept.
A name with no directory is in `crates/cli/tests`.

| Procedure | Test |
| --- | --- |
| Run `up` again, with the same shape or another | `bad_input.rs`, `outside/upkeep.py` |
| Install on many machines, under systemd | `deploy/test.sh` |
| etcd over TLS, with and without a client certificate | `machines.rs`, `stores.rs` |
| Add a node; remove one; `--undo`; restart one; stop them all | `machines.rs`, `outside/guide.py`, `outside/upkeep.py` |
| Add a node that takes the cluster past `relay_above` | `procedures.rs`, new |
| Interrupt a drain; give a disk to another node | `procedures.rs`, new |
| Drain one of three nodes with two copies | `chaos.rs` |
| Move a coordinator | `outside/upkeep.py` |
| Move the only coordinator | `procedures.rs`, new |
| Replace a dead machine at its address | `machines.rs`, `deploy/test.sh` |
| Replace one at a new address, with its coordinator | `procedures.rs`, new |
| Upgrade | `old_formats.rs` |
| Back out of an upgrade on etcd | `procedures.rs`, since [D52](bug-D52-backing-out-on-etcd.md) |
| Move a node with its disk | `wrong_disks.rs` |
| Move a node by copying its files | `procedures.rs`, new |
| Copy a cluster | `wrong_disks.rs`; its tokens, and the rewind of a copy made file by file, are new |
| Start before a disk is mounted, or do without it | `wrong_disks.rs`, new |
| Lose the store or etcd while running | `old_store.rs`, `machines.rs` |
| Rewind | `old_store.rs`, `machines.rs`; with disks on other machines, `procedures.rs`, new |
| Back up, check, restore, restore again, change the number of shards | `backup.rs`, `outside/guide.py` |
| Restore on the same etcd | `procedures.rs`, new |
| Make certificates and secrets; scrape with a token | `outside/tls.py`, `outside/guide.py`, `machines.rs` |

| Remedy | Test |
| --- | --- |
| Raise `lease_ms` | `outside/upkeep.py` |
| Bring back a majority of etcd | `procedures.rs`, new |
| Free some space | `bad_input.rs` |
| Drain a node whose disk is full | `procedures.rs`, new |
| `restore this disk`: put the files back | `bad_input.rs` |
| `restore this disk`: start the node with another copy | `procedures.rs`, new |
| `could not be read back`; `a copy keeps failing` | `outside/disks.py` |
| `not stopping yet`: free some space | `bad_input.rs` |
| `not stopping yet`: drain the node, or signal again | `procedures.rs`, new |
| `OOM` from receipts | `gateway/receipts.rs` |
| A wrong clock | `outside/upkeep.py` |
| Put a missing store back, or delete all the data | `procedures.rs`, new |
| Put the newest store back | `procedures.rs`, new |
| `waits for witnesses` | `procedures.rs`, new |
| A wrong disk; a second node with one disk or id | `wrong_disks.rs` |

Every procedure that the guide had worked as written, except `rewind` where all machines have the same `data_dir`. The guide had no procedure for an upgrade, and did not
say that some copies of a cluster need a rewind. [Journal 92](92-a-second-hunt-for-lost-data.md) has those.

Thawing a disk that a killed worker is stuck in has no test of its own, since a test that failed would leave a frozen file system behind. It was tried by hand, and worked.
`outside/` and `deploy/test.sh` need root, and are not part of `.ci/run`.

**A test that was wrong.** The drain of a node that is `not stopping yet` first used a shard of one small key, and failed once in ten runs because the node simply stopped. The worker frees a few
blocks by itself, and the shard fitted in them. In 24 more such runs the data always came back. The shard now holds a mebibyte.
