# One generator, three clients

**The problem.** The main job's figures came from a low-level API that no application uses. The generator could not simply be pointed at
another client, because it leaned on two things that only that API shows: where each operation ran, and the cut. With them it timed every
commit, and knew what a rollback had taken.

**The options,** argued and not raced.

1. *Look inside the tokens, and follow the cut on a native link.* Nothing else would have changed, but the result would not be what an
   application can get, and commit times would leave out the gateway.
2. *One journal for each thread, trimmed by a probe that reads every shard and waits for its commit.* Writes would be sequential, but entries
   that straddle a rollback and a log-out need their own bookkeeping.
3. *Each session keeps its own recent effects.* Chosen. By promises 2 and 5, an operation is safe once a later one, sent over `--max-loss-ms` after
   its reply, has been answered. So a session keeps about a second of them. It costs two more cache lines a session.

Commits are timed on a sample, by having a session wait. A session that waits may hasten its commit, so these times are those of an application
that asks, and are not comparable with the low-level client's.

**What is weaker.** The bounds of journal 87 hold within a world-line, and a token does not show its own. When such a check fails, the generator
asks whether there has been a rollback, and if so it counts the answer as unchecked. With no rollback, every check is as strict as before.
