# D35. A slow claim is left alone for too short a time, and a hopeless one for too long

**How it showed.** In a sweep against the fix of [E30](bug-E30-rival-claims-on-slow-disks.md), which leaves any claim alone for 20 s.

- If the leader's machine died, and the first standby to claim was then cut from two nodes of five, the other standby took 21 s to lead.
- With syncs of six seconds, 38 runs of 40 had no leader a minute after the first one. A rival had begun a claim meanwhile, and its promise deposed that leader.

**Cause.** The notice of a claim did not show whether that claim could finish, so one limit had to serve both cases. Claims that had begun together also went on, and deposed each other.

**Fix.** The notice gives the claim's term, and how many nodes its coordinator hears. A standby that hears more ignores it. Any other waits, and gives up a claim of a lower term. So the limit could rise to a minute.

**Tests.** `a_claim_that_has_lost_its_witnesses_holds_back_no_standby_that_hears_them` and `the_first_to_lead_keeps_the_lead_though_every_sync_is_slow`, in `sim/tests/old_store.rs`.
The first case now takes about a second. With syncs of 0.5, 3, 6 and 9 s, each of 40 runs had one claim of the store, and kept its leader.

**Cost.** Two more fields in that message. A claimant that hears as many nodes as its rivals, but other ones, and waits for a stalled disk among them, holds the rivals back for up to a minute.

**An independent attempt to break it.** By reading, it found nothing. A notice only raises the term that a standby must pass, or makes it wait, so it cannot make two leaders. Of two claimants that ignore each other's notices,
the one that hears more is outranked at the witnesses and claims again, and the other then gives up.
