# 980. The archive's format, and reading it

Issue 78 asks for a restore of any second, and a feed of changes. [Entry 970](970-writing-the-archive.md) has the writer.

## The format

Each node uploads one object a second for all its shards, so a shard's log is scattered over thousands of objects. Something must say where. These were reasoned, not built:

| Option | Why not, or why |
| --- | --- |
| Each object has a table of contents | A restore must read every object's table before any data: 3.6 million requests for an hour of 1,000 nodes |
| Each run names the run before it | No index of runs, but a shard is read backward, one round trip for each second of its log |
| **The index's entries name the runs** | An entry grows with the shards, but a restore reads only entries, and then ranges that it can ask for together |

A reader walks back from the cut's position, as a copy's load does, and checks each block against the log's own hash chain. So a wrong index can cause a refusal, and never a wrong state.
Entries lie a thousand to a folder. Either end of a day's 86,400 takes two listings, and a time takes about 17 reads.

The first format had a fuzzy snapshot with a begin and an end. The writer only ever stores a copy's snapshot with the log after it, so that went before the fixture (`crates/archive/tests/format-1`) was made.

## The store

`object_store` has `aws-base`, `reqwest` and `ring`, and no second TLS provider. A backup to S3 passes through a temporary directory, since a rollback cuts its files short and a restore reads them three times.

- With no variables at all, the crate guesses Amazon's `us-east-1` and the machine's role. We refuse unless a region or an endpoint is set. No test covers that refusal, since its failure would send requests to those.
- S3's refusals may quote the request's headers, with the key's id and a session's token. Only their code is kept, and the crate's own log is off. The parser of arguments also quoted a refused URL, with any password in it.
- The crate ends any request after 30 s. With hundreds of megabytes asked for at once, that would fail every restore over a slow link, so it is now 30 s of silence. That was reasoned, and not staged.

## Restoring

A backup and a cut are both a `Source`, and load through one path. A backup is verified before the cluster is touched. An archive is read once, since its log may be ten times its data.
If it proves damaged, the restore deletes what it wrote and opens the cluster again. `--shards` verifies first, since it destroys keys.
Each old shard is rebuilt by itself and then sent key by key, so a flush in one cannot touch its neighbour's keys.

## Changes

A rename logs no value ([entry 882](882-a-rename-is-one-effect.md)). Printing `changed` for the new name would cost nothing, but a ledger would lose a wallet's balance. So the first rename in a shard loads that shard, and it is kept current from then on.

## Speed

One busy machine, a build with assertions, files in memory. The main job ran at 500,000 operations a second for 16 s, on 16 shards with 1.2 million keys.
Its backup had 98 MiB. Its archive had 343 MiB, all of it log.

| | Time | Processor time of the command |
| --- | --- | --- |
| `restore` of the backup, three runs | 2.42, 2.83, 2.15 s | 1.3 to 1.5 s |
| `restore` of the archive, in turn with those | 1.90, 1.91, 1.75 s | 3.9 to 4.1 s |
| `restore --check` of the archive | 0.9 s | 1.0 s |
| `changes`: 13.3 million lines, 1.76 GB | 6.3 s | 6.3 s |
| `changes`, with a `--match` that nothing passes | 1.5 s | 1.5 s |
| `promote`, with its follower running | 0.23 s | |

So an archive is as quick only because eight shards are replayed at once. On one or two cores it is slower, by the length of its log.
Sending to all shards side by side showed no gain for a backup (3.8 to 4.2 s, against 3.3 to 4.3 s for a release build of 35db004a). It stays because a standby's effects go to every shard at once.

## The standby

A standby is a restore that does not finish. The coordinator already records that, closes the cluster and stops its expiry, so it needs almost no server code.

| Question | Choice | Instead of |
| --- | --- | --- |
| How do changes reach shards of another shape? | The follower divides the log's effects by key | Keeping every old shard in its memory, which is the whole data set again |
| A flush of one old shard's slots | It loads the newest cut whole. After a flush that is usually small | A new kind of request that walks a shard for some slots |
| Where does `promote` learn the URL? | From a key of the standby that the follower rewrites four times a second, named after the restore's random id | A new field in the stored record |
| Who opens the standby? | The follower, which has the open chains in memory. If its key stops changing, `promote` restores the last cut itself | Storing chains' receipts in the standby |

One thread took 1.9 s of processor time for that run's 8 million operations and its load. That is too near to six million a second, so the old shards are divided among up to eight. Nothing was run at that rate.

## Checking

`chaos --restores N` keeps an archive, restores N moments into clusters of random shapes, and promotes a standby that has followed the run. It holds each against the history (`checker/restores.rs`).
Its first runs found 5,528 "chains in part", which were the checker's mistake: a repeated `CHAIN ONCE` pushes its original's id.
Nine runs since, with about 120 faults, restored 53 moments and promoted three standbys, with no violation. None met a gap.

Ten switchovers ran under counters and chains, eight of them after a first attempt had been killed at a random moment. None lost an answered write or a coin. With the follower killed too, the service was closed for 5.3 s, most of it `promote`'s wait to be sure of that.

Reading by the writer's author found that `changes --from T --follow` printed cuts from before a time that was yet to come. It now waits for the index to reach that time.

Another reader closed both clusters for good. `promote` trusted any follower that was alive, so it made the mark while that had yet to meet a damaged object. It now waits until the follower has applied the last cut, or else reads that cut itself.
If the old cluster still writes, the cuts that it adds meanwhile are not checked first. Should one of those be damaged, `restore --at` opens the standby.

The same reader had a standby lose a shard, and gave that up. The follower went on, and `promote` opened a cluster that lacked a quarter of its keys. A plain restore could have done the same.
Giving up a shard now changes the id of a restore that is filling the cluster, so that one stops and the next starts from nothing. A restore also stops if its cluster's history no longer has its last commit, as after a rewind. That second case was not staged.

`object_store` panics at an endpoint with no scheme, or a key that ends in a newline, so the variables are checked first.

## Tests changed

The case of A196 gave `s3://` and `file://` as URLs that must be refused. They now work, so it gives `gs://` and `ftp://`.

## What is left

1. A follower that is run again loads the newest cut whole, and so does `promote` without one. They could go on from the last cut that the standby committed, if chains' receipts were read back from the archive.
2. A follower ends if its standby rolls back, or if the store fails partway through a cut.
3. A restore is one process, and holds in memory each run that its entries list since the oldest snapshot. A made-up index of 8,000 busy shards had entries of 597 KB, and planning from 600 of them took 2.2 s and 726 MB. One idle shard can make that six hours of entries. The largest real archive that was read had 1,024 shards.
4. A backup to S3 needs room in `TMPDIR`, and one that is killed leaves its files there.
