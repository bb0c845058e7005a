# 821. What a lost machine still took

Mirrors spare the other machines' work. A machine's own sessions still lose what it answered and its mirror lacks. That was much more than a round trip's worth in two cases.

Each trial had six nodes in three zones on eight busy cores, 187,200 native sessions, and the main job's mix at 100,000 a second. No answer was wrong.

## A machine that only its clients can reach

It went on answering until its lease ended. Holding replies does not help, since they leave after 10 ms.

Once its mirror has been late, it now answers nothing while no distant machine has been heard for 10 ms, and any gap that it grants. With three zones or more, a distant machine is one in another zone. A piece from such an owner, an answer from such a mirror or a grant of a lease ends that, and it asks for a grant at once. Refused requests run at the next owner.

| Two such faults | Sessions that lost anything, each time |
| --- | --- |
| 379a4245 | 4.5% |
| With every reply held | 4.5% |
| A first rule | 0.07% |
| Now | 0.13% |

The first rule counted any machine, and looked only at the moment when the mirror became late. On 128 machines, cutting off a zone of 42 still cost 10% of sessions an operation. We found two holes by reading: a zone's machines become each other's mirrors, and on a slow network something is always still on its way at that moment. The simulator has the zone. The rule has not been run on many machines since.

We did not refuse whenever the mirror is late. One paused machine would then stop a second for 40 ms or more, and an overloaded mirror would keep shutting its owner.

**The cost.** On a quiet cluster, a mirror that pauses makes its owner refuse for one renewal of the lease in every 10 ms, until it has another. A machine that can hear others, and cannot be heard, still answers for a lease.

## A kill while the mirror is behind

Kills at full load cost from 0 to 12,185 sessions an operation ([790](790-the-main-job-while-machines-are-killed.md)), and the worst round had a p99.9 of 48 ms. We guessed that a mirror's worker had stalled. Two things then lose what its kernel could have kept:

- With sixteen frames unanswered, the owner kept the next ones in its own memory. It now sends them once a millisecond all the same, up to 4 MiB.
- The mirror's first answer drew a reset, and it closed the link with frames unread. A link that is reset is now read to its end.

| Three kills | Operations lost in all |
| --- | --- |
| 379a4245, with a prompt mirror | 0 |
| 379a4245, with the mirror's worker stopped for the last 30 ms | 1,190 |
| Now, with the same stop | 2 |

So a stall reproduces the loss. We have not shown that it was the cause in those runs, nor timed the two changes apart.

## What is left

1. Cut off a zone on many machines again, and count false refusals there.
2. Stop a machine that hears others and cannot be heard. That needs a round trip as the sign.
