# 770. Two kinds of verdict in the bugs' cases

**The problem.** Every case ended in one call, `finish`, whether it had seen a lost write or a late one. So each case that a stall could fail had grown [an excuse of its own](670-cases-on-a-busy-host.md).
Those looked at the machine only after a failure, and counted a process that waited behind its own threads. One hid E145 on 0.2.0. They did not even work: CI was refused by E150, whose survivors had waited 4 s for a processor.

| Option | Trouble |
| --- | --- |
| Widen the excuses | Each makes its case less strict, and a bug that wastes processor time excuses itself |
| Call every case timed | A stall would void a finding of lost data |
| Have the rig void any run in which a client saw a timeout | The same, and most cases cause timeouts on purpose |
| Each case says which kind each finding is, and the runner judges the machine | Chosen. 169 of 385 cases became timed, by reading all of them |

No limit, workload or seed changed, except in B89. To list the timed cases: `grep -l finish_timed tests/bugs/cases/*`.

## The rules that we followed

- A failure that is lost, repeated or wrong data stays with `finish`, though a stall may *hide* such a bug, as it can any race.
- So does one that a stall can provoke through a library's own timeout: A107, A116, B87, B124, B151 and B156. No excuse covered those before.
- We did not count a stall of 20 s or more, which would outlast the patience of the libraries and of most scenes' clusters.
- Memory that must be free within some seconds is timed: C17, D154 to D156, D158 and E154.
- An event that has not come by a deadline is late. One that comes twice is wrong.

## Cases that were split

| Case | Wrong, on any machine | Late |
| --- | --- | --- |
| A100, rivals | The sum of gold, a chain in part, an unexpected error | A timeout |
| A117 | The shard is lost, though its file was written again | It is lost, and the repair had not come in 30 s |
| A124 | A wrong value, or one that no disk has | An error |
| A136, only a live client | A departed client's write ran | The live client's did not |
| A85, A86 | An old value; a write confirmed on old disks; `healthy` beside etcd's later record | An error from the newest disks |
| A87, running original | A count that is too low, a wrong value, a refused token | No answer |
| A90 | A count that is too low | An error after 20 s |
| A91, A92, A93 | A missing key, or a shard that no copy has (in A92, once the scrub had found the damage) | Any other error |
| B80, skips | Other entries than were added | Nil after 20 s |
| B90, both | A job ran twice, or is missing though there was no error | Errors, unfinished jobs, an exit |
| B91; B108, mass expiry; B109, with their fields | An event came twice | One is missing |
| B133, E194, D122 | Another value | An error |
| C15 | `SIGSEGV` | Any other death, a rollback or an error |
| C22, restarted process | Other logins are admitted | The gateway is not back |
| C28; E190, authority | `import` succeeds with a wrong value | It fails |
| D12e | The sum of gold | Work that fails for 40 s |
| D151 | A missing key | An error, or no drain |
| E168 | Writes are lost with no rollback | They are lost in one |
| A118, D137, D138, D152, D153, D167, D168, D175, D177, D178, D183, D196 | Another value than the confirmed one (`count_kept`) | An error at the deadline |

The last row is stricter than before, and so are A90 and A124: a wrong value now fails in any poll, and not only in the last.

Thirty other cases took a timeout for their bug. They keep `finish`, and pass the deciding reply through `answered`, so a timeout sets no scene. On a steady machine that still fails.
They are A100, A101, A103 to A106, A109, A119, B84, B85, B96, B104, B105, B107, B112, B113, B115, B122, B123, B135, B138, B139, both of B142, B143, C14, D157, E125, E126, E135 and E174.

## Excuses that went

| Cases | The excuse | Now |
| --- | --- | --- |
| E150, E151, E152, E160 | A survivor waited for a processor | A timed failure |
| D106, D203, E144, E145 | A sound machine was held up | The same |
| B88, E146, E147, E149, E177 | A thread waited before the failure | The same |
| E138, both of D199 | The error came late, or was a timeout | The same |
| D198 | Late errors were not counted | They count |
| E180 | A trial was dropped if a rollback named a sound node | It counts |
| A162; A164's pipeline, A165, A168, B152 | A trade timed out; the stop ran out of time | Such a run is a timed failure. Any other is wrong data, except in A168, which was open |
| D147, D148, D176, D203, D204, E144, E145 | A raised priority | The runner's |
| A114, A127, A128, A132, A135, A137, A142, A143, A145 to A147, A152 to A154, A156, A160, A164, B90, B136, B137, B144 to B148, B153 to B155, D106, D129, D150, D154 to D156, D186, D189, D193, D194, D205, E146 to E148, E162, E169, E170, E179 | `too_slow` for a failed precondition | `no_scene`, with the same condition |

E160 still passes over a trial in which an offer was missing. That is E150's bug, and says nothing of the machine.

## B89

Its case took 1,198 s to pass 2^24 records through a real connection, with the cipher that the server chose, which was ChaCha20.
Two tests in `runtime/src/tls.rs` now send that many with each cipher, under the server's own settings. The case only checks that all seven client ports choose ChaCha20 against the client's order.
With the fix taken out, the case fails. It no longer counts records on a socket, but nothing between rustls and the socket counts them. No other case was listed at over 150 s.

## The failures of E150 and E170

Each ran under `taskset` at a priority of -15, beside other work with a load average of about 100.

| Case | Cores | Result |
| --- | --- | --- |
| E150 | 3 | 4 of 4 runs held, with 29 losses of a node. The failure in CI was most likely the machine's |
| E170 | 3 | 6 of 6 held, but a merge took up to 1.4 s where a trade took 0.3 s |
| E170 | 1, or half of one | 9 of 10 failed. That led to [E245](bug-E245-waiting-chains-slow-those-they-wait-for.md) |

**A wrong guess.** We expected E170's write to be losing its place, which lasts 250 ms. A trace showed that it kept it.

## Deadlines in the simulator

E150 to E152, D134, D137, D138 and D146 to D149 had stories already, which their entries name. D135 and D136 now have one each, which fails with its bug planted. All the cases stay.
D139 is in the config's defaults, which the simulator does not read. D140 has no story yet.
