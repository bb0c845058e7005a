# Reading the tree

The tree was meant to shrink. It had 65,930 lines of Rust at the first release (13c9553) and 119,905 at 2a5c600. So someone new to the code read
it, to remove what was dead, written twice or obscure, without changing what it does.

**It did not shrink.** These changes added 2,154 lines of Rust and removed 2,017, since each new file needs its own imports and opening comment.
Other work that landed beside them added about 2,600 more.

| | 2a5c600 | c3e6c7d |
| --- | --- | --- |
| Lines of Rust (`git ls-files '*.rs' \| xargs cat \| wc -l`) | 119,905 | 122,658 |
| Import cycles between files | 14 | 8 |
| Files of over 500 lines | 10 | 10 |
| The longest that is not a test | `worker/src/lib.rs`, 649 | `store/src/db.rs`, 556 |
| Pairs of places that share six lines or more to the letter | 17 | 19 |

Four long files were split, and three of them are now under 500 lines, but other work took three more past that. Of the 122,658 lines, 45,292 are in test files,
examples, the fuzz targets, `verify` and `bench`.

## The wrong guess

We expected that much of the growth was left over from replaced designs. Three searches found almost none.

- **Unused public items.** The compiler does not report these in a library. Marking every `pub fn` and `pub const` as `#[deprecated]` and building
  every target makes it list each use. Three accessors had none. They are gone, with a counter that only one of them read.
- **Dependencies, flags and scripts.** One dependency was unused. No flag or script was: some examples are run only by hand, but journal entries cite them.
- **Repeats.** Of 152 pairs of similar places, 135 were alike only in shape, such as tables of commands. Most of the rest are imports or signatures.
  Two test helpers had been written several times, and now have one copy each.

So a tree that is much smaller would have to lose features or tests. That is not a choice for a clean-up to make.

## What changed

| Where | What |
| --- | --- |
| `gateway` | A cycle through 13 files is broken. Handlers no longer share files with the state of a conversation |
| `worker` | A shard's own parts moved out of the components that use the shard, which ended a cycle. The routing of messages left `lib.rs` |
| `coordinator`, `command` | One small cycle each is gone |
| `runtime`, `client-core`, `proto`, the simulator | Files that held two ideas are split |
| `log` | "Tail" meant two things. The writer's kept blocks are now `Retained` |
| `outside/` | Errands, shifts and crowds are tasks, migrations and large clusters |
| Errors | Those of the coordinator, and nine others, now say what to do |
| Documents | The README explains chains once. The reference pages and the glossary match the code again |

An earlier search and replace had turned "heir" into `migration_target` even where it meant something else. Those names are corrected.

## What stays, and why

- The names of the outside check's shapes and sessions, though some are private words. They are part of its seeds, so new names would draw other faults.
- `spool` on disk, `patience` in the Python and TypeScript libraries, and `client/src/old_names.rs`. Users already have them.
- Eight cycles, each inside one crate: two in `store`, and those in `script`, `log`'s replica, `bench`, `import` and `verify`. The two in `store` are on the request path.

## That nothing else changed

The simulator prints every frame of a run, so two builds can be compared exactly. At 7dbb8c5 and ca9104a, between which lie the changes to the gateway, worker,
coordinator, log and client core, we ran

```sh
tidemark sim --seed N --on-crash MODE --trace --trace --trace    # odd seeds add --chains --scripts --queues
```

for seeds 0 to 49 in both modes. All 3,336,652 lines were the same, leaving out each run's first, which prints an address, and its last, which prints the time taken.
That does not cover the runtime's sockets or the later commits, which have only the ordinary tests. Speed was not measured. Code on the request path was moved or renamed, and its logic was left alone.

## How much was read

| How | What |
| --- | --- |
| Every line but the tests | `dpr`, `worker`, `coordinator`, `client-core`, `gateway` and `log`: 32,395 lines |
| Most | `proto`, `membership` and the runtime's hub |
| Only the comments | `store`, `node`, `cli`, `client`, `command`, `import`, `script`, `verify`, `bench` and most of `runtime` |
| Only searched | The tests, `c`, `clients/`, `scripts/` and `outside/` |
| Documents | The README, the changelog, and the pages on architecture, design, mechanisms, the gateway and `bench`. Of the page on commands, only the prose |

That is under a third of the Rust line by line. The links and flags in all the documents were checked against the tree by a script.
