import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { trade } from "../../../examples/trade.mjs";
import { Client, type ClientOptions, type Command } from "../src/index.js";
import { startCluster } from "./cluster.js";

/** A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long. */
const RARE_CHECKPOINTS = ["--checkpoint-ms", "1500", "--max-loss-ms", "20000"];

async function start(t: TestContext, options: string[] = [], clientOptions?: ClientOptions) {
  const cluster = await startCluster(t, options);
  const client = new Client(cluster.urls, clientOptions);
  t.after(() => client.close());
  return { cluster, client, session: await client.session() };
}

async function pause(pid: number) {
  process.kill(pid, "SIGSTOP");
  // The signal is sent at once, but each thread stops only when it next runs.
  const tasks = `/proc/${pid}/task`;
  const isStopped = (task: string) => readFileSync(`${tasks}/${task}/stat`).includes(") T ");
  while (!readdirSync(tasks).every(isStopped)) await sleep(1);
  return () => process.kill(pid, "SIGCONT");
}

test("a failed command takes a number and a refused one does not", async (t) => {
  const { client, session } = await start(t);
  assert.equal(await session.execute("SET", "gold", 5), "OK");
  await assert.rejects(session.execute("DEBIT", "gold", 6), { code: "INSUFFICIENT" });
  await assert.rejects(session.execute("MGET", "{a}", "{b}"), /CROSSSLOT/);
  assert.ok(await session.waitCommitted());
  const resumed = await client.resume(session.token);
  assert.deepEqual([session.issued, resumed.issued, resumed.committed], [2, 2, 2]);
  await assert.rejects(client.resume("forged"), { name: "BadTokenError" });
});

test("a session refuses a second call while one is in flight", async (t) => {
  const { session } = await start(t);
  const debit = session.execute("DEBIT", "{a}", 1);
  await assert.rejects(session.execute("INCR", "{b}"), /one call at a time/);
  await assert.rejects(debit, { code: "INSUFFICIENT" });
});

test("a killed gateway costs nothing and repeats nothing", async (t) => {
  const { cluster, client } = await start(t);
  const gateway = cluster.pid("gateway", 0);
  const play = async (_: unknown, player: number) => {
    const session = await client.session();
    for (let count = 1; count <= 600; count++) {
      assert.equal(await session.execute("INCR", `n:${player}`), count);
      if (player === 0 && count === 100) process.kill(gateway, "SIGKILL");
    }
  };
  await Promise.all(Array.from({ length: 8 }, play));
});

test("a command stuck in a paused gateway takes effect once", async (t) => {
  const { cluster, client, session } = await start(t, [], { redis: { commandTimeout: 2000 } });
  const wake = await pause(cluster.pid("gateway", 0));
  assert.equal(await session.execute("INCR", "{a}"), 1);
  assert.equal(await session.execute("INCR", "{b}"), 1);
  wake();
  process.kill(cluster.pid("gateway", 1), "SIGKILL");
  assert.equal(await (await client.session()).execute("GET", "{a}"), "1");
  assert.equal(await session.execute("INCR", "{a}"), 2);
});

test("a session in doubt does nothing else until it is resolved", async (t) => {
  const { cluster, session } = await start(t, [], {
    patienceMs: 0,
    redis: { commandTimeout: 2000 },
  });
  const wakers = await Promise.all([0, 1].map((node) => pause(cluster.pid("gateway", node))));
  const doubt = { name: "InDoubtError", command: ["INCR", "n"] };
  await assert.rejects(session.execute("INCR", "n"), doubt);
  await assert.rejects(session.execute("GET", "n"), doubt);
  wakers.forEach((wake) => wake());
  assert.deepEqual([await session.resolve(), await session.execute("GET", "n")], [1, "1"]);
});

test("an error in connecting does not settle a command in doubt", async (t) => {
  const cluster = await startCluster(t, []);
  const options = { patienceMs: 0, redis: { commandTimeout: 2000 } };
  const client = new Client([cluster.urls[0], `${cluster.urls[1]}/1`], options);
  t.after(() => client.close());
  const session = await client.session();
  const wake = await pause(cluster.pid("gateway", 0));
  await assert.rejects(session.execute("INCR", "n"), { name: "InDoubtError" });
  wake();
  assert.deepEqual([await session.resolve(), await session.execute("GET", "n")], [1, "1"]);
});

test("a killed worker throws a rollback that lists the lost commands", async (t) => {
  const { cluster, session } = await start(t, RARE_CHECKPOINTS);
  const worker = cluster.pid("worker", 1);
  await session.execute("SET", "{a}", 1);
  await session.waitCommitted();
  const commands: Command[] = [
    ["INCRBY", "{a}", 10],
    ["SET", "{b}", 2],
  ];
  for (const command of commands) await session.execute(...command);
  process.kill(worker, "SIGKILL");
  const lost = commands.map((command, index) => ({ number: index + 2, command }));
  await assert.rejects(session.waitCommitted(), { name: "RollbackError", kept: 1, lost });
  await assert.rejects(session.execute("GET", "{a}"), { name: "RollbackError", kept: 1, lost });
  await session.acknowledge();
  assert.equal(await session.execute("GET", "{a}"), "1");
  assert.equal(await session.execute("GET", "{b}"), null);
  assert.equal(session.issued, 3);
});

test("the example pays once when the debit survived and the credit did not", async (t) => {
  const { cluster, session } = await start(t, RARE_CHECKPOINTS);
  const workers = [cluster.pid("worker", 1)];
  const [execute, sent] = [session.execute.bind(session), [] as string[]];
  await execute("SET", "gold:{b}", 100);
  session.execute = async (...command) => {
    sent.push(command[0]);
    const reply = await execute(...command);
    if (command[0] === "DEBIT") await session.waitCommitted();
    else workers.splice(0).forEach((pid) => process.kill(pid, "SIGKILL"));
    return reply;
  };
  assert.ok(await trade(session, "b", "a", 30));
  assert.deepEqual(sent, ["DEBIT", "INCRBY", "INCRBY"]);
  assert.deepEqual(
    [await execute("GET", "gold:{b}"), await execute("GET", "gold:{a}")],
    ["70", "30"],
  );
});

test("the example runs", async (t) => {
  const { cluster } = await start(t);
  const example = fileURLToPath(new URL("../../../examples/trade.mjs", import.meta.url));
  const output = execFileSync(process.execPath, [example, ...cluster.urls], { encoding: "utf8" });
  assert.equal(output, "ann paid bob 70\nann cannot pay bob 70\n");
});
