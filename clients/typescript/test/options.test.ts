/** What only TypeScript can get wrong. `clients/scenarios` has the rules for every library. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Gateways } from "../src/gateways.js";
import { Client, type Command, InDoubtError } from "../src/index.js";
import { Session } from "../src/session.js";
import { copyOf, decode } from "../src/values.js";

test("an option that would be ignored or do harm is refused", () => {
  assert.throws(() => new Client(["redis://a"], { redis: { keyPrefix: "test:" } }), /keyPrefix/);
  assert.throws(() => new Client(["redis://a", "redis://b?keyPrefix=test:"]), /keyPrefix/);
  assert.throws(() => new Client(["redis://a"], { redis: { replyMapping: "resp3" } }), /binary/);
  assert.throws(() => new Client(["redis://a/1", "redis://b"]), /same database/);
});

test("a token that is missing does not start a new session", async () => {
  const client = new Client(["redis://127.0.0.1:1"], { patienceMs: 0 });
  await assert.rejects(client.resume(undefined as unknown as string), TypeError);
});

test("any bytes are sent as bytes, and other objects not at all", () => {
  assert.deepEqual(copyOf(["SET", new Uint8Array([1, 2])]), ["SET", Buffer.from([1, 2])]);
  assert.deepEqual(copyOf(["SET", "😀"]), ["SET", "😀"]);
  for (const value of [undefined, null, {}, "half of \ud83d"]) {
    assert.throws(() => copyOf(["SET", "key", value] as unknown as Command), TypeError);
  }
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

test("one gateway cannot say that another did not run a command", async () => {
  // Gateway 0 has gone since it was sent the command, and gateway 1 is of an older build.
  const send = async (gateway: number, [verb]: unknown[]) => {
    if (verb === "NEW") return { kind: "reply", reply: "token" };
    if (gateway === 0) return { kind: "no answer", error: new Error("it has gone") };
    return { kind: "refused", code: "ERR", error: new Error("ERR unknown command 'XADD'") };
  };
  const gateways = { preferred: 0, count: 2, send, passOver: (at: number) => 1 - at };
  const session = await Session.open(gateways as unknown as Gateways, 300);
  await assert.rejects(session.xadd("log", "*", "a", 1), InDoubtError);
});

test("a session asks which commands it can forget before they take much memory", async () => {
  const sent: unknown[] = [];
  const send = async (_gateway: number, [verb]: unknown[]) => {
    sent.push(verb);
    return { kind: "reply", reply: verb === "INFO" ? ["issued", 1, "committed", 1] : ["token", 1] };
  };
  const session = await Session.open({ preferred: 0, send } as unknown as Gateways, 0);
  await session.append("save", Buffer.alloc(1 << 20));
  await session.append("save", "more");
  assert.deepEqual([sent, session.committed], [["NEW", "DO", "INFO", "DO"], 1]);
});
