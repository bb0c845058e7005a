# 362. The supervisor follows passwords, users and certificates

Each process read the files in its own time, and only its own memory had the last good contents (C22 to C24, D132). Certificates were read once (D133).

**Options.** None was timed.

- Keep a copy of the last good files on disk. It spreads secrets, and a start would wait for a disk.
- Shared memory that children poll. It gives no way back for an edit, or for word that a change has been taken.
- The first contents in a child's orders, and then a socket. This was built. It costs two threads in each child, and two in the supervisor for each.

An edit is answered once every gateway and worker has it. So it gets `INDOUBT` while one of them or the supervisor stays paused, where it used to say `OK` too soon. Later edits still take effect in the others.

A child skips to the newest revision, and a gateway's thread looks only when it next turns. So waiting for all does not by itself end a deleted user's connections, and each user also has the revision that made it.

**A file that keeps changing.** Taking a file at once when its inode is new seemed right, but some editors make a new, empty file and then write it. So two readings must still agree, and the gap shrinks from 200 ms to 1 ms while they differ.

**Certificates.** A set is good if its own authority accepts it today under the name `tidemark`. Also demanding that the last authority accept it would protect an operator who replaces both on one node. But it would leave `status`, which reads the files, unable to reach a cluster where that was done everywhere. The guide gives three steps that are safe.
