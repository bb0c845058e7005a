# 731. No clock, and no count, orders two histories

**Problem.** Two exceptions let a record overwrite commits that it lacked. A rewind gave up whatever was dated before it ([A149](bug-A149-rewind-under-a-fast-clock.md)).
A disk of 0.2.0 was evidence only if it had made two more changes than the upgraded record, though counts of two histories say nothing of each other ([A158](bug-A158-snapshots-that-ran-on-0-2-0.md)). Both existed to spare an operator a question.

| Option | Verdict |
| --- | --- |
| Have the first claim note the witnesses' eras, as A27's fix did | That claim cannot tell commits from before the rewind from those after it, which is A149 |
| Have the command ask the other machines | Argued. Every node is stopped |
| Have a disk of 0.2.0 show its last two commits | Tried earlier, and not kept. See A158 |
| **Delete both exceptions, and ask** | Chosen |

**The mechanism.** Each claim begins an era with a random id, and a rewind needs every node stopped. So whatever is committed after a rewind is in an era that it cannot have read.
The command stores the ids of all the eras in the store, in `--from`, and in its machine's records and notes, as `rewound-eras`. Commits of those are given up, and any other is a dispute. `GivenUp` and `Inherited` are gone.
A rewind by 0.2.0 or 0.3.0 gave up the eras in its entry `given-up`. The store's format stays 7.

A time is still compared, but can only add a refusal: for a disk of 0.1.0, which names no commits, and for a record whose first commit of an era is not yet known to be announced. Under a wrong clock those two are judged only by the older rules of majorities.

**Cost.** If the command's machine missed a change of leader, the rewind takes `accept lost-commits` as a second step. So may an upgrade after 0.2.0 was killed. The record grows by four bytes for each era that is given up.

**Tests that changed.** `only_a_historys_own_rewind_gives_commits_up` went by times. `a_rewind_gives_up_what_it_could_read_and_no_more_whatever_the_clocks_say` replaces it.
The unit test of 0.2.0's disks now requires a dispute from one commit ahead, and also after the snapshots ran.
