# 277. The last check of the promises

After the last fixes, three checks ran once each on an optimised debug build of 73a32772, by someone who wrote none of the product. They ran side by side with the full CI, at a load average of 125 to 240 on 32 cores.
**None found a lost commit or a wrong answer.** E3 is still there, as listed. **So is E75, which was thought fixed.**

| Check | Result |
| --- | --- |
| The check of P1 to P72 that is kept outside this repository, unchanged | 32 of 34 shapes and cases held, and none was vacuous. The other two broke P12 with one copy, which is [E3](bug-E3-one-stalled-disk.md). 53 promises held, and it does not check the other 18. The widest loss was 898 ms |
| `outside/run.py features`, seed 1 | All eight runs passed. `bench` checked 11.6 million answers beside them, and the widest loss was 894 ms |
| The scripts of earlier bugs, also kept outside, unchanged | 112 of 121 held. E3's failed, and eight could not set their scene. An earlier run had 117 |

## The eight scripts

None of these counts as held. To find each cause, a copy that printed more was run, and then, where that was easy, a copy with another scene. The scripts themselves are unchanged, and the copies were not kept.

| Bug | Why the script could not tell | Earlier builds | The copy |
| --- | --- | --- | --- |
| D5 | Its opening burst of 60 MB got `INDOUBT`. That is [E75](bug-E75-window-times-out-a-burst.md), a real fault | Holds on 496776a, but not on b3ba1c0e | Eight of ten bursts failed. D5 itself was not reached |
| B1 | A node that is cut off twice now counts as sick, and got its shards back after 42 s. The script waits 20 | Not tried | With a longer wait there was no stale read. The script's first two scenes had none either |
| B7 | Of two nodes with one copy, one has a frozen disk. The cluster now waits for that witness, so no rollback is told | Holds on 496776a, but not on b3ba1c0e | Holds with three nodes: 895 ms were lost. The busy client sent only 90 commands, so that is weak evidence |
| D3 | One of two nodes is stopped, and the cluster now waits for it | Not tried | Holds after `accept one-witness` |
| D2 | It waits for a write to get `TRYAGAIN`, where the contract now gives `INDOUBT` | 496776a gives `TRYAGAIN`, and b3ba1c0e does not | Holds if either is accepted |
| A4, one of three | All three nodes restart and one stays away, so the cluster waits for witnesses | The same on 496776a and b3ba1c0e | It waits with etcd too. Not checked |
| C3 | The worker does not run the request that its control writes by hand | The same on 496776a and b3ba1c0e | Another stamp did not help. Not checked |
| C6, one of two | The worker closes the link at its hand-written `Subscribe`. The messages have been numbered anew, which is the likely cause | Holds on 496776a, but not on b3ba1c0e | The new number alone did not help. Not checked |

## E75

A guess, from reading only: writes may pass the window for one `max_loss` after the first does. A gateway starts the end of a long pipeline later, so those writes may near their deadlines after that second is over.
Every write that failed was among the last 17 of 60.
