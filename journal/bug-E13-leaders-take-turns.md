# E13. Leaders gave way every five seconds while every link was slow

**How it showed.** With 130 ms added to every packet, or to those between two halves of the nodes, the lead changed hands twelve times a minute for as long as that lasted. Nothing was rolled back.

**Cause.** [D12b](bug-D12b-slow-link.md) has a leader give way if its links are slow, and [D12d](bug-D12d-gives-way-once.md) lifts the limit on that once it hears enough nodes.
Workers judge each new leader's link afresh, which takes seconds. So every new leader heard enough at first, and the limit never held.

**Fix.** Giving way for slow links has its own limit, which nothing lifts (`coordinator/abdications.rs`). It is 30 s, and doubles up to four minutes while the links stay slow. A leader that is cut off still gives way at once.

**Test.** The story `leaders_do_not_keep_giving_way_while_every_link_is_slow`.

**Cost.** A coordinator whose own links are slow for the second time within that limit keeps the lead until it ends.

**An independent attempt to break it** was by reading, and found no fault in the limits. The two limits are apart, so giving way for slow links does not delay a leader that is then cut off.
Its story did fail at 9f135d7, with one rollback while the links were slow. That attempt did not find the cause.
