# What a part names

[A78](bug-A78-one-lost-machine-keeps-credit-without-debit.md), A600 and B601 are one mistake. An offer commits every operation that names a part which the mirror has. Each bug let an operation name such a part without being in it.

**The rule,** at the top of `dpr/src/mirror/source.rs`: a part's number names one set of operations for ever, and that set is closed once the part is published. Only `Source` numbers parts. In release builds it asserts that a stream begins between two versions, that what it publishes never goes back, and that a streamed reply's operation is not yet published.

| For a read that changes nothing | Outcome |
| --- | --- |
| It names the last published part | A78 and B601 |
| It takes a new part if it depends on another shard ([330](330-a-read-takes-a-part.md)) | B601 |
| It names a part that is never sent, and waits only for its own commit | Argued only. A session would need a third state for its last request, which tokens would have to carry |
| Only a session's read takes a new part | Argued only. It would spare plain reads an empty record, but every path would have to say which kind it is |
| **Every operation takes a new part** | Chosen |

## Why the simulator missed both

- It judged cuts only for orphans, and a read with no dependency can have none. It now also checks, as each operation runs, that no cut which any worker has heard of has it already.
  With `--mirrors --chains --plant 'a read takes no new part'` seed 11 fails. Entry 330 ran 600 seeds with that bug, and all were clean. The check needs no suspension, since any paused owner reaches the state.
- A600 needs a stream that ends inside `tend`, just as another shard needs one. With pieces of at most 300 bytes, 300 seeds never caught it. With 60 bytes, one step of a chain ends a stream. A story now has that limit, and so does a share of the storms.

## A story that changed

`a_machine_that_is_lost_or_cut_off_costs_a_session_its_last_request_at_most` asked that a cut cost exactly one request in seeds 0 to 2. Seed 1 now costs none. It asks for at most one in every seed, and goes on until three seeds have cost exactly one.
