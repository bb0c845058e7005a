# A broken path blames neither end

Four files each turned a failed link into blame: of the host (`ailing.rs`), the owner (`cut_off.rs`), the named worker (`reach.rs`) and the witness (`marks.rs`). One's verdict became another's evidence.
So a zone that half failed could have the sound machines emptied into it, confirm writes alone, and take them with it ([A603](bug-A603-cut-off-gateways-drag-every-shard-into-their-failing.md), [A604](bug-A604-a-zone-that-fails-by-halves-takes-confirmed-writes.md)). About ten functions also defined a working copy, and most forgot its disk.

`leader/health` now answers all three questions: who may take work, who is gone, and which copies work. It sees only the view, the roster and what owners have said, and not the leader's `Context`.

## Whom to leave out

`models/broken_paths.py` tries every set of broken paths that touch one zone, in six layouts.

| Choice | Outcome |
| --- | --- |
| Each machine that two others name, as before | Leaves one zone of `aabc` |
| The most named, again and again | Leaves out three machines for a zone of two |
| The fewest, whatever their zones | Leaves one zone of `aaabc` |
| **The fewest that leave two zones, from each end's zone and the greedy choice** | Holds |

## Where the proposed rule was changed

A review proposed that owners and new copies go only to the core, and that no answer from a standby confirms nothing. These changes were argued from the existing stories, and not timed.

| Proposed | Built | Why |
| --- | --- | --- |
| Always leave the cover out | Only while the core has room, unless a shard cannot commit or be reached | One cut of three machines would put half as much again on the others, where a tunnel costs no memory |
| One end of a path | Both ends of a lone path, if gateways miss both and there is room | The other end's gateway would need a tunnel for as long as the cut lasts |
| New copies only in the core | Wherever their owner reaches, the core first | With three machines, the one that is left out is the only place for a third copy |
| A silence that no standby confirms is no loss | It is one after 1.2 s without any answer, if most witnesses still answer | The last zone must go on once the others have no live machine, and with them no standby. That would need an operator's order otherwise |
| A leader in the faulty zone gives way | Only if a standby hears more, as before. That was too little ([D830](bug-D830-a-leader-in-the-faulty-zone-keeps-the-lead.md)) | Its workers' paths do not hinder it, and its successor would have to find the table out again |

The fourth is safe for a fault of one zone. If the leader hears any machine outside its own, the roll call gets through. If it hears none, it has no majority of witnesses.
It is not safe after a zone is gone, if nothing passes between the other two and one of them has most witnesses. No observer in that zone can tell this from a second loss.

## What the simulator lacked

Its faults ended within four seconds, and a copy is condemned after ten. `--half-broken` cuts a zone one way or both, by port or by packet size, from some machines or all, steadily or in fits, or hangs its disks. It does so for up to 25 s, and then takes the zone away.
It also had no trial writes, so an idle hung disk never showed. And its store fails within a second where etcd's client takes five, which hid [D607](bug-D607-a-leader-cut-off-from-etcd-stops-all-writes.md).

Its first 1,500 seeds in `--on-crash recover` found three more flaws, none of which the model could show:

- While only some newcomers had the record, those alone became witnesses, and one zone had half. Every group is now checked, wherever it came from.
- A leader that was cut off with the largest zone took the standbys' silence for a loss. It could announce nothing, but the store might have passed that decision on. It now needs most witnesses to answer.
- A shard that had loaded waited for ever if its only other zone was one that the leader did not hear. It now tries another copy.

## Cost

A failover of a dead machine waits for none of this. Writes stop where they used to go on in one zone. A new leader still starts with an empty table, and takes three seconds to fill it, but meanwhile moves no shard across a path that is suspect.
