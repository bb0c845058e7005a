# A615. `accept no-etcd` overwrites etcd's note of later commits

**Fixed.** An independent tester of the leader found it in 0.4.0. It is the rest of A86.

- **How it showed.** Under heavy commits etcd had only its note that the witnesses were ahead. The nodes started from snapshots while etcd was down, and an operator accepted that. When etcd came back the leader wrote over the note, and a confirmed write read as its old value.
- **Cause.** The note named only an edition, which any later term outranks. The leader that went back to etcd did not read it at all.
- **Fix.** The note now names its change as a commit. Most witnesses had accepted that, so every true successor has it. `disputes::shown_by` alone says which commits a store shows, and the returning leader, the judge and the claim all ask it.
- **A wrong first step.** A leader that had left etcd for a moment took its own note for another history's, and stepped down, since its record in memory lags too. Two stories of takeovers showed it. It now counts the note in memory.
- **Cost.** About twenty bytes more in the note. 0.4.0 ignores them. Its own notes name no commit, so they only hold a claim back, as before.
- **Test.** The case `A615_etcds_note_of_later_commits_is_overwritten.py`.
