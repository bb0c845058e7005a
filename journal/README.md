# The journal

One entry for each key decision: the problem, the options, the numbers, and the wrong guesses. Each says which options were
measured and which only argued. Numbers are grouped by subject, so some are unused.

| | |
| --- | --- |
| 00 | [The baseline](00-baseline.md) |
| 01 | [State machines that write to links](01-state-machines-and-links.md) |
| 02 | [A worker queues nothing](02-busy-instead-of-queues.md) |
| 03 | [Receipts belong to slots, unless the session is a token](03-receipts-and-slots.md) |
| 04 | [Spare what does not depend on the failure, by flushing first](04-flush-before-rollback.md) |
| 05 | [Leases ride on the coordinator's writes, and the supervisor cuts them short](05-leases-and-fencing.md) |
| 06 | [One fixed worker for each shard on each node, and copies that retire in two steps](06-placement-and-copies.md) |
| 07 | [From a queue of a second to under a millisecond](07-where-the-time-went.md) |
| 08 | [Give the hot shard a core: shifting shards between a node's workers](08-shifting-shards.md) |
| 09 | [One connection to each worker for a whole process, and cores for the disks](09-sharing-connections.md) |
| 10 | [One kind of change: physical effects](10-effects.md) |
| 11 | [Snapshots that capture no moment](11-fuzzy-snapshots.md) |
| 12 | [Keys in memory](12-keys-in-memory.md) |
| 13 | [Sorted sets that climb](13-sorted-sets.md) |
| 14 | [Expiry: one alarm a key, allowed to ring early](14-expiry.md) |
| 15 | [The log is a hash chain, read backward](15-log-as-a-hash-chain.md) |
| 16 | [Fuzzy snapshots, and one way to repair a copy](16-snapshots-and-refills.md) |
| 17 | [Direct I/O, and what deleting costs](17-direct-io.md) |
| 18 | [Links over TCP](18-links-over-tcp.md) |
| 19 | [The client is where requests wait](19-the-client.md) |
| 20 | [The gateway: one command at a time, and few system calls](20-the-gateway.md) |
| 21 | [What a gateway may say about a token, and what the helpers hide](21-tokens-and-client-helpers.md) |
| 22 | [Checking every answer, at millions a second](22-checking-every-answer.md) |
| 23 | [The generator's honesty, and its own cost](23-the-generators-own-cost.md) |
| 24 | [The supervisor](24-supervisor.md) |
| 25 | [The coordinator's two stores](25-coordinator-stores.md) |
| 26 | [Monitoring that the hot path does not pay for](26-monitoring.md) |
| 27 | [The history checker and the fault runner](27-the-history-checker.md) |
| 28 | [Bugs found on real processes](28-bugs-found-on-real-processes.md) |
| 29 | [Checking the cut, rollback and retries exhaustively](29-model-checking.md) |
| 30 | [The simulator](30-the-simulator.md) |
| 31 | [Bugs found by simulation](31-bugs-found-by-simulation.md) |
| 32 | [Three cut finders, and how dependencies travel](32-cut-finders.md) |
| 33 | [The coordinator at 8,192 shards](33-coordinator-at-8192-shards.md) |
| 34 | [Fuzzing](34-fuzzing.md) |
| 35 | [Backups by tapping the shards](35-backups.md) |
| 36 | [Faults on real machines](36-faults-on-real-machines.md) |
| 37 | [What a real network showed](37-a-real-network.md) |
| 38 | [Three answers to a stalled disk](38-a-stalled-disk.md) |
| 39 | [The first full measurements](39-the-first-measurements.md) |
| 40 | [Checking from outside](40-outside-check.md) |
| 41 | [Loading a large leaderboard: a short cut that did not pay](41-loading-a-large-board.md) |
| 42 | [Measuring against Redis, on hosts that differ](42-measuring-against-redis.md) |
| 43 | [No rollback without a fault](43-no-rollback-without-a-fault.md) |
| 44 | [A log for each shard, or for each worker](44-a-log-per-shard-or-per-worker.md) |
| 45 | [Five holes in keeping copies whole](45-repairs.md) |
| 46 | [Sorted sets whose leaves are buckets](46-leaves-as-buckets.md) |
| 47 | [Where the memory went](47-where-the-memory-went.md) |
| 48 | [io_uring against epoll, and what a packet costs](48-io-uring-against-epoll.md) |
| 49 | [The gateway's rate: fewer packets and fewer wake-ups](49-the-gateways-rate.md) |
| 50 | [Real latencies, lost operations, an atomic restore, and who holds the token key](50-adoption-gaps.md) |
| 51 | [A leader of a thousand workers](51-a-leader-of-a-thousand.md) |
| 52 | [When the path between two machines stalls](52-a-stalled-path.md) |
| 53 | [Snapshots from memory against folding the log](53-folding-the-log.md) |
| 54 | [Relays](54-relays.md) |
| 55 | [Relays on real machines, and a rejoin that took two seconds](55-relays-on-real-machines.md) |
| 57 | [The memory around the data](57-slabs.md) |
| 58 | [Loading a leaderboard as a pile](58-loading-in-a-pile.md) |
| 59 | [Compaction and the commit tail](59-compaction-and-the-commit-tail.md) |
| 60 | [The gateway waits less](60-the-gateway-waits-less.md) |
| 61 | [The tail: seats, a courier's backlog, and a generator that helps itself](61-the-tail.md) |
| 62 | [Moving a coordinator, and refusing an old store](62-moving-a-coordinator.md) |
| 63 | [Whose disk is this?](63-whose-disk.md) |
| 64 | [Proof before deleting](64-proof-before-deleting.md) |
| 65 | [Clones](65-clones.md) |
| 66 | [Witnesses of the coordinator's store](66-witnesses.md) |
| 67 | [A store that is lost: repairing it, not founding over it, and rewinding](67-a-lost-store.md) |
| 69 | [Bounding the work and the memory of a request](69-bounding-a-request.md) |
| 71 | [Snapshots that end, whatever is written](71-snapshots-that-end.md) |
| 72 | [Backups and restores with no limit on a key's size](72-backups-of-any-size.md) |
| 73 | [Receipts are counted at their size](73-what-receipts-take.md) |
| 74 | [Requests are stamped by the cut, not by a clock](74-stamps-from-the-cut.md) |
| 75 | [A `DO` that a stock client repeats unseen](75-a-repeated-do.md) |
| 76 | [Memory is a copy: repairs, evictions and stops](76-memory-is-a-copy.md) |
| 77 | [Full disks and bad sectors](77-full-disks-and-bad-sectors.md) |
| 78 | [Every timeout, and what it measures](78-timeouts.md) |
| 79 | [A halted connection, and what stock clients hide](79-a-halted-connection.md) |
| 80 | [The fast and durable ports, and many tokens on one connection](80-the-fast-and-durable-ports.md) |
| 81 | [A durable read that need not wait](81-a-read-that-need-not-wait.md) |
| 83 | [One set of session rules, and three implementations](83-one-set-of-session-rules.md) |
| 86 | [Stopping in any order, hung workers, and callers that never log in](86-stops-hangs-and-strangers.md) |
| 87 | [Five wrong servers that the generator would have passed](87-wrong-servers.md) |
| 88 | [Futures that do their own I/O](88-futures-that-do-their-own-io.md) |
| 89 | [One generator, three clients](89-one-generator-three-clients.md) |
| 90 | [Stock clients in the fault runner](90-stock-clients-in-the-fault-runner.md) |
| 91 | [Checking the fast and durable ports](91-checking-the-fast-and-durable-ports.md) |
| 92 | [A second hunt for lost and stranded data](92-a-second-hunt-for-lost-data.md) |
| 93 | [The guide, followed to the letter](93-the-guide-to-the-letter.md) |
| 94 | [A second hunt for requests that hurt other clients](94-a-second-hunt.md) |
| 95 | [A second hunt for wrong answers](95-wrong-answers-again.md) |
| 96 | [Tests that changed together with their code](96-tests-that-changed-with-their-code.md) |
| 97 | [Typed commands in Python, TypeScript and Rust](97-typed-commands.md) |
| 98 | [A C library that survives its caller](98-the-c-library.md) |
| 100 | [A worker that dies loses nothing](100-a-worker-that-dies.md) |
| 101 | [What counts as stuck](101-what-counts-as-stuck.md) |
| 103 | [What a token's command costs, and a seal that had grown with it](103-what-a-token-costs.md) |
| 104 | [Dividing 32 cores among workers, gateway and generator](104-dividing-the-cores.md) |
| 105 | [Pipelines on the fast and durable ports](105-pipelines-on-the-plain-ports.md) |
| 108 | [The outside check, for the promises added since](108-the-outside-check-again.md) |
| 106 | [A fair queue at a full shard](106-a-fair-queue-at-a-full-shard.md) |
| 107 | [Commit on demand](107-commit-on-demand.md) |
