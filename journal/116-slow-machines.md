# 116. Slow machines, and machines that only looked slow

**The problem.** At `13c9553`, delaying one machine's packets by 100 ms took everyone's commit p99 from 78 to 560 ms for as long as it lasted. At 300 ms its shards answered nothing, and `status` said healthy.

| Evidence of slowness | |
| --- | --- |
| How late a worker's reports reach the leader | Argued. A slow leader or relay would blame everyone, and a hot shard is late too |
| How long copies take to acknowledge | Argued. It mixes the disk with the network, and an idle shard shows nothing |
| Round trips between workers, judged by the best of three | Built (`e5e88a5`). [design.md](../docs/mechanisms.md#slow-machines) has the rules |

## The faults, on 16 machines

AMD EPYC virtual machines with 4 cores and two workers, in three zones, with etcd on three more. Four load machines offered 3M operations a second from 3M sessions.
With no fault, reply p99 was 16 ms and commit p99 58 ms. Each fault was injected once, but the last twice. The build was `b380408` with the first cure below.

    python3 scripts/machines … start --workers 2
    python3 scripts/machines … load NAME --sessions 187500 --rate 187500 --threads 2 --seconds 112    # and `check` beside it

| Fault | Target | Measured |
| --- | --- | --- |
| Packets delayed 100 ms | No rollback, and commit p99 under 150 ms within 5 s | **2.8 s**, no rollback. It peaked at 332 ms |
| Delayed 300 ms | Its shards answer within 3 s, and it is named | The longest reply took **2.86 s**. No rollback, and `status` named it |
| A fifth of its packets lost | As for 100 ms | **3.6 s**, no rollback. Commit p99 peaked at 121 ms, and reply p99 at 442 |
| etcd's leader cut off | No reply waits | Reply p99 stayed at **10 ms**. Commit p99 was 221 ms for a tenth of a second |
| A machine destroyed | All shards answer within 1 s, and under 19% of sessions lose operations | 17.8% and 18.7%. **The time was missed:** the longest replies took 1.43 and 1.93 s |

Each machine got its eight shards back over about five seconds, beginning 16 s after it was mended. The history checker found no violation in 2.3M operations.
After the first destruction, two of the eight shards were given to the copy that lagged behind the cut, and had to be loaded again on the other.

## Fifteen false alarms in five minutes

On 16 machines of one core, with no fault, the leader emptied fifteen. They were 90–100% busy with our own load, so packets queued for the core, and 13–36% of probes came late.
Each one's shards filled the next, and reply p99 reached 0.8 s. The simulator has no queue for a core, and had shown nothing.

The rule had excused only a long turn of the event loop. But the loop had about a fifth of that core, and the kernel's work on its packets most of the rest.

| Option | |
| --- | --- |
| Wider margins | Argued. Real loss of a fifth showed as 20% late, which is inside the false alarms' range |
| Judge loss only while the usual machine is quiet | Argued. The machine with the hottest key would still be emptied, and then the next |
| Count the kernel's retransmissions | Argued. It would cure only the rule for loss, and three of the alarms were for the median |
| Excuse 45 ms while the worker's own work fills the machine | Built. Full means under 15% idle, with the worker using 15% or more. Other programs that made it wait 50 ms would leave it less |

On the machines of 4 cores there were then three more, each with 12–14% late while the generator loaded its players as fast as it could. So an event loop that uses three quarters of a core is excused as well.
The cost is that loss on a machine that is already full goes unnoticed, unless it delays most probes by 95 ms.
