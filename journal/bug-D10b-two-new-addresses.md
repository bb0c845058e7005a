# D10b. Two nodes at new addresses were turned away for ever

**How it showed.** Two nodes of three came back at new addresses, and were told for ever that they were "already running" at the old ones.

**Cause.** A leader that hears few nodes holds no silence against anyone for ten seconds. Each refused worker's lifeline began those again.

**Fix.** That excuse is for putting off a rollback, and admission no longer uses it. The five seconds run from when the old process last spoke, or
from when the leader itself was last held up.

**Test.** `a_node_takes_its_id_to_a_new_address_after_five_seconds_though_few_others_are_heard` in `leader/tests.rs`.

**Cost.** A leader that is cut off from most nodes lets a second node with one of their ids in after 5 s, where it took 16.

**An independent attempt.** A review found nothing.
