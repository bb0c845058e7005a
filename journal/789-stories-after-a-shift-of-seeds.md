# Stories that held by the luck of one seed

The leader's census and other new messages changed what each simulator seed draws, and a story failed. The question was
whether the product or the story was wrong.

## `disputes::a_note_stops_a_leader_whose_own_witnesses_have_lost_theirs`

It failed with "the story misses: a leader reads no notes": the dispute was found even with that bug planted.

The first guess was that the leader stepped down for another reason, and that a standby then read the note. That was
wrong. A breakpoint on `step_down` showed that the leader itself called `open_dispute`, which with the bug planted it
does only for a disk whose *record* shows the commits.

The story removes node 2's records and marks, to leave it with only its note. It did not sync the directory, and its next
step cuts the power, after which the simulated disk brings back each unsynced removal with a chance of one half. So the
scene was staged only for some seeds. The product was right.

The story now syncs the directory, and asserts that node 2 has no record when it starts. Its seed, limits and planted bug
are unchanged. Another seed would have hidden the fault only until the next shift.
