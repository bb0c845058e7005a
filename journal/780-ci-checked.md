# 780. Is the new CI as strict as the old?

This is an independent reading of `.ci`, `tests/scenes` and [the cases' split verdicts](770-two-kinds-of-verdict.md), against 5b7b3ecf.

**The verdict.** Not as first written. With the changes below, we found no run that failed before and passes now on a steady machine, except an open bug's case that holds.
The scenes' workloads are still lighter, since they have fewer cores. A stall can still void a few findings about data, which are listed.

## What holds

- Every check of the old scripts is there, with the same 41,600 seeds and the same ten fault runs.
- By reading, each Rust test runs once. The runner and the list of scenes divide the crates by the same set, and the runner passes doctests on.
- A void try never passes. A scene that hangs, is killed or exits with 0 has no verdict, and a Rust test that hangs fails.
- An open bug's case that holds blocks nothing. So a stale mark no longer fails the run, even where the bug is no race. Somebody must read the lines that say "open, but not seen".
- `Progress` and `NoRollbackWithoutFault` flag only unserved requests, unreadable keys and the loss of uncommitted operations. Every broken rule is among those shown, so "all of timing" is true.

We played eleven fake scenes through the real probe and sandbox. A real-time loop of 0.3 s stood in for a stall.

| Scene | Longest pause | Outcome |
| --- | --- | --- |
| `forbid` or `finish`, after a stall | 320 ms | Fails |
| Late or on time, after a stall | 320 ms | Void |
| Late, beside 30 loops at a priority of -20 on its one core | 20 ms | Fails |
| Late, after touching 2 GiB of huge pages | 10 ms | Fails |

So the product did not starve the probe. Where the host supplies memory slowly it might trigger it, which gives a void try and no pass.
A pause counts from the start of its tick, so one that ends up to 250 ms before a try voids that too.

## What we mended

| Fault | Change |
| --- | --- |
| In `cli/tests/chaos.rs`, any panic without the word `VIOLATION` set no scene. So a stall voided a wrong count of `Load`'s | A test's own panics are read as in any other Rust test |
| The same for a panic of the checker or of a fault run's client | It stands |
| `answered` set no scene. Seven of its cases are listed as races, so a timeout that used to fail got six tries on a steady machine | It ends the case as late |
| A case that was stopped in its clean-up, or whose other thread then failed, lost its verdict | The first verdict stands |
| On two cores, `up` defaults to one worker, a gateway to one thread, and nothing polls. A client's drivers share no connections | The gateway's tests get 8 cores, the other CLI tests 4, and the client's 12 |
| A wrong value was only late, or set no scene: D192, D205, E194, E197, E202, A90 (a missing key) and A100 (rivals) | `forbid` comes first |
| A later timeout discarded a finding: B122, B123, B135, B138, B143, C14. A100 and A101 excused a debit that ran after `TRYAGAIN` | The same, and `TRYAGAIN` excuses nothing |
| A full run tested whatever binary `TIDEMARK` named | It builds its own |
| The exit status came from a file that a check writes last | It comes from the verdicts, as before |

## What a stall can still void

Each is tried again, so a bug that always shows is still caught. One that needs a race can be missed.

- B88's repeated `INCR`. It follows the client's own timeout, so the case really judges a rate. Any stall in the try now voids it, where it once took 1.25 s just before the timeout.
- A162, A165 and B152 after a timeout, A92 and A117 before the scrub or repair, and D193's jobs that never ran.
- A Rust test that waits for a value with `eventually`, such as a chain's holdings. A wrong value ends as "gave up waiting".
- A value that a case checks with `assert` or `need`. The old runner gave those six tries on any machine.
- In B84, B104, B107, D157, E125 and E135, a wrong reply that a timeout follows.

A Rust test's missed deadline is void after a stall, though its pass is not, since we cannot tell which tests judge a time.

## What a stall alone can fail

- A107, A116, B87, B124, B151 and B156. A stall of about half a second to a few seconds, at one moment, makes the library give up or send again. The data is then really lost or repeated, so they rightly stand.
- Any objection of a fault run, such as "caused a rollback" or a cluster that is not healthy in time.
- Any failure of the libraries' suites, and a Rust test that compares a timeout's reply with `assert_eq!`.
- A stall of the disk, which the probe does not watch during a try.

These err towards refusing. The log's last line gives the probe's reading.

## B89

The replacement is sound. One function builds the server's settings. The unit tests send 2^24 records under them with each cipher, and the case shows that all seven ports use them.
That covers AES too, which the old case did not once the server chose ChaCha20. It would miss a new limit on records outside rustls.

## Not checked

- We built no Rust, and ran neither `.ci/run` nor any Rust test. So the doctests' path through cargo's runner, the new core counts and a fresh machine's installs were only read.
- We ran the 15 cases that we changed on the build of 5b7b3ecf. Eleven held, and three open ones showed their bugs. E202, which was fixed later, failed through its new `forbid`. Another change made the same mend to D205 and E197, and we kept that one.
- We read every changed verdict, but only about 35 cases beyond their changed lines. We took no fix out.
- Whether each racy case still finds its bug on two or three cores. There nothing polls or pins, and a node with more workers than cores shares no memory with its gateway. All cases used to run with 32.
