# D201. Pauses mislead a leader about who loses large packets

CI found it, when [D176](bug-D176-with-relays-a-leaders-zone-loses-large-packets.md)'s case failed on a loaded machine with no shard serving and no leader answering.
The causes below come from the logs of runs whose processes were all stopped now and then, and from the simulator. The second gives CI's symptom.

- **Promise:** the contract's "Progress", and "A sick machine loses its shards".
- **Trigger:** the leader's zone loses large packets, while machines pause briefly. The last two causes need no pause.

| Cause | Fix | Story |
| --- | --- | --- |
| The leader forgot lost probes in any pause of a lease, and began its three seconds again. That took up to 27 s | Its own pauses do not count, and a node may say nothing for two leases | `…gives_way_though_every_machine_keeps_pausing` |
| After a pause the two sick machines could be heard first, and were then "most nodes". Each sound successor gave way in turn | It counts every node heard in its last three seconds of listening | `a_sound_leader_stays_though…` |
| Lateness towards an only hearer was excused only if another worker had named that hearer first. A sound machine then filled one of the two places for 30 s | Naming a hearer also excuses earlier reports | `a_new_leader_blames_no_machine_for_its_only_hearer…` |
| A machine is evicted once. Just after a pause that left out the shards whose other copies had yet to be heard: 11 or 20 of 42 | They go too, unless those copies are lost or sick | `a_sick_machine_also_loses_the_shards…` |
| A leader never gave way while it heard every owner, and with few shards their reports are small. It still led after 40 s in 14 of 24 seeds | It was undone, and is open as [D206](bug-D206-leader-that-loses-large-packets-stays.md) | `…gives_way_though_every_report_is_small` |
| A sound machine was blamed for not reaching the zone's two | It was undone, since it caused [D204](bug-D204-sick-leaders-machine-keeps-its-shards.md). No seed shows this without the fix above | `a_new_leader_blames_only_the_zone…` |

**Measured.** With every process stopped for up to 1.2 s about every two seconds, D176's case failed 3 times in 12. Before the fourth fix, but with the first three, it failed 2 times in 32, both by the fourth cause. With all six it held 20 times in 20.

**The cases.** Those of D147, D148, D176, E144 and E145 assume that the other machines are sound. Starved of processors they are not, and the contract keeps none out "if half are as slow".
So these cases now run ahead of other work, as the chaos runs do. No priority helps in a stall of the whole machine, so E144 and E145 give no verdict if they fail and the kernel's account shows
a sound machine held up for a lease in sixteen. No limit has changed, and all five still fail on 0.2.0.

**A wrong guess.** A slow etcd alone does no harm: 6 of 6 runs held with it stopped nearly all the time.

**Not changed.** A stopped node's copies are made again after five seconds of its silence, and each pause of the leader's starts those again. Under such pauses E144 at times cannot set its scene.
