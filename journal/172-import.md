# Importing from Redis

This is not on the main job's path, so the options were compared on paper.

| Option | Against it |
| --- | --- |
| Act as a replica, and parse the RDB stream | It follows a live source exactly. But it needs a parser for every RDB version and encoding, and hosted services refuse `PSYNC` |
| `DUMP` and `RESTORE` | The same parser |
| **Ordinary commands, at both ends** | Chosen. A source that is being written never quite matches, so the last pass needs its clients stopped |

Both ends speak one protocol, so one reader turns a key into the commands that would make it, in a canonical order. Copying and verifying are then the same
pass: write whatever differs. Writing to the durable port means that a verified key is committed, with no further step.

The awkward case was a stream entry that is pending in a group but has been deleted. `XCLAIM` will not make such an entry, so the import adds a placeholder, claims it
and deletes it.
