/** What only TypeScript can get wrong. `clients/scenarios` has the rules for every library. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Gateways } from "../src/gateways.js";
import { Client, type Command } from "../src/index.js";
import { Session } from "../src/session.js";
import { copyOf, decode } from "../src/values.js";

test("an option that would be ignored or do harm is refused", () => {
  assert.throws(() => new Client(["redis://a"], { redis: { keyPrefix: "test:" } }), /keyPrefix/);
  assert.throws(() => new Client(["redis://a", "redis://b?keyPrefix=test:"]), /keyPrefix/);
  assert.throws(() => new Client(["redis://a"], { redis: { replyMapping: "resp3" } }), /binary/);
  assert.throws(() => new Client(["redis://a/1", "redis://b"]), /same database/);
});

test("any bytes are sent as bytes, and other objects not at all", () => {
  assert.deepEqual(copyOf(["SET", new Uint8Array([1, 2])]), ["SET", Buffer.from([1, 2])]);
  for (const value of [undefined, null, {}]) {
    assert.throws(() => copyOf(["SET", "key", value] as unknown as Command), TypeError);
  }
});

test("a string that UTF-8 would change is not sent", () => {
  assert.throws(() => copyOf(["GET", "gold:🗡".slice(0, -1)]), /surrogate/);
  assert.deepEqual(copyOf(["GET", "gold:🗡"]), ["GET", "gold:🗡"]);
});

test("a missing token does not start a new session", async () => {
  const client = new Client(["redis://127.0.0.1:1"], { patienceMs: 0 });
  await assert.rejects(client.resume(undefined as unknown as string), TypeError);
});

test("a reply has the usual type wherever that is exact", () => {
  const [text, binary] = [Buffer.from("épée"), Buffer.from([0xff])];
  const reply = [text, [binary, null], "7", "9007199254740993"];
  const usual = decode(reply, { asBuffers: false, stringNumbers: false });
  assert.deepEqual(usual, ["épée", [binary, null], 7, 9007199254740993n]);
  assert.deepEqual(decode(reply, { asBuffers: true, stringNumbers: true }), reply);
});

test("a session refuses a second call while one is in flight", async () => {
  const sent: unknown[] = [];
  const send = async (_gateway: number, [verb, _token, name]: unknown[]) => {
    sent.push(name ?? verb);
    return { kind: "reply", reply: verb === "NEW" ? "first" : [Buffer.from("next"), 4] };
  };
  const session = await Session.open({ preferred: 0, send } as unknown as Gateways, 0);
  const debit = session.execute("DEBIT", "{a}", 1);
  await assert.rejects(session.execute("INCR", "{b}"), /one call at a time/);
  assert.deepEqual([await debit, sent], [4, ["NEW", "DEBIT"]]);
});

test("a token that has been idle for long is renewed, but not once a command is in doubt", async (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const sent: string[] = [];
  const send = async (_gateway: number, [verb, ...args]: unknown[]) => {
    sent.push([verb, ...args.slice(0, 2)].join(" "));
    if (verb !== "DO") {
      const replies = { NEW: "first", ACK: "renewed", RETRY: [Buffer.from("next"), 1] };
      return { kind: "reply", reply: replies[verb as keyof typeof replies] };
    }
    nowMs += 21_000;
    return { kind: "refused", code: "INDOUBT", error: new Error("INDOUBT") };
  };
  const gateways = { preferred: 0, count: 1, send, passOver: () => 0 };
  const session = await Session.open(gateways as unknown as Gateways, 0);
  nowMs += 21_000;
  assert.equal(await session.execute("INCR", "n"), 1);
  assert.deepEqual(sent, ["NEW", "ACK 1 first", "DO renewed INCR", "RETRY renewed INCR"]);
});

test("a wait keeps its timeout though its gateway never answers", { timeout: 30_000 }, async () => {
  const send = (_gateway: number, [verb]: unknown[]) => {
    const reply = verb === "NEW" ? "first" : [Buffer.from("next"), 1];
    return new Promise((answer) => verb === "WAIT" || answer({ kind: "reply", reply }));
  };
  const gateways = { preferred: 0, count: 1, send, passOver: () => 0 };
  const session = await Session.open(gateways as unknown as Gateways, 30_000);
  await session.execute("INCR", "n");
  assert.equal(await session.waitCommitted(100), false);
  assert.equal(await session.execute("GET", "n"), 1);
});
