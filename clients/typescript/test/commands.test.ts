/** The typed commands, against ioredis itself. `clients/python/tests` starts the cluster. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import { Redis } from "ioredis";

import { Client, CommandError } from "../src/index.js";

const [url, manual] = [process.env.GATEWAY_URL!, readFileSync(process.env.MANUAL!, "utf8")];
const [client, redis] = [new Client([url]), new Redis(process.env.DURABLE_URL!)];
after(() => (client.close(), redis.disconnect()));

test("every command that a session can run has a method", async () => {
  const session = await client.session();
  const lists = manual.match(/^- \*\*(?:Reads|Writes|Grows):\*\*.*/gm)!.join("");
  const rows = [...lists.matchAll(/ `([A-Z_]+)/g)];
  assert.ok(rows.length > 100);
  assert.deepEqual(rows.map((row) => row[1].toLowerCase()).filter((it) => !(it in session)), []);
});

test("the methods take and give what ioredis's do", async () => {
  const calls: [string, ...unknown[]][] = [
    ["set", "s", "épée", "PX", 90_000, "NX"], ["set", "s", 1, "NX"], ["get", "s"], ["getBuffer", "s"],
    ["incrby", "n", 5], ["incrbyfloat", "f", 0.5], ["exists", "s"], ["type", "s"], ["get", "none"],
    ["hset", "h", { a: 1, b: "two" }], ["hset", "h", new Map([["__proto__", "x"]])],
    ["hmset", "h", "c", Buffer.from("3")], ["hgetall", "h"], ["hgetallBuffer", "h"],
    ["hgetall", "none"], ["hmget", "h", ["a", "z"]], ["hscan", "h", 0, "MATCH", "a"],
    ["hrandfield", "none", 1, "WITHVALUES"], ["rpush", "l", ["a", "b", "c"]], ["lpop", "l", 2],
    ["lpos", "l", "c"], ["sadd", "t", 7], ["smembers", "t"], ["smismember", "t", 7, 8],
    ["zadd", "z", 1.5, "a", 2, "b", "inf", "c"], ["zscore", "z", "a"], ["zscore", "z", "b"],
    ["zscoreBuffer", "z", "b"], ["zincrby", "z", 1, "b"], ["zmscore", "z", "a", "c", "none"],
    ["zrange", "z", 0, -1, "WITHSCORES"], ["zrevrangebyscore", "z", "+inf", 2], ["zrank", "z", "b"],
    ["zscan", "z", 0, "MATCH", "a"], ["zpopmin", "z"], ["zpopmax", "z", 2], ["del", "l"],
  ];
  const session = await client.session();
  for (const [name, key, ...args] of calls) {
    const call = (on: any, tag: string) => on[name](`{ts:${tag}}${key}`, ...args);
    assert.deepEqual(await call(session, "ours"), await call(redis, "theirs"), name);
  }
});

test("no value is changed to fit a type", async () => {
  const [session, binary] = [await client.session(), Buffer.from([0xff, 0])];
  await session.mset({ "{ts}gold": 5, "{ts}save": binary });
  const save: Buffer | null = await session.getBuffer("{ts}save");
  assert.deepEqual([save, await session.get("{ts}save")], [binary, binary]);
  const left: number = await session.debit("{ts}gold", 2n);
  assert.equal(left, 3);
  await assert.rejects(session.debit("{ts}gold", 4), CommandError);
  await session.hset("{ts}bag", binary, 1);
  await assert.rejects(session.hgetall("{ts}bag"), /not text/);
  await assert.rejects(session.hset("{ts}bag", { sword: undefined }), TypeError);
  await assert.rejects(session.get("{ts}gold", () => {}), TypeError);
});
