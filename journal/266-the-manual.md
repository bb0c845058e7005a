# 266. The manual

**Problem.** README.md and docs/ had 49,000 words by `wc -w`, beside the 5,900 of the generated `commands.md`. Each bug fix had added a sentence where its subject was, so rules, reasons, procedures and past runs were mixed.
The same fact often stood in three places (`contract.md`, `gateway.md` and `mechanisms.md`), and a fourth in the code. The aim was about 15,000 words, with no fact lost.

**Options.** These were argued, and only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Tighten each page where it is | No link breaks | The duplicates stay, and so does the habit of appending |
| A short guide in front of the old pages | Quick, and loses nothing | More words than before, and the riddles remain the reference |
| Give each fact one home, by who needs it | A reader meets only what concerns them | Links move, and each cut must be checked |

**Where things went.**

| Kind of fact | Its home |
| --- | --- |
| What an application can rely on, and limits that no fix removes | `contract.md`, which absorbed half of `guarantees.md` |
| What an application should do | `clients.md`, in place of `gateway.md` |
| What an operator does | Numbered steps in `operations.md` and `recovery.md`, with `configuration.md` and `monitoring.md` for look-up |
| An internal rule or bound | Its module's header, or the comment on its constant. `mechanisms.md` is gone |
| A past run or verdict | Journals [266a](266a-runs-of-the-checks.md), [266b](266b-runs-on-many-machines.md) and [266c](266c-figures-of-earlier-builds.md), word for word |
| A step for one upgrade | `CHANGELOG.md` |

**What we found.** We expected to move most of the 10,757 words of `mechanisms.md` into headers. Read beside the headers, constants and comments of the state machines, nearly all of it was there already, and clearer.
21 headers gained about 1,200 words, such as the steps of a rollback and the table of when a worker is given up on. That comparison was made by reading, so a small rule may have been missed: both old pages are at b3ba1c0e.

The old page on performance gave Redis a peak of 2.06M a second, which [journal 190](190-redis-and-valkey-again.md) had already shown to understate it. The manual now gives 190's figures.

**What was checked.** The tutorial was followed on a real cluster, and so were etcd's `enable-grpc-gateway` and the steps for its `NOSPACE` alarm. Every message, alert and metric that `monitoring.md` quotes was found in the code or in a scrape,
and the settings' defaults were compared with `config.rs`. The other procedures were reworded and not run again, though `crates/cli/tests/procedures.rs` follows them. `.ci/links` keeps links and anchors whole.

**The miss.** The manual has about 22,000 words by `wc -w`, or 20,000 without the tables' bars, and not 15,000. What is left is mostly look-up that users need and code cannot hold: the contract, 72 numbered promises, the
remedies and the known issues. Cutting further would have lost facts. The part to read straight through (the README, tutorial, design, clients and tour) is about 7,700.
