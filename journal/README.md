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
| 106 | [A fair queue at a full shard](106-a-fair-queue-at-a-full-shard.md) |
| 107 | [Commit on demand](107-commit-on-demand.md) |
| 108 | [The outside check, for the promises added since](108-the-outside-check-again.md) |
| 109 | [Work that is set aside](109-work-that-is-set-aside.md) |
| 110 | [What became of the suspicions](110-suspicions.md) |
| 111 | [Making CI dependable](111-making-ci-dependable.md) |
| 112 | [Tests that were replaced](112-tests-that-were-replaced.md) |
| 113 | [Independent checks](113-independent-checks.md) |
| 125 | [Fewer bytes for each operation](125-fewer-bytes.md) |
| 126 | [Commit on demand, and what the disk does meanwhile](126-commit-on-demand-and-the-disk.md) |
| 127 | [The log comes first](127-the-log-comes-first.md) |
| 129 | [The worker's components](129-the-workers-components.md) |
| 130 | [A worker's waits and instructions](130-a-workers-instructions.md) |
| 131 | [The generator's and the client's share](131-the-generators-instructions.md) |
| 134 | [Half as fast again: missed](134-half-as-fast-again.md) |
| 135 | [Cores follow the load](135-cores-follow-the-load.md) |
| 136 | [Shared memory to a node's own workers, and naps](136-shared-memory-and-naps.md) |
| 137 | [Where token sessions stop](137-where-token-sessions-stop.md) |
| 138 | [Fewer cores at low rates, and a container's quota](138-what-a-wake-up-costs.md) |
| 139 | [One polling policy, one histogram, and no cycle in the gateway](139-one-polling-policy.md) |
| 140 | [A migration is a stall](140-a-migration-is-a-stall.md) |
| 141 | [Bytes for each player: 434, then 415](141-bytes-for-each-player.md) |
| 145 | [The async client at six million](145-the-async-client-at-six-million.md) |
| 146 | [A client beside its cluster](146-a-client-beside-its-cluster.md) |
| 155 | [Lua: the stock interpreter, in a sandbox that can always stop it](155-lua.md) |
| 156 | [Scripts are keys of a hidden database on every shard](156-where-scripts-are-kept.md) |
| 157 | [A stream is one ordered map, and the other new types are not types](157-streams-and-other-types.md) |
| 160 | [Numbered databases are keyspaces inside shards](160-numbered-databases.md) |
| 161 | [A blocked command is woken, and asks again](161-blocking-commands.md) |
| 162 | [`WATCH` is a write that the shard remembers](162-watch.md) |
| 150 | [Chains: the first shard drives, and the cut does the rest](150-chains.md) |
| 151 | [A chain's arguments are checked by running them](151-a-chains-arguments.md) |
| 152 | [Checking chains](152-checking-chains.md) |
| 153 | [Chains in the libraries](153-chains-in-the-libraries.md) |
| 154 | [Half a million chains a second](154-half-a-million-chains.md) |
| 163 | [Messages: delivered at commit, and a loss is noticed](163-messages.md) |
| 164 | [Job queues through faults](164-job-queues-through-faults.md) |
| 170 | [The I/O boundary as a crate boundary, and the field's words](170-the-layout.md) |
| 172 | [Importing from Redis](172-import.md) |
| 180 | [A hunt in storage, repair and backup](180-a-hunt-in-storage.md) |
| 183 | [A window for large writes](183-a-window-for-large-writes.md) |
| 184 | [What an idle worker keeps](184-what-an-idle-worker-keeps.md) |
| 190 | [Redis and Valkey, as an expert would run them](190-redis-and-valkey-again.md) |
| 191 | [One rule for failure](191-one-rule-for-failure.md) |
| 192 | [The leader's components, and one `Timing`](192-the-leaders-components.md) |
| 193 | [What a kill does to the other shards](193-what-a-kill-does-to-the-others.md) |
| 194 | [What Valkey 9 has](194-what-valkey-9-has.md) |
| 195 | [The measurements up to 496776a](195-measurements-up-to-496776a.md) |
| 186 | [The page on a large cluster](186-the-page.md) |
| 200 | [Moving today's files into the crates of e20c5aa](200-moving-the-files.md) |
| 201 | [The record names each node's disk](201-naming-each-disk.md) |
| 202 | [Waiting instead of guessing](202-waiting-instead-of-guessing.md) |
| 203 | [The client says when it may be answered from memory](203-the-client-says.md) |
| 204 | [Tokens age by how long the cluster has served](204-tokens-age-by-uptime.md) |
| 205 | [Merging the store](205-merging-the-store.md) |
| 209 | [Watches, blocking commands, messages and databases on main](209-queues-on-main.md) |
| 208 | [Chains on top of the fixes, and actions](208-chains-on-top-of-the-fixes.md) |
| 207 | [Merging the worker, the log and the receipts](207-merging-the-worker.md) |
| 212 | [An independent check of the promises, and of the new commands](212-promises-and-new-commands.md) |
| 210 | [Bringing back the clients' speed](210-the-clients-speed.md) |
| 211 | [Zones, copy groups, and two machines at once](211-zones-and-two-machines.md) |
| 213 | [The speed of the merged tree](213-the-speed-of-the-merged-tree.md) |
| 214 | [What the full run found in the merged tree](214-what-the-full-run-found.md) |
| 215 | [A test that raced, and the time that the checks take](215-a-test-that-raced.md) |
| 260 | [Named users, and changing a password](260-users.md) |
| 261 | [Hot keys, slow commands and counts](261-activity.md) |
| 262 | [Going on without a lost shard (D81)](262-a-lost-shard.md) |
| 263 | [Config files as people save them](263-config-files.md) |
| 216 | [Serving scripts and streams, and mending what they broke](216-scripts-and-streams.md) |
| 220 | [Mirrors: the design](220-mirrors.md) |
| 221 | [What mirrors cost, and their two rivals](221-what-mirrors-cost-and-their-rivals.md) |
| 222 | [Mirrors under faults](222-mirrors-under-faults.md) |
| 223 | [Writes that mirrors keep, and three seeds that were the simulator's fault](223-mirrors-loose-ends.md) |
| 230 | [One hop for Redis clients](230-one-hop.md) |
| 231 | [The speed of a token at a worker's port](231-the-short-way.md) |
| 235 | [One generator for Valkey Cluster and the cluster ports](235-beside-valkey-cluster.md) |
| 236 | [Libraries that route, and a machine that is silent](236-libraries-that-route.md) |
| 237 | [Stock cluster clients under faults](237-stock-cluster-clients.md) |
| 240 | [Sick machines](240-sick-machines.md) |
| 241 | [Cold starts](241-cold-starts.md) |
| 245 | [The leader's work follows change](245-the-leaders-work-follows-change.md) |
| 246 | [A stop without etcd](246-a-stop-without-etcd.md) |
| 247 | [Loading a large shard](247-loading-a-large-shard.md) |
| 250 | [Spreading the copies' blocks over time](250-spreading-the-copies.md) |
| 251 | [Threads that wake on a worker's core](251-threads-that-wake-on-a-workers-core.md) |
| 252 | [The async client, and a core's cache](252-the-async-client-and-the-cache.md) |
| 253 | [Traffic that we did not plan for](253-traffic-that-we-did-not-plan-for.md) |
| 254 | [The roofline again, and what is still missed](254-the-roofline-again.md) |
| 258 | [The figures of 0.2.0](258-the-figures-of-0-2-0.md) |
| 266 | [The manual](266-the-manual.md), and what left it: [the runs of the checks](266a-runs-of-the-checks.md), [the runs on many machines](266b-runs-on-many-machines.md) and [earlier figures](266c-figures-of-earlier-builds.md) |
| 267 | [Upgrades, one node at a time](267-upgrades.md) |
| 270 | [Checking the new promises from outside](270-checking-the-new-promises.md) |
| 271 | [Changes to tests, checked by someone else](271-changes-to-tests.md) |
| 273 | [Trying to break the record, zones, lost shards and users](273-breaking-the-new-mechanisms.md) |
| 274 | [Trying to break the cluster ports, mirrors and wide hashes](274-breaking-cluster-ports-and-mirrors.md) |
| 275 | [A review of the new tests and of the direct path](275-reviewing-tests-and-the-direct-path.md) |
| 277 | [The last check of the promises](277-the-last-check.md) |
| 280 | [Sharing the generator's Redis connections, and what a token costs](280-sharing-redis-connections.md) |
| 281 | [A saturated worker looks quiet](281-a-saturated-worker-looks-quiet.md) |
| 282 | [Huge pages on demand](282-huge-pages-on-demand.md) |
| 283 | [`valkey-benchmark --cluster`, and large values](283-valkey-benchmark.md) |
| 285 | [The gateway's peak](285-the-gateways-peak.md) |
| 286 | [Timing small changes in noise](286-timing-small-changes-in-noise.md) |
| 287 | [The cores again](287-the-cores-again.md) |
| 288 | [Three figures that were missing](288-three-figures-that-were-missing.md) |
| 300 | [Mirrors and zones on many machines](300-mirrors-on-many-machines.md) |
| 290 | [Shortening the wait for a mirror](290-shortening-the-wait-for-a-mirror.md) |
| 291 | [What mirrors cost Redis clients](291-mirrors-and-redis-clients.md) |
| 292 | [Three places to wait for a mirror](292-three-places-to-wait.md) |
| 295 | [Four seeds that failed, and what a seed costs](295-four-seeds-and-the-cost-of-one.md) |
| 296 | [A standby for a client's feed](296-a-standby-for-the-feed.md) |
| 315 | [A lone committed write](315-a-lone-write.md) |
| 316 | [Chains and waits under load](316-chains-and-waits-under-load.md) |
| 320 | [Trying to break the leader's and the commit's changes](320-trying-to-break-the-leaders-changes.md) |
| 321 | [Trying to break mirrors and held replies](321-breaking-mirrors-and-held-replies.md), with E119 and E120 |
| 322 | [A long run, and the seconds that missed](322-a-long-run.md) |
| 323 | [Trying to break the speed work](323-trying-to-break-the-speed-work.md) |
| 324 | [The final figures of 0.2.0](324-the-final-figures.md) |
| 325 | [The last check, with mirrors as the default](325-the-last-check-with-mirrors.md) |
| 326 | [The last sweep's failures](326-the-last-sweeps-failures.md), with D117 |
| 327 | [Trying to break the parallel load, the permit and the fence](327-breaking-the-parallel-load.md) |
| 328 | [Changed and removed tests](328-changed-and-removed-tests.md) |
| 370 | [A chain is checked before its first step](370-checking-a-chain-first.md) |
| 425 | [Holds in a move, and writes that wait for many keys](425-holds-in-a-move-and-waiting-writes.md) |
| 480 | [A chain's holds are logged](480-logged-holds.md) |
| 481 | [An element is put back as if it had never been popped](481-putting-back.md) |
| 371 | [No shard and no clock is trusted for the functions](371-the-newest-functions.md) |
| 297 | [Mirrors by default](297-mirrors-by-default.md) |
| 310 | [A pipeline's order, without `ASK`](310-order-without-ask.md) |
| 350 | [Forward, and redirect only a client that asks](350-forwarding.md) |
| 351 | [One master answers for the whole cluster](351-the-senior-master.md) |
| 352 | [A gateway that was paused or cut off](352-gaps.md) |
| 390 | [A blocking command has no deadline, and puts back what nobody received](390-a-blocking-command-has-no-deadline.md) |
| 353 | [Postings, and a watch that is left behind](353-postings.md) |
| 500 | [A watch is posted where its transaction will find it](500-watches-outlive-their-worker.md) |
| 391 | [A wait that may be a repeat answers for the whole cluster](391-a-wait-that-may-be-a-repeat.md) |
| 305 | [One wait for a lost leader](305-one-wait-for-a-lost-leader.md) |
| 306 | [Loading a shard in parts](306-loading-in-parts.md) |
| 307 | [One rule for giving up on a worker](307-one-rule-for-giving-up.md) |
| 311 | [One large request, and a worker's other clients](311-one-large-request.md) |
| 312 | [go-redis, StackExchange.Redis and Jedis](312-three-more-stock-clients.md) |
| 313 | [Winning back what routing cost a busy program](313-the-cost-of-routing.md) |
| 314 | [The demo trades by chains, and the examples are killed](314-trades-and-kills.md) |
| 330 | [A read that depends on another shard takes a new part](330-a-read-takes-a-part.md) |
| 331 | [Two zones for a commit, unless the leader retires the other](331-two-zones-for-a-commit.md) |
| 332 | [What 0.3.0's fixes cost the main job](332-what-the-fixes-cost.md) |
| 335 | [Cases for the open bugs](335-cases-for-open-bugs.md) |
| 360 | [A permit and sources beside a script](360-the-annex.md) |
| 361 | [Rules that hold](361-rules-that-hold.md) |
| 362 | [The supervisor follows passwords, users and certificates](362-the-supervisor-follows-the-files.md) |
| 363 | [Patching Lua](363-patching-lua.md) |
| 364 | [A command that kills its worker](364-a-command-that-kills-its-worker.md) |
| 380 | [`run` owns its session, and the session owns the loss](380-run-owns-its-session.md) |
| 381 | [Python's clients do their own I/O](381-pythons-own-io.md) |
| 340 | [Former witnesses must go on refusing an old store](340-former-witnesses.md) |
| 341 | [Evidence of later commits is never destroyed](341-two-histories.md) |
| 400 | [Parity within one copy](400-parity-within-one-copy.md) |
| 440 | [A snapshot for each slow copy](440-a-snapshot-for-each-slow-copy.md) |
| 441 | [Copies that the writes outrun](441-copies-that-are-outrun.md) |
| 401 | [A roll call before each command](401-a-roll-call-before-each-command.md) |
| 430 | [Guarding an import's writes](430-guarding-an-imports-writes.md) |
| 490 | [The fault runs on a busy machine](490-fault-runs-on-a-busy-machine.md) |
| 410 | [TLS 1.2 past 2^24 records](410-tls-1-2-records.md) |
| 411 | [A pause behind a long piece is no end](411-a-pause-is-no-end.md) |
| 460 | [Judging health by work done](460-health-by-work-done.md) |
| 450 | [What is kept for a copy that lags](450-what-is-kept-for-a-copy-that-lags.md) |
| 451 | [Keeping a failure local](451-keeping-a-failure-local.md) |
| 420 | [Are the changed tests as strict as those they replace?](420-changed-tests.md) |
| 470 | [Charging work in the primitives](470-charging-in-the-primitives.md) |
| 471 | [One count of a worker's memory](471-one-count-of-memory.md) |
| 472 | [Bounding subscriptions](472-bounding-subscriptions.md) |
| 510 | [Putting the eased checks back](510-eased-checks-put-back.md) |
| 530 | [The changed tests and promises, judged again](530-changed-tests-judged.md) |
| 550 | [Job queues and broadcasters wait out an outage](550-patient-connections.md) |
| 640 | [Refills under writes that cannot wait](640-refills-under-writes-that-cannot-wait.md) |
| 620 | [Patience needs signs of the client](620-signs-of-a-patient-client.md) |
| 630 | [A dispute is noted on every node](630-a-dispute-is-noted-on-every-node.md) |
| 631 | [A note speaks for the nodes that are off](631-a-note-speaks-for-nodes-that-are-off.md) |
| 590 | [Where the documents contradicted each other](590-contradictions.md) |
| 591 | [A blocking pop is a logged loan](591-loans.md) |
| 592 | [What 0.3.0's fixes cost, a third time](592-what-the-fixes-cost-a-third-time.md) |
| 580 | [Probing past the relays](580-probing-past-relays.md) |
| 581 | [Healthy through every gateway](581-healthy-through-every-gateway.md) |
| 540 | [A cluster client's watch is logged, and the shard judges its transaction](540-watches-are-logged.md) |
| 541 | [The unasked `MOVED` stays, and nothing overtakes it](541-nothing-overtakes-an-unasked-moved.md) |
| 542 | [A junior has redis-py list the slots, if its list may lack the senior](542-a-list-that-may-lack-the-senior.md) |
| 560 | [The last stop hands over to witnesses in every zone](560-handing-over-at-the-last-stop.md) |
| 582 | [Tunnels](582-tunnels.md) |
| 583 | [Telling overload from sickness by the work finished](583-overload-by-work-finished.md) |
| 610 | [The libraries' scenarios with two copies and mirrors](610-scenarios-with-mirrors.md) |
| 611 | [The tests that are gone, and three that changed](611-tests-that-are-gone.md) |
| 645 | [The arguments for A122, B122 and E3, and the limits, checked](645-the-arguments-and-limits-checked.md) |
| 646 | [The tests that changed since 15991d7d, judged](646-changed-tests-judged-a-third-time.md) |
| 658 | [A gateway records the lost writes that a late wait may be about](658-a-record-of-lost-writes.md) |
| 660 | [What 0.3.0's fixes cost in the end](660-what-the-fixes-cost-in-the-end.md) |
| 670 | [The cases on a machine whose host is busy](670-cases-on-a-busy-host.md) |
| 671 | [What the last fixes cost](671-what-the-last-fixes-cost.md) |
| 655 | [What a disk of 0.2.0 proves](655-evidence-on-the-disks-of-0-2-0.md) |
| 612 | [A case measures the stall that excuses it](612-measuring-a-survivors-stall.md) |
| 700 | [A chain is one command](700-a-chain-is-one-command.md) |
| 770 | [Two kinds of verdict in the bugs' cases](770-two-kinds-of-verdict.md) |
| 780 | [Is the new CI as strict as the old?](780-ci-checked.md) |
| 781 | [The session port, waits and chains, checked with real libraries](781-ports-and-chains-checked.md) |
| 782 | [Stops with no leader and old disks, checked on real processes](782-stops-and-old-disks-checked.md) |
| 789 | [Stories that held by the luck of one seed](789-stories-after-a-shift-of-seeds.md) |
| 785 | [Which copies the writes wait for](785-which-copies-writes-wait-for.md) |
| 635 | [Telling a damaged shard from an old one](635-damaged-or-old.md) |
| 740 | [A full worker](740-a-full-worker.md) |
| 741 | [A stop that no leader sees](741-a-stop-that-no-leader-sees.md) |
| 742 | [Moving shards to make room](742-moving-shards-to-make-room.md) |
| 520 | [What 0.3.0's fixes cost, measured again](520-what-the-later-fixes-cost.md) |
| 570 | [Why one copy cannot hide a stalled disk](570-why-one-copy-cannot-hide-a-stall.md) |
| 710 | [The session port refuses libraries that resend only some commands](710-refusing-libraries-that-resend.md) |
| 711 | [A halt ends by itself](711-a-halt-ends-by-itself.md) |
| 720 | [A wait with no token never speaks for an answer from memory](720-a-wait-never-speaks-for-memory.md) |
| 730 | [Only a choice ends a dispute](730-only-a-choice-ends-a-dispute.md) |
| 731 | [No clock, and no count, orders two histories](731-no-clock-orders-two-histories.md) |
| 732 | [A rewind gives up only the shards that are named](732-a-rewind-gives-up-what-is-named.md) |
| 760 | [A chain takes only simple steps](760-simple-steps.md) |
| 750 | [A figure is true, or it is left out](750-true-figures.md) |
| 751 | [One verdict on health, and `/ready`](751-one-verdict-on-health.md) |
| 721 | [Three wrong answers that are limits](721-three-wrong-answers-that-are-limits.md) |
| 790 | [The main job while machines are killed, after the contract's changes](790-the-main-job-while-machines-are-killed.md) |
| 791 | [A CI in phases, which judges the machine apart from the product](791-a-ci-in-phases.md) |
| 840 | [Followers: taking the load out of a failover](840-followers.md) |
| 800 | [Two stalled disks](800-two-stalled-disks.md) |
| 801 | [Refills that give way to commits](801-refills-that-give-way.md) |
| 802 | [What makes commits late on many machines](802-late-commits-on-many-machines.md) |
| 803 | [The main job in turn with 17b4b48b](803-the-main-job-in-turn.md) |
| 810 | [A gateway that holds under a flood](810-a-flooded-gateway.md) |
| 811 | [One queue in the gateway](811-one-queue-in-the-gateway.md) |
| 812 | [The gateway's targets, and what stops each](812-the-gateways-targets.md) |
| 830 | [Relieving a worker by its turns](830-relieving-a-worker-by-its-turns.md) |
| 831 | [A profile-guided build](831-a-profile-guided-build.md) |
| 832 | [Where an operation's time goes](832-where-an-operations-time-goes.md) |
| 820 | [Hold a token's reply, and tell a native client](820-held-replies.md) |
| 821 | [What a lost machine still took](821-what-a-lost-machine-still-took.md) |
| 850 | [A new leader within the lease](850-a-leader-within-the-lease.md) |
| 851 | [A late store is left at once](851-a-late-store-is-left-at-once.md) |
| 852 | [What a short lease shortens](852-what-a-short-lease-shortens.md) |
| 860 | [Queues stay at the client](860-queues-stay-at-the-client.md) |
| 870 | [One channel layer](870-one-channel-layer.md) |
| 871 | [Two hops](871-two-hops.md) |
| 880 | [Saved games with two copies](880-saved-games.md) |
| 881 | [Lists with gaps](881-lists-with-gaps.md) |
| 882 | [A rename is one effect](882-a-rename-is-one-effect.md) |
| 883 | [Every command beside Valkey](883-every-command-beside-valkey.md) |
| 884 | [The Python and TypeScript libraries beside stock ones](884-the-libraries-beside-stock-ones.md) |
| 890 | [The failover changes, read by someone else](890-the-failover-read-by-someone-else.md) |
| 910 | [Commits wait for a late etcd, and leases do not](910-commits-wait-for-etcd.md) |
| 911 | [The time of a commit on many machines](911-the-time-of-a-commit.md) |
| 891 | [The request path's changes, read by someone else](891-the-request-path-read-by-someone-else.md) |
| 900 | [A thousand machines](900-a-thousand-machines.md) |
| 901 | [A deadline that forgot a wait](901-a-deadline-that-forgot-a-wait.md) |
| 902 | [What followers cost the peak](902-what-followers-cost-the-peak.md) |
| 903 | [Fifteen minutes on 128 machines](903-fifteen-minutes-on-128-machines.md) |
| 920 | [Where the main job's time goes, on one machine](920-where-the-main-jobs-time-goes.md) |
| 921 | [What did not shorten the tail](921-what-did-not-shorten-the-tail.md) |
| 922 | [The main job in turn with 17b4b48b, with followers](922-the-main-job-with-followers.md) |
| 923 | [A gap between blocks, and where background threads run](923-a-gap-between-blocks.md) |
| 924 | [Each target of the main job, and what stops it](924-each-target-of-the-main-job.md) |
| 925 | [The last timings](925-the-last-timings.md) |
| 930 | [Followers by default](930-followers-by-default.md) |
| 931 | [A stricter check of followers, and urgent refills first](931-a-stricter-check-and-urgent-refills.md) |
| 950 | [A library for Go](950-go-library.md) |
| 940 | [`CHAIN ONCE`](940-chain-once.md) |
| 941 | [Three stricter checks](941-three-checks-made-stricter.md) |
| 942 | [The tests of 17b4b48b that are gone](942-tests-that-are-gone.md) |
| 943 | [A trial of ending go-redis's halts](943-go-redis-leaves-a-halt.md) |
| 960 | [Restarting every node in turn](960-restarting-every-node.md) |
| 961 | [The page, for someone on call](961-the-page-on-call.md) |
| 962 | [`CLIENT KILL`, `MONITOR` and `LATENCY`](962-kill-monitor-and-latency.md) |
| 963 | [Valkey's users, and entries that were given back](963-valkeys-users-and-given-back-entries.md) |
| 964 | [An independent reading of the on-call work, the Go library and `CHAIN ONCE`](964-a-reading-of-the-on-call-work-and-go.md) |
| 970 | [Writing the archive](970-writing-the-archive.md) |
| 971 | [The archive goes on the record](971-the-archive-goes-on-the-record.md) |
| 972 | [One restart at a time](972-one-restart-at-a-time.md) |
| 973 | [Three misleading reports](973-three-misleading-reports.md) |
| 974 | [The archive on S3, under kills](974-the-archive-on-s3-under-kills.md) |
| 980 | [The archive's format, and reading it](980-reading-the-archive.md) |
| 990 | [The promises, checked under faults](990-the-promises-checked-under-faults.md) |
| 991 | [The earlier scripts, an upgrade and a fresh clone](991-the-scripts-an-upgrade-and-a-fresh-clone.md) |
| 992 | [A shorter manual](992-a-shorter-manual.md) |
| 993 | [The new mechanisms, staged by someone who did not write them](993-staging-the-new-mechanisms.md) |
| 994 | [Fresh seeds](994-fresh-seeds.md) |
| 1000 | [What a part names](1000-what-a-part-names.md) |
| 1001 | [A shard returns a pop that its gateway never claims](1001-a-shard-returns-a-pop.md) |
| 1002 | [A name's lifetime is in its outcome](1002-a-names-lifetime.md) |
| 1010 | [A broken path blames neither end](1010-a-broken-path-blames-neither-end.md) |
| 1020 | [Every attempt has a last moment](1020-every-attempt-has-a-last-moment.md) |
| 1030 | [node-redis needs a session, and a halt may end in place](1030-node-redis-needs-a-session.md) |
| 1031 | [Two limits that were choices](1031-what-a-stock-client-repeats-or-loses.md) |
| 1032 | [The Go library gives up safely](1032-the-go-library-gives-up-safely.md) |
| 1033 | [GLIDE with an old list of the slots](1033-glide-with-an-old-list.md) |
| 1040 | [One cluster serves](1040-one-cluster-serves.md) |
| 1041 | [A standby without its archive](1041-a-standby-without-its-archive.md) |
| 1042 | [A store that is far, slow or flaky](1042-a-store-that-is-far-slow-or-flaky.md) |
| 1043 | [The numbers and times of cuts](1043-numbers-and-times-of-cuts.md) |
| 1050 | [Users on every node](1050-users-on-every-node.md) |
| 1051 | [Sealed outcomes](1051-sealed-outcomes.md) |
| 1060 | [The libraries' connections, under forks, TLS and slow links](1060-the-libraries-connections.md) |
| 1070 | [What a small disk reserves, and when it compacts](1070-what-a-small-disk-reserves.md) |
| 1080 | [What independent testers found in 0.4.0, and in its fixes](1080-what-the-testers-found.md) |

## Bugs

One entry for each bug that was found at 253b789 or since. Class A loses data that was confirmed as saved, B gives a wrong answer, C is a security hole, D crashes, hangs or stays
out of service, and E breaks another promise. Those that are still open are also among [the known issues](../README.md#known-issues).

| | |
| --- | --- |
| A1 | [A node with an old disk votes, and commits are silently lost](bug-A1-old-disk-votes.md) |
| A2 | [One lost disk takes the whole cluster, though there are two copies](bug-A2-one-lost-disk.md) |
| A3 | [A restart founds a new, empty cluster](bug-A3-empty-cluster-founded.md) |
| A4 | [Whoever had a lost node's address took its log jobs](bug-A4-jobs-at-a-reused-address.md) |
| A5 | [A native client that outlives a restore confirms writes that are lost, or on the wrong shard](bug-A5-client-outlives-a-restore.md) |
| A6 | [A killed worker's successor deleted files that it had misread](bug-A6-misread-files-deleted.md) |
| A7 | [One misread at a restart destroys the embedded store's last commit](bug-A7-misread-destroys-store.md) |
| A8 | [With one copy, commits were confirmed on a log that was known to be damaged](bug-A8-commits-on-a-damaged-log.md) |
| A9 | [A wait said committed for a token's write that was then lost](bug-A9-wait-skips-token-writes.md) |
| A10 | [A backup from a deposed worker reported success, and lacked committed writes](bug-A10-backup-from-a-deposed-worker.md) |
| A11 | [A cluster restored from a disk snapshot tells tokens that writes which it lacks are committed](bug-A11-snapshot-accepts-later-tokens.md) |
| A12 | [A pipeline of pops got its connection dropped, and the values reached nobody](bug-A12-pops-lose-their-replies.md) |
| A13 | [`rewind` goes ahead though a log that it read falls short](bug-A13-rewind-past-a-short-log.md) |
| A14a | [A deposed leader grants leases from a store that was put back](bug-A14a-deposed-leader-grants-leases.md) |
| A14b | [A standby trusts half the witnesses](bug-A14b-standby-trusts-half.md) |
| A14c | [A stopping worker waited only 500 ms for its disk probe](bug-A14c-stop-does-not-wait-for-probe.md) |
| A14d | [A snapshot was not read back before the files that it replaces were deleted](bug-A14d-snapshot-not-read-back.md) |
| A15 | [A restore that was replaced reports success](bug-A15-replaced-restore-reports-success.md) |
| A16 | [A disk from an abandoned history replaces the record of the cluster that went on](bug-A16-disk-from-an-abandoned-history.md) |
| A17 | [A snapshot of the disks runs the requests of a client that has seen more, and they are called committed](bug-A17-snapshot-runs-a-clients-requests.md) |
| A18 | [One of two nodes accepts changes alone on the wrong disk](bug-A18-wrong-disk-accepts-alone.md) |
| A19a | [A mount point that goes with its disk lets a restart found an empty cluster](bug-A19a-mount-point-vanishes.md) |
| A19b | [A missing bind mount from the same device lets a restart found an empty cluster](bug-A19b-bind-mount-from-the-same-device.md) |
| A20a | [A disk from a rewind that was given up replaces the record of the cluster that went on](bug-A20a-disk-from-an-abandoned-rewind.md) |
| A20b | [A store from a rewind that was given up replaces the witnesses' record](bug-A20b-store-from-an-abandoned-rewind.md) |
| A20c | [A store from a rewind that was given up can still replace the record](bug-A20c-abandoned-rewind-of-two-nodes.md) |
| A21 | [One flipped bit on one member of etcd becomes the record](bug-A21-damaged-etcd-member.md) |
| A22 | [A client that was paused, or held the most replies, lost the values that it had popped](bug-A22-paused-client-loses-pops.md) |
| A23 | [A store that goes back with its only witness replaces the record of a node that joins later](bug-A23-store-goes-back-with-its-only-witness.md) |
| A24 | [An old copy underneath a mount point is served when the disk is not mounted](bug-A24-old-copy-under-a-mount-point.md) |
| A25 | [A node with a read-only config and no state directory keeps no note of its disk](bug-A25-no-place-for-the-mount-note.md) |
| A26 | [An old disk is served while etcd is down](bug-A26-old-disk-while-etcd-is-down.md) |
| A27 | [A clock that is set back lets a store from an abandoned rewind replace the record](bug-A27-abandoned-rewind-and-a-wrong-clock.md) |
| A28 | [With one copy, the old disk of an only witness is served](bug-A28-old-disk-of-an-only-witness.md) |
| A29 | [A snapshot of every disk is served while an intact etcd is out of reach](bug-A29-snapshot-while-etcd-is-down.md) |
| A30 | [A second upgrade threw away what the earlier release had committed since the first was backed out](bug-A30-upgrade-after-a-back-out.md) |
| A31 | [After a start from a snapshot, a token was told that a missing debit was committed](bug-A31-snapshot-while-no-shard-serves.md) |
| A32 | [A wait that a stock client repeats alone confirms a lost write](bug-A32-repeated-wait-confirms-lost-write.md) |
| A33 | [A session that had seen more than its holder's view went on in a snapshot, and its missing debit was called committed](bug-A33-session-ahead-of-its-view.md) |
| A34 | [After a start from a snapshot, a client skipped the rollback, and called a missing write committed](bug-A34-snapshot-with-a-lower-revision.md) |
| A35 | [A31 remained if only some shards were out of service at the snapshot](bug-A35-snapshot-while-some-shards-serve.md) |
| A36 | [A30 remained if the store was lost before the second upgrade](bug-A36-back-out-and-a-lost-store.md) |
| A37 | [A36 remained if the clocks had been fast until the upgrade was backed out](bug-A37-back-out-and-a-fast-clock.md) |
| A38 | [A resumed session counted writes that the cluster lacked as committed](bug-A38-unjudged-token-counts-as-committed.md) |
| A39 | [An unknown command in a library's handshake let a lone wait confirm a lost write](bug-A39-unknown-command-lets-a-lone-wait-through.md) |
| A40 | [A client of a snapshot's copy took commits from the original](bug-A40-original-runs-beside-its-copy.md) |
| A41 | [A30 remained if the abandoned upgrade had been rewound, and its clock was fast](bug-A41-back-out-of-a-rewound-upgrade.md) |
| A42 | [A directory that once stood in for its disk was served again](bug-A42-stand-in-is-served-again.md) |
| A43 | [Another spelling of a directory missed its note, and founded an empty cluster](bug-A43-another-spelling-misses-the-note.md) |
| A44 | [An old copy underneath a mount point was served if the shards lay beside `dir`](bug-A44-shards-beside-the-directory.md) |
| A45 | [A42 remained if the disk was mounted while the node ran, or if there were two disks](bug-A45-late-mount-and-two-mounts.md) |
| A46 | [One start through a link deleted the usual note](bug-A46-a-link-deletes-the-usual-note.md) |
| A47 | [A41 remains if the earlier release's own store had been rewound, and its clock was later slow](bug-A47-back-out-of-an-upgrade-that-began-with-a-rewind.md) |
| A48 | [Two back-outs are still known only by their times](bug-A48-back-out-to-an-older-copy-and-a-slow-clock.md) |
| A49 | [A disk that was mounted only for a while was noted for good](bug-A49-brief-mount-is-noted-for-good.md) |
| A50 | [A disk that had gone was forgotten before its data was back underneath](bug-A50-disk-is-forgotten-too-soon.md) |
| A51 | [A50 remained if the disk underneath stalled](bug-A51-disk-underneath-stalls.md) |
| A52 | [Disks that came back together hid what their stand-ins had committed](bug-A52-disks-come-back-together.md) |
| A53 | [A42 remained if the note could not be written again](bug-A53-note-cannot-be-written.md) |
| A54 | [A52's fix deleted the record of a disk that was up to date](bug-A54-current-disk-loses-its-record.md) |
| A55 | [A52 remains for disks that nothing proves to be old](bug-A55-old-disks-with-no-proof.md) |
| A56 | [A sound cluster could be taken for a back-out, and the advice then lost data](bug-A56-advice-after-a-false-refusal.md) |
| A57 | [A start that was refused left no note of its disk](bug-A57-refused-start-leaves-no-note.md) |
| A58 | [A machine that was replaced while only cut off is still a witness](bug-A58-replaced-machine-is-still-a-witness.md) |
| A59 | [With one copy, a shard was moved to a disk that `status` asked to have replaced](bug-A59-shard-moves-to-a-wrong-disk.md) |
| A60 | [With one copy, a shard confirms writes on a disk that `status` asks to have replaced](bug-A60-idle-shard-serves-from-a-wrong-disk.md) |
| A61 | [A disk that is mounted over a running node shares the old one's stamp](bug-A61-disk-mounted-over-a-running-node.md) |
| A77 | [A chain that is refused for memory tells its gateway that everything is mirrored](bug-A77-refused-chain-claims-to-be-mirrored.md) |
| A78 | [Killing one machine can keep a trade's credit and lose its debit](bug-A78-one-lost-machine-keeps-credit-without-debit.md) |
| A79 | [If one machine returns from a snapshot after a blackout, a replaced disk can vouch for it, and the whole cluster silently goes back](bug-A79-replaced-disk-vouches-for-old-store.md) |
| A80 | [A new machine with a removed node's id can vouch for an old store, and the cluster goes back](bug-A80-new-machine-with-removed-nodes-id-vouches.md) |
| A81 | [A machine that was once the only witness takes the cluster back when it returns from a snapshot](bug-A81-only-witness-goes-back-with-etcd.md) |
| A82 | [One of two witnesses goes back with etcd, and the other's confirmed write is dropped](bug-A82-one-of-two-witnesses-goes-back.md) |
| A83 | [A cluster that grew from one machine goes back to it, though the others join with newer disks](bug-A83-grown-cluster-silently-goes-back-to-first.md) |
| A84 | [The only disk with the newest commits is refilled from an older history](bug-A84-only-disk-with-newest-commits-overwritten.md) |
| A85 | [Disks that etcd shows to be old confirm writes](bug-A85-disks-etcd-shows-to-be-old-confirm.md) |
| A86 | [`accept no-etcd` overwrites etcd's newer record](bug-A86-accept-no-etcd-overwrites-etcds-newer-record.md) |
| A87 | [`rewind` with a clone's config rewinds the running original](bug-A87-clones-rewind-loses-busy-originals-commits.md) |
| A88 | [A node whose volume is not mounted founds an empty cluster, and confirms writes that then vanish](bug-A88-node-without-disk-founds-empty-cluster.md) |
| A89 | [Under the shipped service, a node can forget that its disk must be mounted, and start empty](bug-A89-services-mount-note-goes-to-private-tmp.md) |
| A90 | [With three zones, a confirmed write can lie in one alone](bug-A90-write-confirmed-by-one-zone-alone.md) |
| A91 | [With one copy, one failed sync makes a shard unloadable, though all that was synced is there](bug-A91-one-failed-sync-on-bad-sector-loses.md) |
| A92 | [The scrub skips a log's first sector, so a clean restart loses the shard](bug-A92-bad-first-sector-never-found-and-clean.md) |
| A93 | [One rotten bit, and a worker killed during its repair, lose a whole shard](bug-A93-one-rotten-bit-and-killed-worker-lose.md) |
| A94 | [`WAITAOF` confirms a write that was redirected, and then lost](bug-A94-waitaof-confirms-write-was-redirected.md) |
| A95 | [A machine wakes from a pause or a cut, and runs an abandoned `SET` over a later confirmed one](bug-A95-paused-worker-wakes-and-overwrites-confirmed-write.md) |
| A96 | [A `BLPOP` whose client has left a paused gateway takes a job](bug-A96-client-left-paused-gateway-takes-job.md) |
| A97 | [Default ioredis resends a wait, which confirms a lost write](bug-A97-resent-wait-confirms-lost-write.md) |
| A98 | [A wait that is cut short with `TRYAGAIN` is confirmed by another worker](bug-A98-wait-cut-short-answered-by-another-worker.md) |
| A99 | [A stall of 4 s makes each durable `BLPOP` drop a confirmed job](bug-A99-stalled-commit-drops-popped-job.md) |
| A100 | [A chain destroys gold if its credit overflows or meets another type, or if its pay-back fails](bug-A100-chain-destroys-gold-when-credit-or-pay.md) |
| A101 | [Near the memory limit, a chain can keep its debit and give nothing](bug-A101-chain-keeps-debit-at-memory-limit.md) |
| A116 | [After an outage, pops whose time ran out long ago take confirmed jobs, which GLIDE drops](bug-A116-stale-pops-take-jobs-glide.md) |
| A121 | [If a worker dies under redis-py's chain, the credit commits without the debit](bug-A121-killed-worker-makes-redis-py-run-chain-loose.md) |
| A122 | [GLIDE's cluster client scatters a chain, so the credit commits without the debit](bug-A122-glide-scatters-a-chain.md) |
| A148 | [A wait that is resent over a minute late confirms a lost write](bug-A148-late-resent-wait-confirms-lost-write.md) |
| A149 | [A rewind under a fast clock gives up commits that were made after it](bug-A149-rewind-under-a-fast-clock.md) |
| A151 | [The newest disk is overwritten if 0.2.0 wrote it last](bug-A151-upgrade-overwrites-the-newest-disk.md) |
| A117 | [Rot in a file's header or parity is never repaired, so one more bit loses the shard](bug-A117-rot-in-header-or-parity-is-never.md) |
| A125 | [Two rotten bytes where a block meets its parity lose an only copy's shard](bug-A125-two-rotten-bytes-beside-parity-lose-a-shard.md) |
| A128 | [A restore leaves chains in part if their keys have expired since the backup](bug-A128-restore-leaves-chains-in-part-keys-expire.md) |
| A118 | [With one copy, `rewind --from` goes ahead though other machines lack its logs, and loses their shards](bug-A118-rewind-from-loses-other-machines-shards.md) |
| A119 | [`import` without `--overwrite` puts its library back over one that a client has loaded since](bug-A119-import-replaces-a-library-loaded-meanwhile.md) |
| A120 | [`import` without `--overwrite` brings back jobs taken from a large list that it is still writing](bug-A120-import-brings-back-a-large-lists-jobs.md) |
| A124 | [With one copy, a rewind to before a drain goes ahead, and loses the shards that were moved](bug-A124-rewind-past-a-move-loses-the-moved-shards.md) |
| A123 | [After a cut, the head of an abandoned pipeline overwrites a later confirmed write](bug-A123-abandoned-pipeline-overwrites-confirmed-write.md) |
| A126 | [Of two waits that ioredis resends, the second confirms a lost write](bug-A126-second-resent-wait-confirms-lost-write.md) |
| A127 | [A rollback opens a refused chain again, beside the rival that took its hold](bug-A127-rollback-reopens-refused-chain-beside-rival.md) |
| A114 | [A failover leaves racing chains in part](bug-A114-drain-leaves-chains-in-part.md) |
| A115 | [A rival's `DEL` fails the step after a chain's `SET NX`, despite its hold](bug-A115-rival-changes-what-set-nx-does.md) |
| A102 | [A second call during `run` makes gold, or confirms a lost write, in Python, TypeScript and C++](bug-A102-second-call-during-run-makes-gold-or.md) |
| A103 | [`import` ignores the database in a URL, and with `--overwrite` empties database 0](bug-A103-import-ignores-database-in-urls.md) |
| A104 | [`import` replaces a library of functions without `--overwrite`](bug-A104-import-replaces-library-without-overwrite.md) |
| A105 | [Giving up shard 0 can wipe the functions of every shard](bug-A105-giving-up-shard-0-wipes-functions.md) |
| A106 | [Restoring a shard leaves out its scripts](bug-A106-restoring-shard-leaves-out-scripts.md) |
| A108 | [`import` without `--overwrite` deletes keys that others write meanwhile](bug-A108-import-deletes-others-writes.md) |
| A109 | [A backup silently saves another cluster that has one of the config's addresses](bug-A109-backup-saves-another-cluster.md) |
| A110 | [A restore asks to be run again after it has opened the cluster](bug-A110-restore-asks-to-run-again-after-opening.md) |
| A111 | [A backup's manifest has no checksum](bug-A111-manifest-has-no-checksum.md) |
| A112 | [`import` without `--overwrite` replaces a write that lands within its batch](bug-A112-import-overwrites-write-within-its-batch.md) |
| A113 | [`import` without `--overwrite` brings back what a client deleted or popped](bug-A113-import-brings-back-removed-keys.md) |
| A107 | [A short stall makes redis-py repeat a blocking pop, and lose a job](bug-A107-short-stall-loses-popped-job.md) |
| A129 | [A resent wait with nothing before it lets the next one confirm a lost write](bug-A129-refused-lone-wait-lets-the-next-confirm.md) |
| A130 | [For a user who may not run `CLIENT` or `INFO`, a resent wait confirms a lost write](bug-A130-forbidden-greeting-hides-a-resent-wait.md) |
| A131 | [A token's blocking pop gets `NOPERM` although it has taken a job](bug-A131-tokens-pop-gets-noperm-after-taking-a-job.md) |
| A132 | [A chain that is delayed for under three seconds pays for a key that has expired](bug-A132-briefly-delayed-chain-pays-for-expired-key.md) |
| A133 | [The newest disk is overwritten if the snapshots run at new addresses, or are from before a rewind](bug-A133-snapshots-at-new-addresses-overwrite-newest-disk.md) |
| A134 | [A restore leaves in part a delayed chain that the cluster pays back](bug-A134-restore-does-not-pay-back-delayed-chain.md) |
| A135 | [Others' plain writes make a delayed chain's step too much work](bug-A135-grown-key-makes-a-chains-step-too-much-work.md) |
| A136 | [A dead producer's write runs after the outage, over a confirmed one](bug-A136-dead-producers-write-runs-after-the-outage.md) |
| A137 | [Another chain's `SORT ... GET` expires a key that a delayed chain holds](bug-A137-chains-sort-expires-a-held-key.md) |
| A139 | [A chain whose later command depends on an `SPOP`'s draw stands in part](bug-A139-chain-that-depends-on-a-draw-stands-in-part.md) |
| A140 | [Others' writes make a delayed chain's `ZREM` too much work](bug-A140-filled-key-makes-a-chains-zrem-too-much-work.md) |
| A141 | [A write to a key that a chain's `SORT ... BY` reads makes it stand in part](bug-A141-changed-weight-fails-a-chains-sort.md) |
| A142 | [Another client's `LPOP` makes a delayed chain's `LREM` too much work](bug-A142-pop-makes-a-chains-lrem-too-much-work.md) |
| A143 | [Earlier chains' pending additions make a later chain's trim too much work](bug-A143-pending-additions-fail-a-chains-trim.md) |
| A144 | [A chain's second `SPOP` can draw too long a reply, and leave the chain in part](bug-A144-chains-second-draw-is-too-long.md) |
| A145 | [A rival uses up the range that a chain's step needs](bug-A145-rival-uses-up-the-range-of-a-chains-step.md) |
| A146 | [A few short additions move long members into a chain's trim](bug-A146-push-moves-long-members-into-a-chains-trim.md) |
| A147 | [One `ZADD` turns a delayed chain's trim from a rebuild into too much work](bug-A147-one-zadd-ends-the-rebuild-of-a-chains-trim.md) |
| A150 | [A new key for tokens voids the holds of unfinished chains](bug-A150-new-key-for-tokens-leaves-chains-in-part.md) |
| A152 | [A new pattern makes a checked chain's `PUBLISH` too much work](bug-A152-new-pattern-fails-a-chains-publish.md) |
| A153 | [An element that is put back into a renamed list passes a chain's hold](bug-A153-put-back-passes-a-chains-hold.md) |
| A154 | [A chain's trim of gigabytes gets its worker killed twice, and the chain stands in part](bug-A154-chains-trim-hangs-its-worker-twice.md) |
| A155 | [A conditional `EXPIRE` after a draw hides long members from a chain's check](bug-A155-expiry-after-a-draw-hides-long-members.md) |
| A195 | [`import` verifies an empty copy if the source's `INFO` lists no database](bug-A195-import-misses-databases-that-info-leaves-out.md) |
| A196 | [`backup s3://…` succeeds, and writes a local directory named `s3:`](bug-A196-url-is-taken-for-a-local-path.md) |
| A197 | [A key that had expired at a chain's check fails its step by a slower clock](bug-A197-expired-key-comes-back-for-a-chains-step.md) |
| A156 | [Snapshots of different ages are taken for damage, and confirm writes](bug-A156-snapshots-of-different-ages-confirm-writes.md) |
| A157 | [One `accept lost-commits` gives up both histories, though it names only one](bug-A157-one-accept-gives-up-both-histories.md) |
| A158 | [A disk of 0.2.0 is overwritten if the snapshots made more changes before the upgrade](bug-A158-snapshots-that-ran-on-0-2-0.md) |
| A159 | [A second wait makes a gateway forget a lost write, and a late repeat then confirms it](bug-A159-second-wait-erases-the-record-of-a-loss.md) |
| A160 | [One `accept lost-commits` still gives up both histories, if a coordinator is paused or cut off for 5 s](bug-A160-pause-renews-a-spent-accept.md) |
| A161 | [A new cluster takes over the one that had its address](bug-A161-new-cluster-takes-over-another.md) |
| A162 | [A clean restart makes ioredis send a credit again without its debit](bug-A162-clean-restart-resends-a-lone-credit.md) |
| A163 | [A halt ends with its connection, so a credit that is sent again runs alone](bug-A163-halt-ends-with-its-connection.md) |
| A164 | [A clean restart cuts a pipeline of ioredis, and runs what is behind it](bug-A164-clean-restart-cuts-a-pipeline.md) |
| A165 | [A clean restart cuts a pipeline that is still arriving, and runs what is behind it](bug-A165-clean-restart-cuts-an-arriving-pipeline.md) |
| A166 | [A new cluster with an unresolved host name takes over another](bug-A166-unresolved-name-lets-a-cluster-take-over.md) |
| A167 | [A stop runs out of time to refuse a pipeline, and what is behind it runs](bug-A167-stop-cannot-refuse-a-whole-pipeline.md) |
| A175 | [After a break, node-redis sends the rest of a long pipeline](bug-A175-node-redis-sends-the-rest-after-a-break.md) |
| A168 | [A stop cuts a pipeline whose commands exactly fill its packets](bug-A168-stop-cuts-a-pipeline-of-whole-packets.md) |
| A138 | [A paused machine that carried a tunnel passes on an abandoned write, over a confirmed one](bug-A138-paused-tunnel-host-passes-on-abandoned-write.md) |
| B1 | [Two workers served one shard, and the durable port gave stale reads](bug-B1-two-owners.md) |
| B2 | [A credit ran behind a debit that was refused for its neighbours' sake](bug-B2-credit-behind-a-refused-run.md) |
| B3a | [A repeated `DO` ran twice if its first attempt was over 30 s late](bug-B3a-late-attempt-runs-twice.md) |
| B3b | [A write that was told lost ran after the rollback](bug-B3b-lost-write-runs-later.md) |
| B3c | [A write that got `OOM` ran later](bug-B3c-write-runs-after-oom.md) |
| B4 | [A default client commits a credit whose debit was rolled back](bug-B4-default-clients-reconnect-unseen.md) |
| B5a | [Replies that piled up behind a stalled shard got connections dropped](bug-B5a-replies-behind-a-stalled-shard.md) |
| B5b | [In an outage the gateway stopped reading, and stock clients timed out while they wrote](bug-B5b-outage-stops-reading.md) |
| B5c | [A long pipeline that was written before it was read deadlocked](bug-B5c-long-pipeline-deadlocks.md) |
| B5d | [The session port dropped a pipeline of large reads](bug-B5d-session-port-drops-large-reads.md) |
| B6a | [`SCAN` and its kin miss names after a worker restarts](bug-B6a-scan-misses-names-after-a-load.md) |
| B6b | [`SCAN` never ends with node-redis 4](bug-B6b-scan-cursor-passes-53-bits.md) |
| B7 | [A token can lose three seconds, where one is promised](bug-B7-token-loses-three-seconds.md) |
| B8a | [One Ctrl-C loses a trade's gold](bug-B8a-one-interrupt-loses-a-trade.md) |
| B8b | [An interrupted command ran, and was said to have had no effect](bug-B8b-interrupted-command-ran.md) |
| B8c | [The first `BADTOKEN` is believed, though that gateway's clock is wrong](bug-B8c-first-badtoken-is-believed.md) |
| B8d | [A token is given out between two attempts](bug-B8d-token-between-two-attempts.md) |
| B8e | [A deferred result is told lost, and survives](bug-B8e-deferred-result-after-a-retry.md) |
| B9a | [C# changes some doubles](bug-B9a-csharp-changes-doubles.md) |
| B9b | [After `Thread.Abort` a command has run, and nothing is in doubt](bug-B9b-aborted-call-is-not-in-doubt.md) |
| B9c | [After a final doubt, calls that were never sent say that they may have run](bug-B9c-calls-after-a-final-doubt.md) |
| B9d | [A rollback that was told cannot be acknowledged from another thread](bug-B9d-rollback-told-on-another-thread.md) |
| B10 | [`SRANDMEMBER` gives one member in 85% of draws](bug-B10-srandmember-is-not-random.md) |
| B11 | [Two refusals by one gateway count as one from each of two](bug-B11-one-gateway-counts-as-two.md) |
| B12 | [TypeScript's `resume(undefined)` starts a new session](bug-B12-resume-of-nothing.md) |
| B13 | [TypeScript merges keys that have half a surrogate pair](bug-B13-half-a-surrogate-pair.md) |
| B14 | [`acknowledge` just after `resume` accepts a loss that was never raised](bug-B14-acknowledge-before-told.md) |
| B15 | [A command that was shed after only its first bytes was taken for a data command](bug-B15-partial-command-shed-as-data.md) |
| B16 | [A token's transaction that lost a command to shedding was said not to have run](bug-B16-shed-transaction-aborts-a-repeat.md) |
| B17 | [A gateway whose clock is over a day behind kills live tokens](bug-B17-slow-clock-kills-tokens.md) |
| B18 | [With over 256 recovery cuts, a wrong clock forgets the oldest too soon](bug-B18-wrong-clock-forgets-cuts.md) |
| B19 | [Random commands shunned long members](bug-B19-random-commands-shun-long-members.md) |
| B20 | [A stock client that names no library can commit a credit whose debit was rolled back](bug-B20-unnamed-clients-reconnect-unseen.md) |
| B20a | [ioredis up to 5.7 and node-redis 3 commit a credit whose debit was rolled back](bug-B20a-older-node-libraries-reconnect-unseen.md) |
| B21 | [A leader that was suspended keeps the cluster's clock behind for good](bug-B21-suspended-leader-keeps-the-clock-behind.md) |
| B22 | [One machine's monotonic clock jumps ahead, and every token dies](bug-B22-jumping-clock-kills-tokens.md) |
| B23 | [A gateway refuses live tokens before it knows the cluster's time](bug-B23-new-leaders-clock-refuses-tokens.md) |
| B24 | [A gateway whose copy of the cluster's clock is ahead refuses live tokens for good](bug-B24-gateway-stays-ahead-of-the-clock.md) |
| B25 | [A live token is refused after 1,024 changes of leader](bug-B25-many-leaders-kill-a-token.md) |
| B26 | [A worker that jumped and was cut off brings a replaced clock back](bug-B26-replaced-clock-comes-back.md) |
| B27 | [A token's transaction that a stock client repeats is told that it did not run](bug-B27-repeated-exec-told-not-run.md) |
| B28 | [A gateway could be silent for two timeouts, so a stock client wrote twice](bug-B28-silence-past-the-timeout.md) |
| B29 | [Freeing a C queue dropped a final doubt, and `resolve` then said "not sent" of a debit that ran](bug-B29-freed-queue-drops-a-final-doubt.md) |
| B30 | [A clock that has jumped is believed if the other workers have restarted](bug-B30-jumped-clock-is-believed-after-restarts.md) |
| B31 | [A native client whose clock had jumped called fresh tokens expired](bug-B31-resume-believes-a-clock-that-jumped.md) |
| B32 | [A transaction with no token that had run was told `ERR EXEC without MULTI`](bug-B32-repeated-plain-exec-told-not-run.md) |
| B33 | [On the session port the extra quarters of the timeout added up past 5 s, so a stock client wrote twice](bug-B33-quarters-add-up-on-the-session-port.md) |
| B34 | [A write behind a repeated `EXEC` was told `HALTED`, though it had run](bug-B34-halted-write-had-run.md) |
| B35 | [A cluster-wide command kept earlier replies waiting, so a stock client wrote twice](bug-B35-sweep-holds-earlier-replies.md) |
| B36 | [A cluster-wide command at the front of a pipeline made a stock client write twice](bug-B36-sweep-at-the-front.md) |
| B37 | [`acknowledge` on a resumed session denied a rollback that its client had not heard of](bug-B37-lagging-view-denies-a-rollback.md) |
| B38 | [C# sent a negative zero as `0`](bug-B38-csharp-drops-the-sign-of-zero.md) |
| B39 | [A long wait in a pipeline made a stock client write twice](bug-B39-long-wait-in-a-pipeline.md) |
| B40 | [Rollbacks put off a command for several shards without end](bug-B40-rollbacks-put-off-a-split-command.md) |
| B41 | [Once the cluster's clock has started again, one machine's wall clock decides at its gateway](bug-B41-one-wall-clock-decides.md) |
| B42 | [With no fault, redis.asyncio sent a long pipeline again](bug-B42-slow-pipeline-is-sent-again.md) |
| B43 | [A write that a library repeated unseen was told that it had not run](bug-B43-repeated-write-told-not-run.md) |
| B44 | [A write that a library repeats unseen can get `OOM`, though it has run](bug-B44-repeated-write-gets-oom.md) |
| B45 | [redis.asyncio sends a pipeline again that is too long to read ahead](bug-B45-pipeline-too-long-to-read-ahead.md) |
| B46 | [B39 remained if a pipeline's first piece was short](bug-B46-short-first-piece.md) |
| B47 | [A gateway that woke from a suspension ran an expired token](bug-B47-woken-gateway-runs-an-expired-token.md) |
| B48 | [A cluster that is suspended as a whole does not count that time against tokens](bug-B48-whole-cluster-is-suspended.md) |
| B49 | [Libraries that were only slowed took the room that stalled connections need](bug-B49-slowed-libraries-take-the-room.md) |
| B50 | [B43 remained if a repeat's first piece was short](bug-B50-repeat-with-a-short-first-piece.md) |
| B51 | [A repeat that pauses between two short writes is told that it did not run](bug-B51-repeat-with-a-pause.md) |
| B52 | [go-redis ran a pipeline's writes three times while another shard was down](bug-B52-go-redis-repeats-after-tryagain.md) |
| B53 | [go-redis was told that a write had not run, after repeating it on a pooled connection](bug-B53-go-redis-repeats-on-a-pooled-connection.md) |
| B54 | [With no fault, go-redis ran a long pipeline up to four times](bug-B54-go-redis-repeats-a-long-pipeline.md) |
| B55 | [A worker's lease outlasted its machine's suspension](bug-B55-lease-outlasts-a-suspension.md) |
| B56 | [Of two wall clocks, the right one was dropped, and a live token was refused](bug-B56-right-clock-of-two-is-dropped.md) |
| B57 | [B54 remained on the fast and durable ports](bug-B57-go-redis-on-the-plain-ports.md) |
| B58 | [Reads behind a write outlasted the timeout of go-redis](bug-B58-go-redis-reads-behind-a-write.md) |
| B59 | [A read before the first write still outlasted the timeout of go-redis](bug-B59-read-before-a-write-outlasts-go-redis.md) |
| B60 | [After `WATCH` was refused, `EXEC` ran unguarded](bug-B60-exec-after-a-refused-watch.md) |
| B61 | [A clean restart made stock clients run writes twice](bug-B61-clean-restart-runs-writes-twice.md) |
| B62 | [A pipelined read or deletion got its neighbour's `OOM`](bug-B62-neighbours-oom.md) |
| B72 | [On a worker's port, a token escaped its user's rights](bug-B72-token-escapes-its-users-rights.md) |
| B73 | [A machine that wakes from a suspension gives stale values on the durable port](bug-B73-suspended-machine-gives-stale-durable-reads.md) |
| B74 | [A redirected chain runs as loose commands, so its credit can commit without its debit](bug-B74-redirected-chain-runs-credit-without-debit.md) |
| B75 | [A move between `WATCH` and `EXEC` lets the transaction run unguarded](bug-B75-move-lets-watched-transaction-run-unguarded.md) |
| B76 | [`EXEC` runs unguarded behind a redirected `WATCH`](bug-B76-exec-runs-behind-redirected-watch.md) |
| B77 | [A pipeline that pauses is reordered by a move](bug-B77-pause-in-pipeline-reorders-it-when-shard.md) |
| B78 | [A chain or a message overtakes a redirected write](bug-B78-chain-or-message-overtakes-redirected-write.md) |
| B79 | [After a move, a token's write overtakes a plain one in the same pipeline](bug-B79-tokens-write-overtakes-plain-one-after-move.md) |
| B80 | [After a rollback, a blocked `XREAD $` skips committed entries](bug-B80-blocked-xread-misses-entries-after-rollback.md) |
| B81 | [A clean stop tells `BLPOP key 60` after 1 s that its time is up](bug-B81-clean-stop-tells-blocked-pop-time-up.md) |
| B82 | [`BLPOP` gives nil for a list that has a job, while another gateway is paused](bug-B82-blocking-pop-finds-nothing-in-list.md) |
| B83 | [A later waiter takes an earlier one's element](bug-B83-later-waiter-takes-earlier-waiters-element.md) |
| B84 | [A chain in redis-py's default pipeline leaves a pooled connection answering `QUEUED` to everything](bug-B84-nested-chain-leaves-pool-answering-queued.md) |
| B85 | [`SESSION NEW` behind a refused `SELECT` gives a token for database 0](bug-B85-token-made-for-wrong-database-behind-refused.md) |
| B86 | [`EXEC` runs unguarded behind a huge `WATCH`](bug-B86-exec-runs-unguarded-behind-huge-watch.md) |
| B87 | [A clean stop cuts a pipeline that pauses, and it runs twice](bug-B87-clean-stop-cuts-pipeline-then-runs-twice.md) |
| B88 | [With no fault, the head of a 190 MB pipeline runs several times](bug-B88-long-pipeline-runs-many-times.md) |
| B89 | [A TLS 1.2 connection is cut at its 2^24th record, and a write runs twice](bug-B89-long-lived-tls-1-2-connection-cut.md) |
| B90 | [After a cut of 8 s, BullMQ repeats every job that was in progress](bug-B90-bullmq-repeats-jobs-after-outage.md) |
| B91 | [A cluster client hears each expiry once for every worker](bug-B91-cluster-client-hears-each-expiry.md) |
| B92 | [After a move, ioredis hears sharded messages twice](bug-B92-sharded-subscriber-hears-twice-after-move.md) |
| B93 | [GLIDE's scan skips shards that move](bug-B93-glides-scan-skips-shards-move-meanwhile.md) |
| B94 | [`KEYS` and `DBSIZE` miss shards that move](bug-B94-move-hides-keys-from-keys-and-dbsize.md) |
| B95 | [Cluster clients count each subscriber once for every worker](bug-B95-cluster-clients-count-each-subscriber-once.md) |
| B96 | [`PUBLISH` counts the wrong subscribers in a chain, or in a function on the direct path](bug-B96-chains-publish-counts-another-gateways-subscribers.md) |
| B97 | [`CLIENT LIST` shows only its own connection, so BullMQ finds no workers](bug-B97-client-list-hides-queue-workers.md) |
| B98 | [Giving up a lost shard pays back a debit whose credit stays](bug-B98-giving-up-shard-refunds-debits-whose-credits.md) |
| B99 | [Python's `run` replays a set in another order, and leaves the action half done](bug-B99-python-run-replays-set-in-another-order.md) |
| B100 | [After an aborted `Run`, C# answers later calls from its log](bug-B100-csharp-aborted-run-answers-later-calls.md) |
| B101 | [The C library lists as lost what an action has done again](bug-B101-c-lists-as-lost-what-action.md) |
| B102 | [`run` says "not sent" of a debit that is committed](bug-B102-run-says-not-sent-of-debit.md) |
| B103 | [C, C++ and C# give a failed command's error as its value, inside a transaction](bug-B103-c-transaction-gives-commands-error-as-value.md) |
| B104 | [A native transaction's `FLUSHALL` empties one shard of every database, and says OK](bug-B104-native-transaction-flushes-one-shard-and-says.md) |
| B105 | [A long transaction forgets a script, and commits debits without their credits](bug-B105-long-transaction-forgets-script-and-runs.md) |
| B106 | [A function with a large reply runs twice on its library's variables](bug-B106-function-runs-twice-on-librarys-variables.md) |
| B107 | [Four kinds of Lua script give other replies than in Redis](bug-B107-lua-differs-from-redis.md) |
| B108 | [`RANDOMKEY` swallows expiry events](bug-B108-randomkey-swallows-expiry-events.md) |
| B109 | [A hash that expires with its fields gives no event](bug-B109-hashes-with-field-deadlines-expire-without-events.md) |
| B110 | [`INCRBYFLOAT` with an exponent is not exact](bug-B110-incrbyfloat-with-exponent-not-exact.md) |
| B111 | [A repeated script that ran is called "not executed" if its user has gained a right](bug-B111-repeated-script-called-not-executed-after-grant.md) |
| B112 | [`import` copies only one master's functions](bug-B112-import-misses-functions-of-all-but-one.md) |
| B113 | [`import` keeps deleted keys if the source refuses `EXISTS`](bug-B113-import-calls-deleted-keys-verified-if-exists.md) |
| B114 | [`import` does not compare streams' idle times](bug-B114-import-does-not-compare-streams-idle-times.md) |
| B115 | [After a second restore, a loaded function misses a node whose clock is ahead](bug-B115-functions-loaded-after-second-restore-miss-node.md) |
| B116 | [GLIDE loses its `WATCH` if it lists the slots again after a move](bug-B116-client-lists-slots-again-loses-watch.md) |
| B125 | [After a node is drained, ioredis and GLIDE run a third of their transactions without their `WATCH`](bug-B125-transactions-run-without-their-watch-after-drain.md) |
| B127 | [After a move, redis-py's `SSUBSCRIBE` is confirmed, and never hears anything](bug-B127-redis-py-never-hears-moved-sharded-channel.md) |
| B128 | [A clean stop ends a watch unseen, and the transaction runs unguarded](bug-B128-clean-stop-lets-watched-transaction-run.md) |
| B117 | [Cancelling `run` after a rollback hides the loss](bug-B117-cancelled-run-hides-its-rollback.md) |
| B118 | [A library's `publish` counts nobody once it has routes](bug-B118-routed-publish-counts-nobody.md) |
| B119 | [`PUBSUB SHARDCHANNELS` is refused as unknown](bug-B119-pubsub-shardchannels-is-refused.md) |
| B121 | [A signal's ordinary exception ends Python's run and hides its rollback](bug-B121-signals-ordinary-exception-hides-rollback-of.md) |
| B122 | [A cluster client that knows only juniors sees no keys, and its FLUSHALL removes nothing](bug-B122-client-knows-only-juniors-flushes.md) |
| B123 | [A pushed-back element outlives a confirmed FLUSHALL or DEL, loses its deadline, and is reordered](bug-B123-pushed-back-element-outlives-flushall-and.md) |
| B126 | [While the senior master fails over, `FLUSHALL` is confirmed and removes nothing](bug-B126-flushall-removes-nothing-while-senior-fails-over.md) |
| B129 | [Python's `run` takes any two errors for the same reply, and tells of a loss that it has made good](bug-B129-python-run-takes-any-two-errors-for-same.md) |
| B130 | [The unasked `MOVED` swaps two writes on one connection](bug-B130-unasked-moved-swaps-two-writes.md) |
| B131 | [A second `WATCH` at the new owner hides the first](bug-B131-second-watch-hides-the-first.md) |
| B132 | [A rolling restart forgets a watch and its copy](bug-B132-rolling-restart-forgets-a-watch.md) |
| B133 | [The refusal over two histories ends if etcd is down and a node restarts](bug-B133-refusal-over-two-histories-ends-without-etcd.md) |
| B134 | [`import` says that all is verified, but misses a master that has keys and no slot](bug-B134-import-misses-master-with-no-slot.md) |
| B141 | [`import` says that all is verified, but misses a master that the named node has not heard of](bug-B141-import-trusts-one-nodes-stale-slots.md) |
| B142 | [`import` calls a copy verified against a replica that has lost its master](bug-B142-import-verifies-against-a-stale-replica.md) |
| B143 | [In plain C, an action is replayed if its refused call was no command](bug-B143-c-replays-after-a-refused-wait.md) |
| B144 | [A refusal over two histories that began without etcd ends when etcd returns](bug-B144-refusal-that-began-without-etcd-ends.md) |
| B145 | [An empty etcd ends the refusal if the node that is off was on the store's side](bug-B145-empty-etcd-ends-refusal-for-stores-side.md) |
| B146 | [An empty etcd ends the refusal if the node that is off showed its commits while etcd was down](bug-B146-commits-shown-while-etcd-is-down.md) |
| B147 | [An old etcd ends the refusal if the node on the store's side is off](bug-B147-old-etcd-ends-refusal-for-stores-side.md) |
| E204 | [A blocked `XREAD $` is told of a loss that a mirror prevented](bug-E204-blocked-xread-told-of-no-loss.md) |
| B148 | [An empty etcd ends the refusal if the node that is off last ran on an empty or old disk](bug-B148-empty-disk-erases-noted-commits.md) |
| B153 | [A node that is off still counts as running on its empty disk](bug-B153-gone-node-counts-as-on-its-empty-disk.md) |
| B154 | [An empty disk still erases noted commits, if the refusal began without etcd](bug-B154-empty-disk-erases-commits-noted-without-etcd.md) |
| B155 | [An old etcd from after the histories parted erases the commits of a node that is off](bug-B155-etcd-from-after-the-parting-erases-notes.md) |
| B156 | [A stop that begins seconds later still cuts a slow pipeline](bug-B156-later-stop-cuts-a-slow-pipeline.md) |
| B200 | [redis-py calls a watched transaction that ran "not executed"](bug-B200-spare-halted-hides-indoubt.md) |
| B300 | [Tokens' replies change places behind an `UNWATCH`](bug-B300-tokens-replies-change-places.md) |
| B520 | [An order that a gateway has held up runs twice](bug-B520-held-up-order-runs-twice.md) |
| B149 | [A restart parts a transaction from its watch on a gateway's ports](bug-B149-restart-parts-a-watch-at-a-gateway.md) |
| B180 | [A cluster that refuses every write for memory is `healthy`](bug-B180-full-cluster-is-healthy.md) |
| B151 | [A clean stop cuts a slow pipeline, and it runs twice](bug-B151-clean-stop-cuts-a-slow-pipeline.md) |
| B135 | [A replay of `run` admits a second call, so a credit runs behind its failed debit](bug-B135-replay-admits-a-second-call.md) |
| B136 | [A restored hold of a finished chain sets another chain's clock back](bug-B136-stale-hold-ends-a-lease-early.md) |
| B137 | [A chain's `SORT ... GET` copies a held key past its deadline](bug-B137-chains-sort-copies-an-expired-key.md) |
| B138 | [In C++ and C#, a replay of `run` admits a second call, so a credit runs behind its failed debit](bug-B138-native-replay-admits-a-second-call.md) |
| B139 | [Python's `run` replays `mget([])` as the list that the action has since changed](bug-B139-python-replays-a-changed-empty-mget.md) |
| B140 | [On the fast port, the start of a long pipeline runs several times](bug-B140-long-pipeline-repeats-on-the-fast-port.md) |
| B124 | [In a commit stall, default redis-py silently repeats BLMOVE or XREADGROUP, so one call takes two jobs](bug-B124-stall-makes-redis-py-repeat-blocking.md) |
| B150 | [A blank node joins a cluster of another name, and serves that one's data](bug-B150-blank-node-joins-another-cluster.md) |
| B152 | [A clean restart resets a busy client, which repeats writes](bug-B152-clean-restart-resets-a-busy-client.md) |
| C1 | [With TLS on, one stranger stops the cluster](bug-C1-empty-tls-records.md) |
| C2 | [A stranger on a dead worker's port becomes an operator](bug-C2-relayed-handshake.md) |
| C3 | [With only the password, a client acts as a gateway](bug-C3-client-poses-as-a-gateway.md) |
| C4a | [With TLS, strangers keep every place at a gateway](bug-C4a-strangers-on-tls-keep-their-places.md) |
| C4b | [Strangers fill a gateway's buffers, and a rightful client is dropped](bug-C4b-strangers-fill-the-buffers.md) |
| C5 | [The key that signs tokens lies in the clear in etcd](bug-C5-token-key-in-etcd.md) |
| C6a | [Crafted key names freeze a worker at a durable read](bug-C6a-unseeded-hash-of-changed-keys.md) |
| C6b | [Clients are told the hash seed, and can freeze a worker](bug-C6b-clients-are-told-the-hash-seed.md) |
| C7a | [A client's small frame takes gigabytes of a worker](bug-C7a-small-frame-takes-gigabytes.md) |
| C7b | [Receipts with stamps from the future never expired](bug-C7b-receipts-from-the-future.md) |
| C8 | [The C library returns a freed reply](bug-C8-freed-reply.md) |
| C9 | [A burst of strangers gets a rightful client reset](bug-C9-burst-of-strangers.md) |
| C10 | [Under TLS, a client that sends `RESET` is cut off](bug-C10-reset-under-tls.md) |
| C11 | [A stranger that held a dead worker's port for a moment is admitted by its successor](bug-C11-handshake-passed-to-a-successor.md) |
| C12 | [A scan's cursors give away the hash seed](bug-C12-cursors-give-away-the-seed.md) |
| C13 | [A stranger that calls from the dialler's own address is still admitted](bug-C13-stranger-shares-the-diallers-address.md) |
| C14 | [A script's argument can be taken for a user's permit, and cut the script short](bug-C14-value-looks-like-permit-cuts-script-short.md) |
| C15 | [One read-only script crashes its worker, and then each successor](bug-C15-one-script-crashes-worker-in-unpack.md) |
| C16 | [A script of 88 bytes hangs its worker](bug-C16-short-read-only-script-hangs-worker.md) |
| C17 | [Refused `FUNCTION LOAD`s take memory without bound](bug-C17-refused-libraries-take-workers-memory-without-bound.md) |
| C18 | [A user who may not write can replace any function](bug-C18-user-who-may-not-write-replaces-functions.md) |
| C19 | [With only the password, a native client plants a function that nobody can remove](bug-C19-native-client-plants-functions-nobody-can-remove.md) |
| C20 | [A misspelt command passes the rule that forbids it](bug-C20-misspelt-command-passes-rule-forbids.md) |
| C21 | [Some ACL rules are accepted, and forbid nothing](bug-C21-some-rules-accepted-and-forbid-nothing.md) |
| C22 | [A restarted gateway accepts a revoked password](bug-C22-restarting-gateway-takes-revoked-password-for-moment.md) |
| C23 | [A deleted user's connections stay if its name is used again](bug-C23-deleted-users-connections-stay-if-name-used.md) |
| C24 | [A deleted user can log in while others are being edited](bug-C24-deleted-user-can-log-in-while-other.md) |
| C25 | [A deleted user reads and writes with commands that it had parked](bug-C25-deleted-user-reads-and-writes-with-commands.md) |
| C26 | [A slip in the users' file logs a password](bug-C26-slip-in-users-file-logs-password.md) |
| C27 | [`ACL SETUSER` destroys a neighbouring file, and can leave the passwords readable](bug-C27-editing-user-destroys-operators-file-beside.md) |
| C28 | [`import` takes passwords only in its arguments](bug-C28-import-takes-passwords-only-in-arguments.md) |
| C29 | [`import` prints the source's password if the server's error repeats it](bug-C29-import-prints-the-sources-password.md) |
| C30 | [`import` sends the source's password in the clear, if a replica of a TLS master is named by its Unix socket](bug-C30-import-sends-password-in-the-clear.md) |
| C31 | [`import` sends the source's password in the clear to a TLS master, if the replica hides its settings](bug-C31-import-sends-password-if-config-is-hidden.md) |
| C32 | [`up` serves protected data to anyone if it is run again without its password](bug-C32-up-again-drops-its-protection.md) |
| C36 | [A user with `-chain` can still queue a chain](bug-C36-queued-chain-passes-the-rule.md) |
| C690 | [With users and no password, a stranger may `FLUSHALL`](bug-C690-named-users-guard-nothing-without-a-password.md) |
| C691 | [A deleted user logs in at the next node](bug-C691-a-deleted-user-logs-in-at-the-next-node.md) |
| C692 | [`up` opens guarded data once `cluster.toml` is gone](bug-C692-up-opens-its-data-once-its-note-is-gone.md) |
| C693 | [A copy of a cluster edits the original's users](bug-C693-a-copy-of-a-cluster-edits-the-originals-users.md) |
| C694 | [A token opens a database that its user may not select](bug-C694-a-token-opens-a-database-that-its-user-may.md) |
| C695 | [`MONITOR` shows a token's commands from such a database](bug-C695-monitor-shows-a-tokens-commands-from-a-forbidden-database.md) |
| C696 | [A write that waits out an outage keeps its old rights](bug-C696-a-write-that-waits-out-an-outage-keeps-its.md) |
| C697 | [A user who may read an order's key, and guesses its steps, can learn their replies](bug-C697-an-orders-key-shows-balances-that-its-reader-may.md) |
| C698 | [A password in an etcd URL reaches the log, `status` and the page](bug-C698-a-password-in-an-etcd-url-reaches-the-log.md) |
| C699 | [A slip in the config logs a secret](bug-C699-a-slip-in-the-config-logs-a-secret.md) |
| C930 | [An older edit brings a deleted user back on every node](bug-C930-an-older-edit-brings-a-deleted-user-back.md) |
| C931 | [A deleted user's connection stays at a node that was cut off](bug-C931-a-deleted-users-connection-stays-at-a-node-that-was-cut-off.md) |
| C932 | [`ACL DELUSER` is confirmed without a node that has just joined](bug-C932-deluser-is-confirmed-without-a-node-that-has-just-joined.md) |
| C933 | [`up` keeps the old password behind a link that is switched](bug-C933-up-keeps-the-old-password-behind-a-switched-link.md) |
| C938 | [A crash just after `ACL DELUSER` keeps it from a stopped node](bug-C938-a-crash-after-deluser-keeps-it-from-a-stopped-node.md) |
| D1a | [Some shards were never compacted](bug-D1a-shards-never-compacted.md) |
| D1b | [A copy that stalled at times missed every snapshot, and filled its disk](bug-D1b-stalling-copy-never-compacted.md) |
| D1c | [Every rollback abandoned a snapshot](bug-D1c-rollback-abandons-snapshot.md) |
| D2a | [The log filled a disk that was twice the data, for good](bug-D2a-log-fills-the-disk.md) |
| D2b | [One write that was too large for the disk left its shard read-only](bug-D2b-large-write-leaves-shard-read-only.md) |
| D2c | [Refused writes keep reads from a full disk](bug-D2c-refused-writes-starve-reads.md) |
| D3a | [A trimmed sorted set frees no memory, so `OOM` never ends](bug-D3a-a-trimmed-sorted-set-frees-no-memory.md) |
| D3b | [A refused `ZADD` keeps the memory that it took](bug-D3b-a-refused-zadd-keeps-its-memory.md) |
| D3c | [Idle slots keep their replies, so one burst leaves an empty cluster out of memory](bug-D3c-idle-slots-keep-replies.md) |
| D3d | [No receipt expired while shard 0 was out of service](bug-D3d-no-expiry-while-shard-0-is-out.md) |
| D4 | [At the memory limit, a repeated write never ended](bug-D4-repeat-at-the-memory-limit.md) |
| D5 | [A fixed timeout takes a working disk for a stalled one](bug-D5-busy-disk-taken-for-stalled.md) |
| D6 | [One stalled shard fills the tail, and every successor is killed for memory](bug-D6-tail-fills-memory.md) |
| D7a | [`SPOP` on a mostly emptied set holds a worker for seconds](bug-D7a-spop-on-an-emptied-set.md) |
| D7b | [`ZRANDMEMBER` on tied scores holds a worker for seconds](bug-D7b-zrandmember-on-tied-scores.md) |
| D8a | [A native client hangs without a word after a restore](bug-D8a-hang-after-a-restore.md) |
| D8b | [A native client never finds workers that came back at new addresses](bug-D8b-workers-at-new-addresses.md) |
| D9a | [Python and TypeScript keep 255 committed commands of any size](bug-D9a-committed-commands-are-kept.md) |
| D9b | [The Rust client keeps dropped waits](bug-D9b-dropped-waits-pile-up.md) |
| D10a | [No node started once a lost machine's name was gone](bug-D10a-lost-machines-name.md) |
| D10b | [Two nodes at new addresses were turned away for ever](bug-D10b-two-new-addresses.md) |
| D10c | [An added node's coordinator took the lead, and the older nodes did not know of it](bug-D10c-unknown-coordinator.md) |
| D10d | [Another cluster's coordinator made every worker exit](bug-D10d-foreign-coordinator.md) |
| D11 | [One etcd member that slows gradually stops the whole cluster](bug-D11-slow-etcd-member.md) |
| D12a | [`healthy`, though no other machine could reach a node's shards](bug-D12a-unreachable-node.md) |
| D12b | [A slow link stopped a machine's shards, or all of them if it was the leader's](bug-D12b-slow-link.md) |
| D12c | [A leader that heard half the nodes kept the lead](bug-D12c-leader-hears-half.md) |
| D12d | [A leader gave way only once in 30 s](bug-D12d-gives-way-once.md) |
| D12e | [A cut between just two nodes is reported, and not mended](bug-D12e-cut-between-two-nodes.md) |
| D12f | [With relays, a machine whose link is too slow for a lease keeps its shards](bug-D12f-slow-link-with-relays.md) |
| D12g | [A leader that is cut from two nodes of five strands shards](bug-D12g-leader-hears-a-bare-majority.md) |
| D13a | [A paused worker that had the only copy is spared for ever](bug-D13a-paused-worker-is-spared.md) |
| D13b | [With one copy, a drain waited for ever on another node's full disk](bug-D13b-drain-waits-on-a-full-disk.md) |
| D13c | [A file system that had gone read-only could not be loaded](bug-D13c-read-only-file-system.md) |
| D14 | [The simulator finds a stuck connection](bug-D14-stuck-connection.md) |
| D15 | [`up` cannot start again on a full disk, since it forgets its workers](bug-D15-up-forgets-its-workers.md) |
| D16 | [asyncio hangs with eager tasks](bug-D16-eager-tasks-hang.md) |
| D17 | [With one copy, a drain never ended if its target had too little room](bug-D17-drain-target-too-small.md) |
| D18 | [A child that is forked during Python's first connection hangs on an import lock](bug-D18-fork-during-the-first-connection.md) |
| D19 | [The Rust client wakes tasks under its I/O lock](bug-D19-wake-under-the-lock.md) |
| D20 | [With one of three nodes drained, losing either other stops the cluster](bug-D20-drained-node-leaves-two-witnesses.md) |
| D21 | [A copy of a cluster is not repaired from its witnesses](bug-D21-copy-is-not-repaired.md) |
| D22 | [With one copy, a lost disk keeps the other node's shards out for good](bug-D22-lost-disk-strands-the-other-node.md) |
| D23 | [A sorted set keeps deleted members, and does not count them](bug-D23-floors-are-not-counted.md) |
| D24 | [A client that only wrote took the room for other clients' replies](bug-D24-notes-of-shed-commands-pile-up.md) |
| D25 | [Many small shards filled a disk for good](bug-D25-small-shards-fill-the-disk.md) |
| D26 | [A copy that had filled its disk stayed failed after the data was deleted](bug-D26-full-copy-stays-failed.md) |
| D27 | [A copy that was down or empty counted as having room](bug-D27-absent-copy-lends-room.md) |
| D28 | [A worker that died in every load kept its shards from their other copies](bug-D28-dies-in-every-load.md) |
| D29 | [An unwritable spool fails one small block after another](bug-D29-unwritable-spool.md) |
| D30 | [A clean restart just after another node is lost strands the cluster](bug-D30-restart-just-after-a-loss.md) |
| D31 | [A worker with more shards than it could keep files open for was never ready](bug-D31-too-few-open-files.md) |
| D32 | [A store from just after a rewind comes back, and is refused for good](bug-D32-store-from-just-after-a-rewind.md) |
| D33 | [One machine's old disk breaks etcd, and the cluster stays down](bug-D33-old-member-breaks-etcd.md) |
| D34 | [A damaged secret beside the store keeps `up` from starting](bug-D34-damaged-secret.md) |
| D35 | [A slow claim is left alone for too short a time, and a hopeless one for too long](bug-D35-slow-claims.md) |
| D36 | [Emptying the two ends of a cut can fill the other machines](bug-D36-a-cut-fills-the-other-nodes.md) |
| D37 | [A cut between two nodes is never mended if one node feeds both gateways](bug-D37-complaint-credited-to-the-feeder.md) |
| D38 | [A machine whose link brings a lease only at times is given shards again and again](bug-D38-slow-machine-gets-shards-again.md) |
| D39 | [A claim from an old disk keeps out the only witness's own disk](bug-D39-claim-from-an-old-disk.md) |
| D40 | [With one gateway away, a command that can never run leaves its session in doubt](bug-D40-crossslot-stays-in-doubt.md) |
| D41 | [`rewind` took one empty directory for every node's disk, and refused](bug-D41-rewind-on-an-empty-disk.md) |
| D42 | [With one copy, `drain` returned while its node was a witness that the store's machine needed](bug-D42-drain-of-a-needed-witness.md) |
| D43 | [A35's check kept the leader of a large cluster from recovering](bug-D43-check-for-a-copy-stalls-the-leader.md) |
| D44 | [After a rewind, every new token was bad](bug-D44-no-new-token-after-a-rewind.md) |
| D45 | [With two nodes, an old store beside a witness that lagged is held back](bug-D45-old-store-beside-a-lagging-witness.md) |
| D46 | [`drain` returned for a needed witness whenever another problem hid that](bug-D46-another-problem-hides-the-witness.md) |
| D48 | [Dropped `resume` futures piled up in an outage](bug-D48-dropped-resumes-pile-up.md) |
| D49 | [A30's refusal came back after the rewind that it asks for, if the abandoned upgrade had been rewound](bug-D49-rewind-after-a-rewound-upgrade.md) |
| D50 | [On etcd, `drain` freed a node that was still a needed witness](bug-D50-drain-beside-a-lost-shard.md) |
| D51 | [A second machine with an id in use was admitted if it gave the same address](bug-D51-second-machine-at-one-address.md) |
| D52 | [On etcd, backing out of an upgrade as the guide said stranded the data](bug-D52-backing-out-on-etcd.md) |
| D53 | [`RETRY` of a committed write never ended if a version outlasted the timeout](bug-D53-retry-outlasted-by-its-version.md) |
| D54 | [`RETRY` of a read never ended if every version outlasted the timeout](bug-D54-retry-of-a-read.md) |
| D55 | [A short command that logged much overran a nearly full disk](bug-D55-short-command-logs-much.md) |
| D56 | [`LTRIM` logged all that it kept, even on a full disk](bug-D56-trim-logs-what-it-keeps.md) |
| D57 | [The padding of `SETRANGE` was not counted against the disk](bug-D57-padding-takes-no-room.md) |
| D58 | [Two drained nodes of four stayed witnesses, and switching both off stopped the cluster](bug-D58-two-drained-witnesses.md) |
| D59 | [Removing members from every shard of an outgrown disk stalls, until keys are deleted](bug-D59-stream-of-removals-stalls.md) |
| D60 | [A stall shorter than the timeout failed the rest of a long pipeline](bug-D60-short-stall-fails-a-long-pipeline.md) |
| D61 | [E58's fix made a pipeline of writes and large reads crawl on a full disk](bug-D61-held-back-writes-each-wait.md) |
| D62 | [Joins that dead runs had left behind got a restarted node turned away](bug-D62-dead-runs-turn-a-node-away.md) |
| D63 | [One `SETRANGE` on an empty disk stopped a worker's writes](bug-D63-padding-counted-for-every-worker.md) |
| D64 | [A full disk refused a `DEL` of a few hundred keys](bug-D64-full-disk-refuses-long-del.md) |
| D65 | [A long `LTRIM` on a healthy disk was too much work](bug-D65-long-trim-is-too-much-work.md) |
| D66 | [One command could use only its worker's share of a disk](bug-D66-one-command-gets-only-a-share.md) |
| D67 | [A stopped worker's last reports could keep its successor out for ever](bug-D67-last-reports-keep-a-successor-out.md) |
| D68 | [A second machine took a node's id by reaching a new leader first](bug-D68-second-machine-and-a-new-leader.md) |
| D69 | [D67 remained if the stopped nodes came back with another number of workers](bug-D69-last-reports-keep-a-resized-node-out.md) |
| D70 | [Keys that expired together filled a small disk](bug-D70-expiry-fills-the-disk.md) |
| D71 | [A stream of `DEL`s filled an outgrown disk, and then nothing could be deleted](bug-D71-deletions-fill-the-disk.md) |
| D72 | [A transaction of `COPY`s on each worker overran a healthy disk](bug-D72-transaction-of-copies-overruns-the-disk.md) |
| D73 | [Large writes to several idle workers at once can overrun their disk](bug-D73-idle-workers-give-out-the-same-room.md) |
| D74 | [On a tight disk, a stream of removals kept expiry from running](bug-D74-removals-starve-expiry.md) |
| D75 | [A restarted worker never rejoins once the coordinators' addresses have changed](bug-D75-worker-after-addresses-change.md) |
| D78 | [The witnesses are sent the whole record](bug-D78-witnesses-get-the-whole-record.md) |
| D82 | [A disk that was left out of a snapshot is never refilled](bug-D82-disk-left-out-of-a-snapshot.md) |
| D83 | [Lua is slow with many similar strings](bug-D83-similar-strings-in-lua.md) |
| D87 | [A copy that waits for a refill is blamed for a failure that has passed](bug-D87-old-failure-outlives-its-cause.md) |
| D96 | [The newest disks are refused after a start from a snapshot](bug-D96-newest-disks-after-a-snapshot.md) |
| D106 | [A machine whose network is full is taken for a sick one](bug-D106-full-links-look-sick.md) |
| D118 | [A shard that cannot move is loaded again and again](bug-D118-shard-reloads-while-it-cannot-move.md) |
| D119 | [Stock cluster clients stay on a cut-off worker for as long as the cut lasts](bug-D119-cut-off-worker-keeps-cluster-clients.md) |
| D120 | [The Python and TypeScript libraries stay on a cut-off worker, at 3 s a command](bug-D120-routes-stay-on-machine-cut-off.md) |
| D121 | [A last `UNSUBSCRIBE` is never answered during a cut](bug-D121-unsubscribe-never-answered-while-worker-out.md) |
| D122 | [An outage ends an idle `BLPOP jobs 0`, and rq's worker exits](bug-D122-idle-consumer-dies-in-outage.md) |
| D123 | [A network cut of 8 s ends a socket.io server's process](bug-D123-socket-io-server-exits-in-outage.md) |
| D124 | [In a stop, one stalled subscriber locks cluster clients out for 10 s](bug-D124-one-stalled-subscriber-locks-cluster-clients-out.md) |
| D125 | [A script's error can leave a Python session in doubt for ever](bug-D125-python-session-stuck-for-ever-after-scripts.md) |
| D126 | [C++'s `code()` aborts on an error of one word](bug-D126-cpp-command-errors-code-aborts-on-one.md) |
| D127 | [Python's batches crash on redis-py 7 with hiredis](bug-D127-python-batch-crashes-with-hiredis-and-decoding.md) |
| D128 | [A Python batch waits for each silent worker in turn, 15 s in all](bug-D128-python-batch-waits-for-each-silent-worker.md) |
| D129 | [Brief pauses use up a threaded Python program's descriptors](bug-D129-python-threads-use-up-file-descriptors.md) |
| D130 | [One refused transaction takes a worker to 2 GiB](bug-D130-users-refused-transaction-takes-gigabytes.md) |
| D131 | [Checking a long key against a user's patterns hangs a worker](bug-D131-checking-users-keys-hangs-worker.md) |
| D132 | [A users' file that is briefly missing locks everybody out](bug-D132-missing-users-file-locks-everyone-out.md) |
| D133 | [A renewed certificate is never read](bug-D133-renewed-certificate-not-read-so-killed-worker.md) |
| D134 | [A long-dead node and a drain leave two witnesses, so one more loss stops everything](bug-D134-drain-beside-long-dead-node-leaves.md) |
| D135 | [`drain` never returns once a dead node was replaced under a new id](bug-D135-drain-never-returns-once-dead-node-was.md) |
| D136 | [Losing two of the first three machines stops a cluster of any size](bug-D136-last-coordinator-never-does-without-etcd.md) |
| D137 | [A stop in turn leaves every witness in one zone](bug-D137-stop-in-turn-leaves-every-witness.md) |
| D138 | [One damaged shard stops a whole node that is no witness](bug-D138-one-damaged-shard-stops-whole-node.md) |
| D139 | [Adding a third node stops the cluster at its next restart](bug-D139-adding-third-node-stops-cluster-at-next.md) |
| D140 | [A rewound cluster of several machines never starts](bug-D140-rewound-cluster-of-several-machines-never-starts.md) |
| D141 | [A rewind by root leaves a store that the service cannot open](bug-D141-rewind-by-root-leaves-store-service-cannot.md) |
| D142 | [A cluster that boots before its name server never comes back](bug-D142-cluster-boots-before-name-server-never-comes.md) |
| D143 | [One dead name server keeps the cluster from etcd](bug-D143-one-dead-name-server-keeps-cluster.md) |
| D144 | [One dead name server delays a restart by 5 s for each node](bug-D144-one-dead-name-server-delays-restart.md) |
| D145 | [A node gives Debian's `127.0.1.1` to the cluster as its address](bug-D145-node-gives-debians-loopback-alias-to-cluster.md) |
| D146 | [One slow machine that leads etcd stops every shard](bug-D146-one-slow-machine-leads-etcd-stops.md) |
| D147 | [A leader that loses large packets stops every shard](bug-D147-leader-loses-large-packets-stops-every-shard.md) |
| D148 | [A machine that loses large packets is never failed over](bug-D148-machine-loses-large-packets-never-failed-over.md) |
| D149 | [Shards keep moving back to a machine that cannot reach their copies](bug-D149-shards-keep-moving-back-to-machine-cannot.md) |
| D150 | [With two copies, one slow disk fills the sound ones and stops all writes](bug-D150-one-slow-disk-fills-sound-ones.md) |
| D151 | [Shards that are whole in memory cannot be drained off a hung disk](bug-D151-shards-in-memory-cannot-be-drained-off.md) |
| D152 | [A program that keeps the disk full drains the store's reserve](bug-D152-log-keeps-disk-full-drains-stores-reserve.md) |
| D153 | [A full btrfs disk serves no reads](bug-D153-full-btrfs-disk-serves-no-reads.md) |
| D175 | [A full disk that cannot overwrite in place serves no reads](bug-D175-full-disk-that-copies-on-write.md) |
| D176 | [With relays, a leader whose zone loses large packets stops every shard](bug-D176-with-relays-a-leaders-zone-loses-large-packets.md) |
| D177 | [A full btrfs disk still serves no reads in the default layout](bug-D177-a-full-btrfs-disk-that-has-the-store-serves-no-reads.md) |
| D178 | [Leftover files make a needed rewind refuse the newest store](bug-D178-leftover-files-make-a-needed-rewind-refuse.md) |
| D187 | [A restart of the coordinator's node hands over to nodes that are stopped](bug-D187-restart-hands-over-to-stopped-nodes.md) |
| D188 | [An etcd that keeps hanging for under ten seconds is never left](bug-D188-etcd-that-keeps-hanging-is-never-left.md) |
| D189 | [A burst of chains that trim one key times out with no fault](bug-D189-burst-of-trimming-chains-times-out.md) |
| D193 | [An outage of over 3 s ends rq's busy workers, and accepted jobs never run](bug-D193-outage-ends-rqs-busy-workers.md) |
| D194 | [A chain's `PUBLISH`es, with no limit on work, get their worker killed again and again](bug-D194-chains-publishes-hang-their-worker.md) |
| D195 | [An etcd that hangs every ten seconds or more is still never left](bug-D195-etcd-that-hangs-less-often-is-never-left.md) |
| D196 | [Old disks beside newer ones are taken for damaged, and the newest are then refused](bug-D196-old-disks-are-taken-for-damaged.md) |
| D197 | [A snapshot of a rewind's lone survivor leads alone, and stops the cluster](bug-D197-snapshot-of-a-rewinds-survivor-leads-alone.md) |
| D205 | [A disk that has been replaced still objects while its node is off](bug-D205-replaced-disk-objects-while-its-node-is-off.md) |
| D198 | [A drained worker refuses a busy client's commands without end](bug-D198-drained-worker-refuses-without-end.md) |
| D199 | [A clean stop refuses writes at once, which ends a socket.io server](bug-D199-clean-stop-refuses-writes-at-once.md) |
| D201 | [Pauses mislead a leader about who loses large packets](bug-D201-pauses-mislead-a-leader-about-lost-packets.md) |
| D203 | [A leader gives way though no standby can follow](bug-D203-leader-gives-way-to-nobody.md) |
| D204 | [A leader's machine that loses large packets keeps its shards](bug-D204-sick-leaders-machine-keeps-its-shards.md) |
| D206 | [A leader that loses large packets stays while small reports arrive](bug-D206-leader-that-loses-large-packets-stays.md) |
| D179 | [An etcd that is slow only at times stops commits for half of the time](bug-D179-an-etcd-that-is-slow-at-times-stops-commits.md) |
| D180 | [`restore --shards` closes the whole cluster for ever if a chain holds a key there](bug-D180-restoring-a-held-shard-closes-cluster-for-ever.md) |
| D182 | [After a power cut, one damaged shard stops every other machine's shards](bug-D182-after-power-cut-one-damaged-shard-stops-all.md) |
| D190 | [Two copies are taken for one once a founder leaves the config](bug-D190-two-copies-are-taken-for-one.md) |
| D183 | [`rewind` refuses an empty store, though one disk has the record and every write](bug-D183-rewind-refuses-an-empty-store.md) |
| D192 | [After a rewind with one node in the config, the cluster waits for the deleted ones](bug-D192-rewind-of-a-lone-survivor-waits.md) |
| D185 | [A conversion's `IndexError` leaves a Python session in doubt for ever](bug-D185-failed-conversion-leaves-python-session-in-doubt.md) |
| D184 | [On an outgrown disk, a flush and a chain wait for each other](bug-D184-flush-and-chain-wait-for-each-other.md) |
| D186 | [Draining a queue with blocking pops fills an outgrown disk](bug-D186-blocking-pops-fill-an-outgrown-disk.md) |
| D191 | [`import` waits for ever if the source's machine loses power and returns](bug-D191-import-hangs-after-a-power-cut.md) |
| D154 | [With one machine down, a pause of 0.3 s floods the cluster and takes gigabytes](bug-D154-with-one-machine-down-short-pause-makes.md) |
| D155 | [Mirrors fill the memory of a node whose disk hangs](bug-D155-mirrors-fill-memory-of-node-whose-disk.md) |
| D156 | [While one node is stopped, the others outgrow `max_memory` tenfold](bug-D156-while-node-stopped-others-outgrow-max-memory.md) |
| D157 | [A full BullMQ queue can never be worked off](bug-D157-full-queue-can-never-be-worked-off.md) |
| D158 | [Abandoned watches take a gigabyte](bug-D158-abandoned-watches-take-gigabyte.md) |
| D159 | [Renewed field deadlines make a 16 MiB shard take over 30 s to load](bug-D159-renewed-field-deadlines-make-shard-slow.md) |
| D160 | [After many large writes, changes of a large value's deadline make its shard slow to load](bug-D160-earlier-writes-hide-log-slow-to-load.md) |
| D161 | [`BITFIELD_RO`, `PFADD`, `GEOADD`, `XDEL` or `SORT_RO` on a long key name hangs a worker](bug-D161-newer-commands-on-long-key-name-hang.md) |
| D162 | [One `ZADD` of awkward scores hangs a worker](bug-D162-one-zadd-of-awkward-scores-hangs-worker.md) |
| D163 | [`FLUSHDB`s beside many watches hang a worker](bug-D163-flushdb-beside-many-watches-hangs-worker.md) |
| D164 | [One client's pattern stops every `PUBLISH`](bug-D164-one-pattern-stops-every-publish.md) |
| D165 | [BullMQ fails every job once it must trim 100,000](bug-D165-bullmq-fails-every-job-once-it-must.md) |
| D166 | [After two dead machines were replaced under new ids, the next failover takes 15 s](bug-D166-dead-ids-on-record-make-next-failover.md) |
| D167 | [Of two nodes, the sound one's shards never serve again once the store's machine is lost](bug-D167-sound-nodes-shards-never-serve-again-once.md) |
| D168 | [With one copy, one damaged shard makes `rewind` refuse, so the sound shards never serve](bug-D168-one-damaged-shard-makes-rewind-refuse.md) |
| D169 | [With one zone away, one failed disk stops every shard for good](bug-D169-bad-disk-while-a-zone-is-away.md) |
| D170 | [After a dead machine was replaced under a new id, one empty disk at a restart stops the cluster](bug-D170-a-start-waits-for-a-replaced-node.md) |
| D172 | [A script's map with a table as key leaves a Python session in doubt for ever](bug-D172-scripts-map-leaves-python-session-in-doubt-for.md) |
| D173 | [A native call with no timeout waits for ever after a lone node's disk and store both go back](bug-D173-calls-wait-after-a-lone-node-goes-back.md) |
| D174 | [A bad certificate is used after all if `etcd_tls` names the same files as `tls`](bug-D174-bad-certificate-gets-in-through-etcd-tls.md) |
| D171 | [With etcd, going from two nodes to one can stop the cluster](bug-D171-two-nodes-to-one-with-etcd.md) |
| D200 | [`restore --shards` closes another cluster that missed the roll call](bug-D200-restore-closes-another-cluster.md) |
| D202 | [A lost store is not written again if the other nodes' names resolve late](bug-D202-lost-store-and-late-names.md) |
| D215 | [After one stall, a default pool on the session port is halted for ever](bug-D215-default-pool-stays-halted.md) |
| D255 | [A subscriber that takes a connection whose halt has ended fails for ever](bug-D255-subscriber-takes-a-dismissed-connection.md) |
| D256 | [node-redis stays halted while its commands are long](bug-D256-node-redis-with-long-commands-stays-halted.md) |
| D257 | [node-redis stays halted after a failed `WATCH`](bug-D257-node-redis-stays-halted-after-a-failed-watch.md) |
| D265 | [Saved reports commit what an old disk lacks](bug-D265-saved-reports-outrun-an-old-disk.md) |
| D300 | [A flood from redis-py or go-redis on the durable port gets little but refusals](bug-D300-a-flood-from-named-libraries.md) |
| D207 | [A lost store is not written again if the other nodes' names were stale](bug-D207-lost-store-and-stale-names.md) |
| E1a | [With four nodes or more, a clean stop lost answered writes](bug-E1a-owners-miss-a-stop.md) |
| E1b | [Keepers left while blocks were still coming](bug-E1b-keepers-leave-too-soon.md) |
| E1c | [An empty new copy ended a shard's pause](bug-E1c-empty-copy-ends-a-pause.md) |
| E1d | [A clean stop counted as a rollback, and SIGHUP was no clean stop](bug-E1d-stop-counts-as-a-rollback.md) |
| E2a | [Killing a worker of over 32 shards costs a rollback](bug-E2a-tail-waits-behind-loads.md) |
| E2b | [A worker that dumps core costs a rollback](bug-E2b-core-dump.md) |
| E2c | [Three signals in ten seconds cost a rollback](bug-E2c-three-signals.md) |
| E3 | [With one copy, a stalled disk holds back every shard's commits](bug-E3-one-stalled-disk.md) |
| E4a | [A large shard stops for its whole load when it moves](bug-E4a-moving-shard-stops.md) |
| E4b | [Clients that asked for much and read nothing halted a bystander](bug-E4b-greedy-readers-halt-a-bystander.md) |
| E5a | [`rewind` calls a store that was copied file by file damaged](bug-E5a-store-copied-file-by-file.md) |
| E5b | [`status` blames the witnesses when etcd is out of space](bug-E5b-status-blames-witnesses.md) |
| E5c | [The scrub of a large shard was many times slower than promised](bug-E5c-slow-scrub.md) |
| E6 | [Shifts between its attempts starve a backup](bug-E6-shifts-starve-a-backup.md) |
| E7 | [During a restore, `status` hides a full disk](bug-E7-restore-hides-a-full-disk.md) |
| E8 | [Python's errors cannot be unpickled](bug-E8-errors-cannot-be-unpickled.md) |
| E9 | [Python's `mget([])` is an error](bug-E9-mget-of-no-keys.md) |
| E10 | [After most nodes had been stopped, the last coordinator gave up the lead](bug-E10-abdication-after-stops.md) |
| E11 | [A large cluster whose relays stopped first could lose answered writes](bug-E11-relays-stop-first.md) |
| E12 | [In a clean stop, nodes that had been let go were made witnesses again](bug-E12-witnesses-that-were-let-go.md) |
| E13 | [Leaders gave way every five seconds while every link was slow](bug-E13-leaders-take-turns.md) |
| E14a | [`max_memory` leaves out uncommitted work](bug-E14a-uncommitted-work-is-not-counted.md) |
| E14b | [`max_memory` leaves out the buffers that one write passes through](bug-E14b-one-large-write-is-held-many-times.md) |
| E15 | [A native client that keeps changing its id takes a worker past its memory limit](bug-E15-changing-ids-pass-the-limit.md) |
| E16 | [A full shard times commands out with no fault](bug-E16-full-shard-times-out.md) |
| E17 | [A worker that spins was killed after three seconds, where the contract says half a second](bug-E17-spinning-worker.md) |
| E18 | [Every rollback restarts a backup](bug-E18-rollbacks-starve-a-backup.md) |
| E19 | [`lost_operations_total` is too low when a gateway or the leader dies](bug-E19-lost-operations-too-low.md) |
| E20 | [Lists and sorted sets of one element take more memory than is counted](bug-E20-small-collections-are-undercounted.md) |
| E21 | [A coordinator that is moved in the wrong order leaves workers with no leader](bug-E21-coordinator-moved-in-the-wrong-order.md) |
| E22 | [Stopping one of two nodes cost a rollback if a shard of the other had not loaded](bug-E22-stop-beside-a-node-that-may-not-accept-alone.md) |
| E23 | [A needless rollback as slow links recover](bug-E23-rollback-as-slow-links-recover.md) |
| E24 | [A large worker took over 3 s to be reaped, which cost a rollback](bug-E24-large-worker-is-slow-to-reap.md) |
| E25 | [`RANDOMKEY` was too much work while many keys expired](bug-E25-randomkey-among-expired-keys.md) |
| E26a | [Two error texts were not those of Redis](bug-E26a-two-error-texts.md) |
| E26b | [`ZSCAN` printed large whole scores differently from Redis](bug-E26b-large-scores-in-a-scan.md) |
| E26c | [A negative weight on a score of zero gave `0`, where Redis gives `-0`](bug-E26c-negative-zero.md) |
| E26d | [`ZSCAN` spelled a large score differently from Redis in a set that was once large](bug-E26d-scan-of-a-set-that-has-shrunk.md) |
| E27 | [`status` quoted the old failure of a witness that had since gone](bug-E27-stale-failure-of-a-witness.md) |
| E28 | [A node's check of its ports accepted a client and reset it](bug-E28-port-check-resets-a-client.md) |
| E29 | [A deposed leader that does without etcd may overwrite its successor's record there](bug-E29-deposed-leader-overwrites-etcd.md) |
| E30 | [Rival claims on slow disks depose each other for minutes](bug-E30-rival-claims-on-slow-disks.md) |
| E31 | [Strangers' TLS handshakes got a sound worker killed](bug-E31-tls-handshakes-kill-a-worker.md) |
| E32 | [Keys that expired on thousands of shards took one turn of seconds](bug-E32-expiry-on-thousands-of-shards.md) |
| E33 | [A throttled worker starves some writes](bug-E33-throttle-starves-long-writes.md) |
| E34 | [`lost_operations_total` could count an operation twice](bug-E34-late-client-counts-twice.md) |
| E35 | [Closing thousands of links was long work that was not announced](bug-E35-closing-many-links.md) |
| E36 | [A worker that took over 15 leases to be reaped cost a rollback](bug-E36-very-slow-reaping.md) |
| E37 | [A worker that spins in the kernel, or just after long work, gets three seconds](bug-E37-spin-after-long-work.md) |
| E38 | [Strangers' stray bytes held up the TLS handshakes of real callers](bug-E38-stray-bytes-hold-up-tls-callers.md) |
| E39 | [`status` says that nothing is running just after `ready`](bug-E39-status-before-the-list.md) |
| E40 | [In an outage, a very long pipeline is refused before its timeout](bug-E40-refused-before-the-timeout.md) |
| E41 | [Writers that have stopped reading keep other clients' large replies out](bug-E41-paused-writers-keep-replies-out.md) |
| E42 | [A restore of an old backup stops at the memory limit if its worker is killed late](bug-E42-restore-forgets-its-allowance.md) |
| E43 | [A secret of `up` that is cut short is used as it is](bug-E43-secret-cut-short.md) |
| E44 | [`drain` reported success for an order that was not durable](bug-E44-drain-is-not-durable.md) |
| E45 | [A block-level copy of a cluster accepts the original's earlier tokens](bug-E45-block-copy-looks-like-a-move.md) |
| E46 | [`tidemark_resume` blocks for a whole outage](bug-E46-resume-blocks.md) |
| E47 | [A new leader evicts a shard whose keepers are being freed](bug-E47-new-leader-evicts-for-dead-keepers.md) |
| E48 | [A clean stop while a dead worker is being freed costs a rollback](bug-E48-stop-while-a-worker-is-freed.md) |
| E49 | [A stopping leader counted on a successor that did not run](bug-E49-successor-that-does-not-run.md) |
| E50 | [A client that had long been cut off gave a live session a token that was too old](bug-E50-old-view-sets-a-stamp-back.md) |
| E51 | [A good token that was resumed unjudged expired inside its session](bug-E51-unjudged-token-expires-in-its-session.md) |
| E52 | [A gateway that had long been cut off gave new tokens that were already too old](bug-E52-new-token-from-an-old-view.md) |
| E53 | [After a clock jump of under 30 s, fresh tokens were called expired if the session TTL was shorter](bug-E53-short-jump-under-a-shorter-ttl.md) |
| E54 | [A clean stop while etcd is down loses answered writes](bug-E54-stop-while-etcd-is-down.md) |
| E55 | [Deadlines and longer names took a worker far past its memory limit](bug-E55-deadlines-and-names-pass-the-limit.md) |
| E56 | [Changing the peer secret while the coordinator moved ended every token](bug-E56-new-secret-and-a-moved-coordinator.md) |
| E186 | [A claim ends every token before the third node can lend its key](bug-E186-claim-ends-tokens-before-the-third-node.md) |
| E187 | [`import` gives up on a value that takes a minute to arrive](bug-E187-import-gives-up-on-a-slow-value.md) |
| E190 | [A byte-order mark in a PEM file, or in a command's password file, gives a misleading refusal](bug-E190-byte-order-mark-in-pem-or-commands-password.md) |
| E191 | [A password in unmarked UTF-16, or a users' file with CR line ends, silently locks clients out](bug-E191-utf16-password-or-cr-users-lock-clients-out.md) |
| E188 | [A copy that is left behind twice stays failed](bug-E188-copy-left-behind-twice-stays-failed.md) |
| E57 | [Changing the peer secret as a coordinator's machine comes back empty ends every token](bug-E57-new-secret-and-an-empty-machine.md) |
| E58 | [On a full disk, one expired key failed the reads that were pipelined with it](bug-E58-deferred-command-fails-its-neighbours.md) |
| E59 | [On a full disk, a read that meets an expired key is refused](bug-E59-expired-key-on-a-full-disk.md) |
| E60 | [A native client that has long been cut off hands over a token that is too old to write with](bug-E60-native-token-from-an-old-view.md) |
| E61 | [A `FLUSHALL` that got `ROLLBACK` had emptied some shards](bug-E61-flush-told-rollback.md) |
| E62 | [A halted library whose writes were all long never heard `HALTED`](bug-E62-long-writes-never-hear-halted.md) |
| E63 | [A wait for commit overran its timeout at a paused gateway](bug-E63-wait-overruns-at-a-paused-gateway.md) |
| E64 | [The guide could not replace the only coordinator's machine at a new address](bug-E64-only-coordinator-at-a-new-address.md) |
| E65 | [A story of the simulator can draw limits with which no copy keeps up](bug-E65-story-draws-limits-that-no-copy-can-meet.md) |
| E66 | [A story of the simulator holds a disk to a fixed size while its data grows](bug-E66-story-bounds-a-disk-whose-data-grows.md) |
| E67 | [After a library's lone `EXEC`, its writes were never told how to end the halt](bug-E67-writes-behind-a-lone-exec.md) |
| E68 | [A session on a suspended machine could lose more than a second's span](bug-E68-suspended-session-is-not-held-back.md) |
| E69 | [The settings for node-redis could end the caller's program](bug-E69-node-redis-settings-end-the-program.md) |
| E70 | [A step of the wall clock could halt a session on a healthy cluster](bug-E70-clock-step-halts-a-session.md) |
| E72 | [A build by `cargo install --git` takes more memory](bug-E72-installed-build-takes-more-memory.md) |
| E73 | [`ready` gives the config's number of shards](bug-E73-ready-gives-the-configs-shards.md) |
| E74 | [Losing the leader's machine costs two waits](bug-E74-lost-leader-costs-two-waits.md) |
| E75 | [The window times out part of a burst on a slow disk](bug-E75-window-times-out-a-burst.md) |
| E76 | [A chain that its shard doubts is given up before its timeout](bug-E76-doubted-chain-is-given-up.md) |
| E93 | [`status` loses the leader while zones are added](bug-E93-status-loses-the-leader.md) |
| E94 | [A restore of other shards ends an unfinished one](bug-E94-restore-of-other-shards.md) |
| E96 | [Pipelines on a worker's port stalled it for seconds](bug-E96-direct-rounds-renew-the-budget.md) |
| E97 | [A burst of messages got a worker killed](bug-E97-burst-of-messages-kills-a-worker.md) |
| E101 | [ioredis ends its program behind an `ASK`](bug-E101-ioredis-and-ask.md) |
| E116 | [A new leader blames the first machines that reach it](bug-E116-new-leader-blames-the-first.md) |
| E121 | [After one zone was away twice, losing another rolls back everybody](bug-E121-lost-zone-rolls-back-others-after-another.md) |
| E122 | [`RedisCluster` cannot send a token's chain, transaction or script](bug-E122-redis-pys-cluster-client-cannot-send-tokens.md) |
| E123 | [A lone wait with no limit gives up after a write of 1 KiB](bug-E123-lone-wait-with-no-limit-gives-up.md) |
| E124 | [Past 170,000 awaited keys, new waiters are not woken](bug-E124-others-waits-make-pop-two-seconds-late.md) |
| E125 | [StackExchange.Redis cannot run a script or `DEBIT` in a transaction](bug-E125-csharp-transaction-with-script-aborts.md) |
| E126 | [`EXEC` runs behind a `WATCH` that failed after a rollback](bug-E126-exec-runs-behind-watch-failed-after-rollback.md) |
| E127 | [A rollback elsewhere makes a guarded `EXEC` give nil](bug-E127-exec-gives-nil-for-nothing-after-rollback.md) |
| E128 | [`RedisCluster.publish()` always raises](bug-E128-redis-pys-cluster-client-cannot-publish.md) |
| E129 | [`redis-cli --cluster check` crashes on the documented port](bug-E129-cluster-tools-misled-by-seed-port.md) |
| E130 | [A failed chain of over 16 KiB leaves no usable record for its repair](bug-E130-failed-chains-values-break-logs-lines.md) |
| E131 | [The libraries' `xread(block=…)` stalls other sessions, and ends in doubt](bug-E131-xread-with-block-stalls-other-sessions.md) |
| E132 | [`time()` is always refused in Python and TypeScript](bug-E132-python-and-typescript-time-always-refused.md) |
| E133 | [A script's weak table makes a malformed reply](bug-E133-scripts-weak-table-makes-malformed-reply.md) |
| E134 | [With short patience or a large write, a library's call waits 10 s for a silent machine](bug-E134-short-patience-waits-ten-seconds-for-silent.md) |
| E135 | [Users are refused what their rules allow](bug-E135-user-refused-what-rules-allow.md) |
| E136 | [`ACL DELUSER` fails under the shipped service](bug-E136-acl-deluser-fails-under-shipped-service.md) |
| E137 | [`import` seldom verifies while the source's keys expire](bug-E137-import-keeps-failing-while-sources-keys-expire.md) |
| E138 | [`import` of a cluster never finishes if Redis closes idle connections](bug-E138-import-of-cluster-never-finishes-if-redis.md) |
| E139 | [A second restore keeps the first backup's scripts](bug-E139-second-restore-keeps-first-backups-scripts.md) |
| E140 | [The rollback alert misses a long outage](bug-E140-rollback-alert-misses-outage-of-ten-minutes.md) |
| E141 | [The tutorial's first command fails after the README's](bug-E141-tutorial-fails-after-readme.md) |
| E142 | [`status` says healthy while a hung store stops every shard](bug-E142-status-says-healthy-while-hung-store-stops.md) |
| E143 | [`status` hides why a dead node's copies are never replaced](bug-E143-dead-node-hides-why-copies-never-replaced.md) |
| E144 | [A sound machine is emptied in place of the sick one](bug-E144-sound-machine-emptied-in-place-of-sick.md) |
| E145 | [Relays hide a sick machine](bug-E145-relays-hide-sick-machine.md) |
| E146 | [One hung disk makes every durable write take 50 ms](bug-E146-one-hung-disk-makes-every-durable-write.md) |
| E147 | [One large value gets every sound disk condemned](bug-E147-one-large-value-gets-every-sound-disk.md) |
| E148 | [A failed disk is sent the same blocks for ever](bug-E148-failed-disk-sent-same-blocks-for-ever.md) |
| E149 | [A burst of large writes times out on a slow, sound disk](bug-E149-burst-of-large-writes-times-out.md) |
| E150 | [Losing a node that is being filled rolls back everybody](bug-E150-losing-node-being-filled-rolls-back.md) |
| E151 | [Losing a node just after a large write rolls back other machines' work](bug-E151-machine-lost-after-large-write-takes-other.md) |
| E152 | [A node that restarts at once costs up to four rollbacks](bug-E152-node-restarts-at-once-costs-several-rollbacks.md) |
| E153 | [`XREADGROUP` takes a worker past its memory limit](bug-E153-consumer-groups-grow-past-memory-limit.md) |
| E154 | [Short streams take 2.5 times the memory that is counted](bug-E154-small-streams-take-far-more-memory-than.md) |
| E155 | [Subscriptions take every worker far past its memory limit](bug-E155-subscriptions-take-every-worker-far-past-memory.md) |
| E156 | [With many shards, one library of functions takes a worker far past its memory limit](bug-E156-one-library-takes-worker-far-past-memory.md) |
| E157 | [Four appends of one byte can pass the memory limit by 31 MiB](bug-E157-small-appends-take-worker-far-past-max.md) |
| E158 | [Checking one large chain holds a worker for seconds](bug-E158-checking-one-chain-holds-worker-for-seconds.md) |
| E169 | [A chain is refused because its debit's key has under a second left](bug-E169-chain-refused-for-debits-short-deadline.md) |
| E170 | [A write that names many keys of busy chains starves](bug-E170-write-of-many-keys-starves-beside-chains.md) |
| E245 | [Chains that wait behind a write slow the chains that it waits for](bug-E245-waiting-chains-slow-those-they-wait-for.md) |
| E260 | [A copy whose disk has stalled lags for as long as writes saturate the disks](bug-E260-stalled-copy-lags-under-saturating-writes.md) |
| E172 | [`import --config` fails while the first node is paused](bug-E172-import-fails-while-first-node-is-paused.md) |
| E173 | [`import` takes its own hash for another writer's once a field expires](bug-E173-import-blames-another-for-expiring-field.md) |
| E174 | [restore --shards leaves out the backup's functions and scripts when no other shard has them](bug-E174-restoring-some-shards-leaves-out-backups-only.md) |
| E171 | [A few durable reads make the fast port wait for etcd](bug-E171-durable-reads-hold-up-the-link.md) |
| E159 | [`LREM` and `SPOP` within the stated bounds are refused as too much work](bug-E159-commands-within-stated-bounds-too-much-work.md) |
| E160 | [A long command on a surviving machine is rolled back with a lost one](bug-E160-long-command-on-survivor-rolled-back.md) |
| E163 | [A token that is kept alive by renewals is ended as idle, and never told of its loss](bug-E163-renewed-token-expires-and-never-told.md) |
| E164 | [One native client's broken link makes the cluster unhealthy, or empties a sound node](bug-E164-game-servers-broken-link-empties-sound-node.md) |
| E175 | [A new leader keeps a worker's dead link, and closes its live one](bug-E175-new-leader-keeps-a-dead-link.md) |
| E176 | [`drain` says that the last running coordinator's node can be stopped](bug-E176-drain-clears-the-last-running-coordinator.md) |
| E177 | [Four pipelines of large writes time out on a slow, sound disk](bug-E177-four-bursts-of-large-writes-time-out-with-no-fault.md) |
| E178 | [`import` brings back a deleted library that the target had already](bug-E178-import-brings-back-a-library-that-it-found-there.md) |
| E179 | [One slow disk of three holds up small writes](bug-E179-one-slow-disk-holds-up-small-writes.md) |
| E181 | [`status` says healthy while a write would fail](bug-E181-healthy-while-a-write-would-fail.md) |
| E182 | [`import` fails if it is suspended and continued](bug-E182-import-fails-if-suspended.md) |
| E189 | [`accept lost-shards` says that a dead node's shards serve](bug-E189-accept-says-that-dead-shards-serve.md) |
| E183 | [A blocking command's wait counts toward the library's patience](bug-E183-blocking-wait-counts-toward-patience.md) |
| E192 | [In a Python batch, a blocking wait uses up another call's patience](bug-E192-batchs-blocking-wait-uses-up-anothers-patience.md) |
| E193 | [A node writes where its disk was mounted once a founder leaves the config](bug-E193-mount-note-is-ignored-once-a-founder-leaves.md) |
| E194 | [The disks of a store that was just rewound no longer end the refusal](bug-E194-rewound-stores-own-disks-do-not-end-refusal.md) |
| E195 | [A node writes where its disk was mounted once another has been added](bug-E195-mount-note-is-ignored-once-a-node-is-added.md) |
| E196 | [`import` refuses a current replica whose link to its master is of another kind](bug-E196-import-refuses-a-current-replica.md) |
| E197 | [A copy of one history is refused as two, if the node with a note starts first](bug-E197-copy-of-one-history-refused-as-two.md) |
| E198 | [A refill or a move can outlast ten seconds after the last fault](bug-E198-refill-or-move-ends-late.md) |
| E199 | [Amid many faults, a command can outlast its timeout](bug-E199-command-outlasts-its-timeout.md) |
| E200 | [`import` refuses a current replica whose master asks for a client's certificate](bug-E200-import-has-no-certificate-for-the-master.md) |
| E201 | [`import` speaks TLS to the plain ports of a Redis 7.0 cluster](bug-E201-import-speaks-tls-to-plain-ports.md) |
| E203 | [Large writes time out where processors are short](bug-E203-large-writes-time-out-where-processors-are-short.md) |
| E185 | [An old watch fails every new client's read-only transaction](bug-E185-old-watch-fails-every-read-only-transaction.md) |
| E184 | [With a long lease, the first token at a worker's cluster port times out](bug-E184-long-lease-times-out-first-token.md) |
| E180 | [A zone that restarts at once still costs two rollbacks](bug-E180-zone-restarts-at-once-costs-two-rollbacks.md) |
| E165 | [A password file with a byte-order mark locks every client out](bug-E165-password-file-with-byte-order-mark-locks.md) |
| E166 | [`import --config` fails while the first node is down](bug-E166-import-needs-the-first-node.md) |
| E167 | [`drain` says that the only coordinator's node can be stopped](bug-E167-drain-says-only-coordinators-node.md) |
| E168 | [With zones, clean stops in turn roll back every shard](bug-E168-stops-in-turn-with-zones.md) |
| E161 | [A token expires while its own blocking command waits](bug-E161-token-expires-while-its-command-waits.md) |
| E162 | [In a stall, a Python batch takes its timeout once for every 300 calls](bug-E162-python-batch-takes-its-timeout-for-each-burst.md) |
| E202 | [`status` and `/health` speak for another cluster](bug-E202-status-speaks-for-another-cluster.md) |
| B185 | [`INFO` shows an empty server](bug-B185-info-shows-an-empty-server.md) |
| B186 | [`CLIENT LIST` makes up each connection's age and state](bug-B186-client-list-makes-up-states.md) |
| B187 | [The histogram of replies leaves out the wait for the commit](bug-B187-reply-histogram-leaves-out-the-commit.md) |
| B188 | [The page and `/health` pass over a dead node](bug-B188-health-passes-over-a-dead-node.md) |
| B380 | [A busy gateway wakes, and runs an abandoned write](bug-B380-a-busy-gateway-runs-an-abandoned-write.md) |
| B381 | [A paced pipeline runs twice](bug-B381-a-paced-pipeline-runs-twice.md) |
| A380 | [A write that passed a late etcd is lost unnoticed](bug-A380-a-write-that-passed-a-late-etcd.md) |
| A600 | [A stream that begins inside a version loses a committed debit](bug-A600-a-committed-debit-is-lost-when-a-stream-begins.md) |
| A603 | [A half-failed zone's gateways drag every shard into it, and its loss takes them all](bug-A603-cut-off-gateways-drag-every-shard-into-their-failing.md) |
| A604 | [A half-failed zone confirms writes alone, and they go with it](bug-A604-a-zone-that-fails-by-halves-takes-confirmed-writes.md) |
| A610 | [With one copy, damage that a migration finds is not repaired, and a clean restart then loses the shard](bug-A610-damage-that-a-migration-finds-is-not-repaired.md) |
| A615 | [`accept no-etcd` overwrites etcd's note of later commits](bug-A615-etcds-note-of-later-commits-is-overwritten.md) |
| A616 | [A refusal that rests on etcd's note ends when etcd is emptied](bug-A616-a-refusal-that-rests-on-etcds-note-ends-with.md) |
| A618 | [A busy gateway pauses within a turn](bug-A618-a-busy-gateway-that-pauses-within-a-turn-sends.md) |
| A619 | [A gateway is cut from one node, but hears the leader](bug-A619-a-gateway-cut-from-one-node-sends-abandoned-writes.md) |
| A620 | [A node starts while it is cut off](bug-A620-a-node-that-starts-cut-off-sends-abandoned-writes.md) |
| A621 | [A paused worker has had no cluster client yet](bug-A621-a-paused-worker-runs-the-abandoned-writes-of-its.md) |
| A622 | [A woken gateway sends queued writes while it looks for the hang-up](bug-A622-a-woken-gateway-sends-the-queued-writes-of-a.md) |
| A623 | [It sends the rest of a long write](bug-A623-a-woken-gateway-sends-the-rest-of-an-abandoned.md) |
| A624 | [It finishes a `FLUSHALL`](bug-A624-a-woken-gateway-finishes-an-abandoned-flush.md) |
| A625 | [The Go library sends a write after its context has ended, and never hangs up](bug-A625-a-go-write-whose-context-has-ended-overwrites-a.md) |
| A633 | [A short pause gives jobs to consumers that have left](bug-A633-a-short-pause-gives-jobs-to-consumers-that-have.md) |
| A634 | [Jobs that nobody was given are lost with their gateway](bug-A634-a-job-that-nobody-was-given-is-lost-with.md) |
| A635 | [A switchover loses jobs that were popped for nobody](bug-A635-a-switchover-loses-jobs-that-were-popped-for-nobody.md) |
| A636 | [node-redis 6 drops a debit that waited 5 s, and sends its credit on the same session](bug-A636-node-redis-drops-a-debit-and-sends-its-credit.md) |
| A637 | [With no fault, `tidemark restart` makes default ioredis commit without its `WATCH`](bug-A637-a-planned-restart-makes-ioredis-overwrite-confirmed-writes.md) |
| A638 | [After a reload, rivals overflow a chain's credit, and its debit stands](bug-A638-a-reload-lets-rivals-overflow-a-chains-credit.md) |
| A644 | [`promote` closes a healthy cluster unasked, and loses its last writes](bug-A644-promote-closes-a-serving-cluster-and-loses-its-writes.md) |
| A645 | [A clean stop leaves confirmed writes out of the archive, in silence](bug-A645-a-clean-stop-leaves-confirmed-writes-out-of-the.md) |
| A646 | [A replaced cluster that starts again confirms writes](bug-A646-a-replaced-cluster-that-starts-again-confirms-writes.md) |
| A647 | [It never sees a mark that root wrote](bug-A647-the-old-cluster-never-sees-a-mark-that-root.md) |
| A648 | [It never looks, if it may not write](bug-A648-a-cluster-that-may-not-write-never-sees-the.md) |
| A649 | [On a store that ignores conditional writes, it overwrites the mark](bug-A649-a-store-that-ignores-conditions-leaves-both-clusters-open.md) |
| A650 | [A rewind reopens a cluster that a switchover closed](bug-A650-a-rewind-reopens-a-cluster-that-a-switchover-closed.md) |
| A651 | [A copy of a cluster takes over the original's archive](bug-A651-a-copy-of-a-cluster-takes-over-the-originals.md) |
| A652 | [A follower that is run again refills a promoted cluster](bug-A652-a-follower-that-is-run-again-refills-a-promoted.md) |
| A653 | [Pruning deletes files that are not the archive's, such as a backup](bug-A653-an-archive-deletes-files-that-are-not-its-own.md) |
| A684 | [`import --overwrite` empties another cluster that has one of the config's addresses](bug-A684-an-import-empties-another-cluster-that-has-one-of.md) |
| A685 | [An import from a replica deletes its only copy when the master restarts](bug-A685-an-import-from-a-replica-deletes-its-copy-when.md) |
| A686 | [An import drops live keys if the source's clock is behind, and calls them verified](bug-A686-an-import-drops-live-keys-if-the-sources-clock.md) |
| A687 | [0.3.0 opens upgraded disks, hides elements of lists, and then deletes them](bug-A687-the-earlier-release-opens-upgraded-disks-and-misreads-lists.md) |
| A800 | [A pay-back overflows after a rollback reopens its chain](bug-A800-a-pay-back-overflows-after-a-rollback.md) |
| A810 | [A cancelled blocking pop takes a job, once an asyncio process has forked](bug-A810-a-cancelled-pop-takes-a-job-after-a-fork.md) |
| A880 | [A job that nobody was given is lost if its pop's gateway and its shard fail together](bug-A880-a-job-is-lost-with-its-gateway-and-its-shard.md) |
| A913 | [A Go write that was given up runs late, while other callers take their replies](bug-A913-a-go-write-that-was-given-up-runs-while-others-take-replies.md) |
| A920 | [`promote` closes a serving cluster unasked when one reply of the store is late](bug-A920-promote-takes-a-late-reply-for-silence.md) |
| A925 | [An interrupted `promote --archive-is-lost` tears a standby that was whole](bug-A925-an-interrupted-promotion-tears-a-standby.md) |
| A928 | [A replaced cluster opens on another URL, or on none, if its coordinator's node has no memo of the first](bug-A928-a-replaced-cluster-with-no-memo-opens-on-another-url.md) |
| A935 | [An import from a replica judges deadlines by the wrong clock](bug-A935-an-import-from-a-replica-judges-deadlines-by-the-wrong-clock.md) |
| A937 | [Under uvloop a cancelled pop takes a job, and a call whose connection breaks hangs](bug-A937-under-uvloop-a-cancelled-pop-takes-a-job.md) |
| B382 | [A running coordinator commits what an old disk lacks](bug-B382-a-running-coordinator-commits-what-an-old-disk-lacks.md) |
| E380 | [A pipeline times out while its writes wait for a copy](bug-E380-a-paced-command-times-out-after-the-faults.md) |
| B189 | [The page gives false figures in an outage](bug-B189-the-page-in-an-outage.md) |
| D235 | [No probe tells a load balancer that a node is cut off](bug-D235-no-probe-for-a-cut-off-node.md) |
| D540 | [A flood on a slow cluster gets little but errors](bug-D540-a-flood-of-slow-commands.md) |
| B541 | [In a flood and an outage, a pipeline that has written is left in silence](bug-B541-a-queued-pipeline-is-left-in-silence.md) |
| B601 | [A token's stale read on a suspended machine is called committed](bug-B601-a-tokens-stale-read-on-a-suspended-machine-is.md) |
| B617 | [A standby serves the old history after the leader was shown later commits](bug-B617-a-standby-serves-on-after-the-leader-was-shown.md) |
| B626 | [With no fault, an order that waits inside a gateway is paid twice](bug-B626-an-order-that-waits-inside-a-gateway-runs-twice.md) |
| B627 | [One pause of a gateway runs a token's order twice](bug-B627-a-tokens-order-that-a-pause-holds-up-runs.md) |
| B628 | [The native libraries resend an order after its key has expired](bug-B628-a-native-library-sends-an-order-after-its-key.md) |
| B629 | [So does a paused Go service, and the cookbook's `once`](bug-B629-a-paused-go-service-resends-an-order-after-its.md) |
| B630 | [A failover to a machine whose clock is ahead ends names early](bug-B630-one-wrong-clock-makes-an-order-run-twice.md) |
| B631 | [A restore from a machine whose clock is behind ends names early](bug-B631-a-restore-from-a-machine-whose-clock-is-behind.md) |
| B632 | [An open order's key reads as absent, so `SET … NX` cancels it and it still runs](bug-B632-an-order-that-was-cancelled-by-its-key-runs.md) |
| B639 | [After a drain, GLIDE runs a batch on one key out of order](bug-B639-after-a-drain-glide-runs-a-batch-on-one.md) |
| B640 | [The end of a halt puts redis-py in another database](bug-B640-the-end-of-a-halt-puts-redis-py-in.md) |
| B641 | [Go's `Run` leaves half done an action that loops over `Map`](bug-B641-gos-run-refuses-an-action-that-loops-over-a.md) |
| B642 | [Go calls a script that ran refused](bug-B642-go-calls-a-script-that-ran-refused.md) |
| B643 | [A token's `RETRY` of an order gets an outcome after its `DO` got `OOM`](bug-B643-a-tokens-retry-of-an-order-gets-an-outcome.md) |
| B654 | [`changes --after` skips changes once the store has lost its newest cuts](bug-B654-changes-skips-silently-after-the-store-has-lost-its.md) |
| B655 | [`changes --to` gives part of its span](bug-B655-changes-up-to-a-time-that-is-not-archived.md) |
| B656 | [One wrong clock freezes every later cut's time, so `--at` gives old data](bug-B656-one-wrong-clock-spoils-the-archive-for-good.md) |
| B814 | [C#'s `Run` says "not sent" of an action whose debit runs](bug-B814-run-says-not-sent-of-a-debit-that-runs.md) |
| B902 | [A switchover to a clock that is ahead ends names early](bug-B902-a-switchover-to-a-clock-that-is-ahead-ends-names-early.md) |
| B923 | [A switchover after `promote --archive-is-lost` claims writes that the standby lacks](bug-B923-a-switchover-claims-what-the-standby-lacks.md) |
| B936 | [Removing a password beside another edit says that there is none](bug-B936-removing-a-password-beside-another-edit-says-there-is-none.md) |
| D340 | [A full link looks like a dead machine under a short lease](bug-D340-full-link-under-a-short-lease.md) |
| D605 | [The leader's machine loses one path and then dies, and the other two stop for good](bug-D605-a-leaders-machine-that-dies-by-halves-stops-the.md) |
| D606 | [One cut between two zones piles every shard on the third, and all writes get `OOM`](bug-D606-a-cut-between-two-zones-piles-every-shard-on.md) |
| D607 | [A leader that alone cannot reach etcd stops all writes for ten seconds](bug-D607-a-leader-cut-off-from-etcd-stops-all-writes.md) |
| D608 | [With three members, a slow etcd counts as down for good](bug-D608-three-members-of-a-slow-etcd-are-never-heard.md) |
| D611 | [A hung disk stays `healthy` and ready, so `restart` stops all service](bug-D611-a-restart-beside-a-disk-that-hangs-unseen-stops.md) |
| D612 | [A shard that is in memory is taken from its only sound copy, for 14 s](bug-D612-a-loaded-shard-is-taken-from-its-only-sound.md) |
| D613 | [A killed worker's shard goes to a follower whose disk hangs](bug-D613-a-killed-workers-shard-goes-to-a-follower-whose.md) |
| D614 | [A drain hands a shard to a hung disk](bug-D614-a-drain-hands-a-shard-to-a-node-whose.md) |
| D660 | [A complete standby cannot be opened once the archive is gone](bug-D660-a-standby-cannot-be-opened-once-the-archive-is.md) |
| D661 | [A switchover that cannot write the archive closes both clusters, and cannot be undone](bug-D661-a-switchover-that-cannot-write-the-archive-cannot-be.md) |
| D662 | [One 409 at the mark leaves both closed](bug-D662-a-conflict-at-the-mark-leaves-the-service-closed.md) |
| D663 | [`promote` waits for ever on a follower that has lost the store](bug-D663-promote-waits-for-ever-on-a-follower-that-has.md) |
| D664 | [A replaced cluster keeps its blocked clients and subscribers for ever](bug-D664-a-replaced-cluster-keeps-its-waiting-clients-for-ever.md) |
| D665 | [`/ready` is 200 on closed clusters](bug-D665-closed-clusters-tell-the-load-balancer-that-they-are.md) |
| D669 | [No upload may take 30 s, so one burst stops the archive for good, and a backup fails](bug-D669-a-slow-link-stops-the-archive-for-good.md) |
| D670 | [A bucket's expiry rule stops the archive for good](bug-D670-an-expiry-rule-stops-the-archive-for-good.md) |
| D671 | [A full archive is never pruned](bug-D671-a-full-archive-is-never-pruned.md) |
| D672 | [One node that cannot reach the store holds up the whole archive](bug-D672-one-node-that-cannot-reach-the-store-stops-the.md) |
| D673 | [One silent connection ends a restore](bug-D673-one-silent-connection-ends-a-restore.md) |
| D674 | [The archiver panics if files go during its search](bug-D674-an-archiver-panics-when-files-go-during-its-search.md) |
| D675 | [A slow archive holds deleted files open, and the cluster's writes stop](bug-D675-a-slow-archive-holds-deleted-files-and-stops-writes.md) |
| D688 | [`restart` stops a node for a config or a certificate on which it cannot start](bug-D688-a-restart-with-other-shards-in-the-config-stops.md) |
| D700 | [One `ACL SETUSER` writes a file that no node can read](bug-D700-acl-setuser-writes-a-file-that-no-node-can.md) |
| D703 | [Finished chains fill the memory for good](bug-D703-finished-chains-fill-the-memory-for-good.md) |
| D704 | [On many shards, chains stall every client](bug-D704-chains-on-many-shards-stall-every-read.md) |
| D705 | [Chains stay half done while shards move](bug-D705-chains-stay-half-done-while-shards-move.md) |
| D706 | [One crash on a small disk ends all writes for good](bug-D706-a-crash-on-a-small-disk-ends-all-writes.md) |
| D707 | [Many small shards stop writing for good, on a disk with room](bug-D707-many-small-shards-stop-writing-on-a-disk-with.md) |
| D708 | [Harmless writes to a busy key make its trades time out](bug-D708-harmless-writes-to-a-shop-make-its-trades-time.md) |
| D710 | [Followers that give way keep the machine's memory](bug-D710-followers-that-give-way-keep-the-machines-memory.md) |
| D711 | [A follower that lags makes a failover slower than a load](bug-D711-a-follower-that-lags-makes-a-failover-slower-than.md) |
| D712 | [With followers, one fatal command kills workers on several nodes](bug-D712-a-fatal-command-kills-workers-on-every-node-that.md) |
| D713 | [Renames during a backup stall their worker](bug-D713-renames-during-a-backup-stall-their-worker.md) |
| D714 | [A log of renames takes most of a minute to load](bug-D714-a-log-of-renames-takes-a-minute-to-load.md) |
| D715 | [Native clients use up a worker's files](bug-D715-native-clients-use-up-a-workers-files.md) |
| D716 | [A pipeline of `CLIENT KILL` gets a worker killed as hung](bug-D716-a-pipeline-of-client-kills-hangs-a-worker-that.md) |
| D720 | [A mirror keeps the memory of long replies for good](bug-D720-a-mirror-keeps-the-memory-of-replies-for-good.md) |
| D721 | [Beside a bulk load, a pause of 1.5 s ends a socket.io server](bug-D721-a-short-pause-ends-a-socket-io-server-beside.md) |
| D722 | [A Go service with deadlines never leaves a gateway that is cut off](bug-D722-a-go-service-with-deadlines-never-leaves-a-gateway.md) |
| D723 | [One dead shard holds up all of a Go service's calls](bug-D723-one-dead-shard-holds-up-all-of-a-go.md) |
| D724 | [go-redis, Jedis and Lettuce stay halted on the session port](bug-D724-goredis-jedis-and-lettuce-stay-halted-on-the-session.md) |
| D811 | [With TLS, many blocked pops stop an asyncio process for good](bug-D811-with-tls-many-pops-stop-an-asyncio-process.md) |
| D813 | [An asyncio service with deadlines never leaves a machine that is cut off](bug-D813-deadlines-keep-python-on-a-machine-that-is-cut-off.md) |
| D815 | [A distant native client cannot connect to a cluster of many workers](bug-D815-a-distant-native-client-cannot-connect.md) |
| D820 | [A drain, or an added node, fills disks until a healthy cluster takes no writes](bug-D820-a-drain-fills-the-other-disks.md) |
| D821 | [A restore of one shard that does not fit closes the whole cluster for good](bug-D821-a-restore-that-does-not-fit.md) |
| D823 | [In an upgrade, `restart` stops a node whose new binary cannot run](bug-D823-restart-stops-a-node-for-a-binary-that.md) |
| D825 | [A bad disk under other shards keeps `restore --shards` from opening the cluster](bug-D825-a-full-disk-under-other-shards.md) |
| D830 | [A leader in the faulty zone keeps the lead, and idles sound machines or stops a shard](bug-D830-a-leader-in-the-faulty-zone-keeps-the-lead.md) |
| D890 | [One dead shard holds up all of an asyncio or TypeScript service's calls](bug-D890-a-dead-shard-holds-up-asyncio-and-typescript.md) |
| D901 | [Durable consumers cannot work off a queue on a tight disk](bug-D901-durable-pops-jam-on-a-tight-disk.md) |
| D903 | [A job that is seconds on its way is never delivered](bug-D903-a-job-that-is-seconds-on-its-way-is-never-delivered.md) |
| D910 | [A queue of over a lease makes a third of all writes time out](bug-D910-a-queue-of-over-a-lease-makes-writes-time-out.md) |
| D921 | [With a distant store, every clean stop takes ten seconds and exits with 1](bug-D921-a-clean-stop-never-catches-up-with-a-distant-store.md) |
| D926 | [A small archive that is full may stay full](bug-D926-a-small-full-archive-stays-full.md) |
| D934 | [A node that has taken `default`'s next password cannot start again](bug-D934-a-node-with-defaults-next-password-cannot-start.md) |
| D940 | [A shard stays on a node that nobody reaches, though it fits](bug-D940-a-shard-stays-on-a-node-that-nobody-reaches.md) |
| E570 | [After a rollback, a sound copy can be called damaged](bug-E570-sound-copy-called-damaged.md) |
| E500 | [A run of short pauses gives `CLUSTERDOWN` too soon](bug-E500-short-pauses-add-up-to-clusterdown.md) |
| E602 | [A clock that is set back lets a token lose more than a second](bug-E602-a-clock-that-is-set-back-lets-a-token.md) |
| E609 | [Raising `lease_ms` costs rollbacks until the leader has it](bug-E609-raising-the-lease-costs-rollbacks-until-the-leader-has.md) |
| E657 | [A new leader drops the cuts of a store's outage, with no gap](bug-E657-a-new-leader-drops-the-cuts-of-a-stores.md) |
| E658 | [`drain` lets a node go that the archive still needs](bug-E658-a-drain-does-not-say-that-the-archive-still.md) |
| E659 | [`changes` gives one removal several times](bug-E659-changes-gives-one-removal-several-times.md) |
| E666 | [An interrupted `promote` cannot be run again](bug-E666-an-interrupted-promote-cannot-be-run-again.md) |
| E667 | [Nothing shows that a standby has stopped following](bug-E667-nothing-shows-that-a-standby-has-stopped-following.md) |
| E668 | [`restart` never begins on a standby](bug-E668-a-standby-cannot-be-restarted-as-the-manual-says.md) |
| E676 | [Files that are kept for an absent archive keep out a large write](bug-E676-files-kept-for-an-absent-archive-keep-out-a.md) |
| E677 | [One lost reply spoils a backup and its URL](bug-E677-one-lost-reply-spoils-a-backup.md) |
| E678 | [A folder's marker makes a sound backup unreadable](bug-E678-a-folders-marker-makes-a-backup-unreadable.md) |
| E679 | [At half a second a request, the archive falls behind for ever](bug-E679-a-distant-store-falls-behind-for-ever.md) |
| E680 | [So does `changes`, on many shards](bug-E680-changes-falls-behind-for-ever-on-many-shards.md) |
| E681 | [A few writes upload the whole cluster every ten minutes](bug-E681-a-few-writes-upload-the-whole-cluster-every-ten.md) |
| E682 | [Pruning a versioned bucket lists every folder that it ever pruned](bug-E682-pruning-a-versioned-bucket-lists-every-old-folder.md) |
| E683 | [`changes` holds a renamed board ten times in memory](bug-E683-changes-holds-a-renamed-board-ten-times-in-memory.md) |
| E689 | [`archive = "~/a"` makes a directory named `~`](bug-E689-archive-a-makes-a-directory-named.md) |
| E701 | [One command of a named user stalls its worker for seconds](bug-E701-one-command-of-a-named-user-stalls-its-worker.md) |
| E702 | [No file of users that Valkey has saved can be read](bug-E702-no-file-that-valkey-has-saved-can-be-read.md) |
| E709 | [Some deletions and expiries wait for a chain](bug-E709-some-deletions-and-expiries-wait-for-a-chain.md) |
| E717 | [On 16,384 shards, `SCRIPT LOAD` and `DBSIZE` are silent for over 30 s](bug-E717-on-many-shards-a-script-load-is-never-answered.md) |
| E718 | [A switchover of thousands of shards closes the service for minutes](bug-E718-a-switchover-of-many-shards-closes-the-service-for.md) |
| E719 | [A long `CHAIN ONCE` with a long name never begins](bug-E719-a-long-chain-with-a-long-name-never-begins.md) |
| E725 | [In an outage, each pipelined chain takes another 0.75 s](bug-E725-a-pipeline-of-chains-takes-a-quarter-timeout-for.md) |
| E726 | [A killed connection with a blocked pop stays open](bug-E726-a-killed-connection-with-a-blocked-pop-stays-open.md) |
| E727 | [The web page stays green while the archive is broken](bug-E727-the-page-is-plain-green-while-the-archive-is.md) |
| E728 | [The web page says that nothing holds commits back while etcd does](bug-E728-while-a-paused-etcd-stalls-all-commits-it-says.md) |
| E729 | [The web page shows a frozen node's figures as live, and calls a refused token a dead node](bug-E729-it-shows-a-frozen-nodes-old-figures-as-live.md) |
| E730 | [The web page shows different hot keys alike](bug-E730-it-shows-different-hot-keys-alike-since-it-cuts.md) |
| E801 | [Chains that delete the same key take a worker far past its memory](bug-E801-chains-that-delete-one-key-pass-the-memory-limit.md) |
| E812 | [A large value on a slow link leaves an asyncio or TypeScript session in doubt for good](bug-E812-a-large-value-on-a-slow-link-stays-in-doubt.md) |
| E822 | [`restart` refuses to apply the raised limit that a stopped restore needs](bug-E822-restart-refuses-to-raise-the-limit-that-stopped.md) |
| E824 | [Restoring one shard of thousands closes a live cluster for over a minute](bug-E824-a-restore-of-one-shard-of-thousands-closes.md) |
| E840 | [A claimant that lost a race for the store waits, though nobody leads](bug-E840-a-claimant-that-lost-a-race-waits-though-nobody-leads.md) |
| E860 | [A shard that moves just as its node comes back leaves a gap in the archive](bug-E860-a-move-just-after-a-restart-leaves-a-gap.md) |
| E900 | [A durable blocking pop cannot take a large job](bug-E900-a-durable-pop-cannot-take-a-large-job.md) |
| E904 | [Chains of small elements that delete one key pass the memory limit](bug-E904-chains-of-small-elements-pass-the-memory-limit.md) |
| E911 | [One Go caller's deadline leaves other callers' writes in doubt for good](bug-E911-one-go-callers-deadline-leaves-others-in-doubt.md) |
| E912 | [A fresh order is too old in a socket that is never empty](bug-E912-a-fresh-order-is-too-old-in-a-socket-that-is-never-empty.md) |
| E922 | [A clean stop exits with 0 without its archive, if the last leader has stepped down](bug-E922-a-stop-without-a-leader-exits-with-0.md) |
| E924 | [Under a leader that began during an outage of the store, `drain` leaves a gap in the archive](bug-E924-a-drain-under-a-new-leader-leaves-a-gap.md) |
| E927 | [A stop can exit with 0 though the archive is behind, if the cluster never opened or its index is refused](bug-E927-a-stop-can-exit-with-0-though-the-archive-is-behind.md) |
| E941 | [Without etcd, the coordinator's zone confirms writes alone if it is cut from the others one by one](bug-E941-without-etcd-a-half-failed-zone-confirms-writes-alone.md) |
