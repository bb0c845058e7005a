# D178. Leftover files make a needed rewind refuse the newest store

An independent check of the fixes found it on b2099de7. A124's fix caused it: b27e8722 holds.

- **Promise:** recovery.md: with one copy and two witnesses, rewind after a lost disk. "Its shards stay out of service, and the rest serve."
- **Trigger:** two nodes. The blackout that takes node 1's disk comes just after shards have moved to it, before node 0 has deleted their files. In an idle cluster that window was 0.3 s.
  `status` advises a rewind, and the command says "Rewound". The coordinator then exits over and over: "put a newer store in its place ... shard 4: it has since moved to node 0". It moved *from* there, and there is no newer store. A second rewind changes nothing, so the sound shards never serve.
- **Cause:** crates/coordinator/src/log_checks.rs:77 takes any file of the shard on another node for a later move. Such files are deleted only with a leader's consent.
- **Proposed fix:** refuse only if that node's mark is later than the store was before the rewind, since a shard cannot otherwise have moved there since. At least name the way out in the message.
- **Repeated:** 4 of 4. With the files deleted, 0 of 2. On b27e8722, 0 of 2.

**Fix.** As proposed. The rewound store notes the mark of the record that it began with.

**Test.** `D178_leftover_files_make_a_needed_rewind_refuse.py` in `tests/bugs/cases`.

**Cost.** Leftover files still make it refuse if a witness got one change ahead of the store. The message names the node that has them.
