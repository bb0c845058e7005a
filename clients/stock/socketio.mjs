// Two socket.io servers, joined by the Redis adapter through different gateways. One broadcasts to a
// client of the other until its input ends. Then prints what that client heard.
// Usage: node socketio.mjs PORT HOST HOST

import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { createAdapter } from "@socket.io/redis-adapter";
import { Redis } from "ioredis";
import { Server } from "socket.io";
import { io } from "socket.io-client";

async function serve(host) {
  const publisher = new Redis({ host, port: Number(process.argv[2]), db: 1 });
  const http = createServer().listen(0, "127.0.0.1");
  const server = new Server(http, { adapter: createAdapter(publisher, publisher.duplicate()) });
  server.on("connection", (socket) => socket.join("lobby"));
  await once(http, "listening");
  const client = io(`http://127.0.0.1:${http.address().port}`);
  await once(client, "connect");
  return { server, client };
}

const [near, far] = await Promise.all(process.argv.slice(3).map(serve));
const heard = [];
far.client.on("news", (number) => heard.push(number) === 1 && console.log("working"));

let [isOver, sent] = [false, 0];
process.stdin.on("end", () => (isOver = true)).resume();
const broadcast = () => near.server.to("lobby").emit("news", sent++);
while (!isOver) broadcast(), await sleep(5);

// A subscriber that may have missed a message is disconnected, and subscribes again by itself. Each does
// so after a delay of its own, and `fetchSockets` counts only those that have, so both must be heard from.
let nearHears = false;
near.client.on("hello", () => (nearHears = true));
while (!nearHears) far.server.to("lobby").emit("hello"), await sleep(20);
for (const since = sent; !(heard.at(-1) >= since); ) broadcast(), await sleep(20);
const last = Array.from({ length: 20 }, () => (broadcast(), sent - 1));
while (heard.at(-1) !== last.at(-1)) await sleep(20);
const sockets = (await near.server.in("lobby").fetchSockets()).length;
console.log(JSON.stringify({ heard, last, sockets }));
process.exit();
