# Moving today's files into the crates of e20c5aa

## The problem

496776a has about 300 fixes that e20c5aa lacks, and e20c5aa has the [better layout](170-the-layout.md). Both grew from 253b789. A trial merge had 742
conflicts in 237 files, most of them only because a file had moved or a word had changed.

## Options

| Option | Verdict |
| --- | --- |
| Merge everything at once | Nothing could land until the last conflict was settled, and a lost fix would hide among the moves |
| Replay the fixes on e20c5aa | 1,770 lines of them are in files that it deleted |
| **Move and rename first, with no change of behaviour, then merge crate by crate** | Chosen. Each later merge compares like with like |

## What we did

One commit moves the files and mends the imports. A second renames the words, by a script that tells identifiers from prose. `tidemark sim --seed 77 --seeds 300`
prints the same counts before and after, in both modes.

Three things could not just move:

- The messages between a log's writer and its copies were in `log`, which made every client depend on the disk engine. They are now `proto/copy.rs`.
- The coordinator's stores do I/O, so they went to `node/stores`. Only their trait stays with the state machine.
- The worker and the coordinator shared the texts of their problems, and the ticket of a disk job. Both went to `proto`.

## What kept its old name

The directory `spool` is stored data. `Switchboard`, `Reactor::use_couriers` and `--couriers` are in the documents of 496776a, and a new name would gain their users nothing.

## What went wrong

Fixes that were begun before the move had to be carried across it. Git follows the files, but every block of imports conflicts. It would have cost less to move first.
