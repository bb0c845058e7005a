/** How connections judge a server, against one that is made up. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, type Socket, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { keysOf } from "../src/routes.js";
import { Server } from "../src/server.js";

const TIMEOUT_MS = 1000;

async function serve(t: TestContext, talk: (socket: Socket) => void): Promise<Server> {
  const listener = createServer((socket) => talk(socket.on("error", () => {}))).listen(0, "127.0.0.1");
  await once(listener, "listening");
  const { port } = listener.address() as AddressInfo;
  const plain = { lazyConnect: true, retryStrategy: () => null, maxRetriesPerRequest: 0, disconnectTimeout: 0 };
  const noGreeting = { protocol: 2, enableReadyCheck: false, disableClientInfo: true } as const;
  const server = new Server({ host: "127.0.0.1", port, commandTimeout: TIMEOUT_MS, ...plain, ...noGreeting });
  t.after(() => (server.close(), listener.close()));
  return server;
}

/** A stall of the machine is a silence too, so it tries again, as a session would. */
async function isAnswered(server: Server, value: string | Buffer): Promise<boolean> {
  for (let attempt = 0; attempt < 5; attempt++) {
    if ((await server.send(["INFO", value], false, false)).kind === "reply") return true;
  }
  return false;
}

test("a reply that is still arriving is waited for", async (t) => {
  const server = await serve(t, (socket) =>
    socket.once("data", async () => {
      for (const byte of "$20\r\n" + "x".repeat(20) + "\r\n") await sleep(TIMEOUT_MS / 12, socket.write(byte));
    }),
  );
  assert.ok(await isAnswered(server, "small"));
});

test("so is a request that is still leaving", async (t) => {
  const value = Buffer.alloc(60 << 20);
  const server = await serve(t, async (socket) => {
    let bytes = 0;
    socket.on("data", (chunk) => {
      const megabytes = bytes >> 20;
      if ((bytes += chunk.length) >> 20 > megabytes) setTimeout(() => socket.resume(), TIMEOUT_MS / 25, socket.pause());
      if (bytes > value.length && chunk.at(-1) === "\n".charCodeAt(0)) socket.write("+OK\r\n");
    });
  });
  assert.ok(await isAnswered(server, value));
});

test("a silent server is given up, though its socket takes more requests", { timeout: 60_000 }, async (t) => {
  const server = await serve(t, (socket) => socket.resume());
  const more = setInterval(() => void server.send(["INFO", "later"], false, false), 5);
  t.after(() => clearInterval(more));
  assert.notEqual((await server.send(["INFO", "first"], false, false)).kind, "reply");
});

test("a chain has a key for each of its commands", () => {
  assert.deepEqual(keysOf(["chain", "ONCE", "order", 60, 3, "DEBIT", "a", 1, 2, "INCR", "b"]), ["order", "a", "b"]);
  assert.deepEqual([keysOf(["EVAL", "return 1", 1, "a"]), keysOf(["PING"])], [["a"], []]);
});
