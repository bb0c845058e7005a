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
- S3's refusals may quote the request's headers, with the key's id and a session's token. Only their code is kept.

## Restoring

A backup and a cut are both a `Source`, and load through one path. A backup is verified before the cluster is touched. An archive is read once, since its log may be ten times its data.
If it proves damaged, the restore deletes what it wrote and opens the cluster again. `--shards` verifies first, since it destroys keys.
Each old shard is rebuilt by itself and then sent key by key, so a flush in one cannot touch its neighbour's keys.

## Changes

A rename logs no value ([entry 882](882-a-rename-is-one-effect.md)). Printing `changed` for the new name would cost nothing, but a ledger would lose a wallet's balance. So the first rename in a shard loads that shard, and it is kept current from then on.

## Checking

`chaos --restores N` keeps an archive, restores N moments into clusters of random shapes, and holds each against the history (`checker/restores.rs`).
Its first runs found 5,528 "chains in part", which were the checker's mistake: a repeated `CHAIN ONCE` pushes its original's id.

## Tests changed

The case of A196 gave `s3://` and `file://` as URLs that must be refused. They now work, so it gives `gs://` and `ftp://`.
