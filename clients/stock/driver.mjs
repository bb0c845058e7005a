// Lets the Python tests drive a Node client. Each line of input is a list of commands, which are
// all sent before any is awaited. Each line of output has their replies.
import { createInterface } from "node:readline";
import Redis from "ioredis";
import Valkey from "iovalkey";
import { createClient } from "redis";

const [library, host, port, settings] = process.argv.slice(2);
const defaults = {
  ioredis: (host, port) => new Redis(port, host),
  iovalkey: (host, port) => new Valkey(port, host),
  "node-redis": (host, port) => createClient({ socket: { host, port } }).connect(),
};

// A module that is given as text can import only by absolute URL.
const absolute = (text) => text.replace(/from "(\w+)"/g, (_, name) => `from "${import.meta.resolve(name)}"`);
const load = (text) => import(`data:text/javascript,${encodeURIComponent(absolute(text))}`);
const connect = settings ? (await load(settings)).connect : defaults[library];
const client = await connect(host, Number(port));
client.on("error", () => {});

const send = async (words) => (library === "node-redis" ? client.sendCommand(words) : client.call(...words));
for await (const line of createInterface({ input: process.stdin })) {
  const results = await Promise.allSettled(JSON.parse(line).map(send));
  console.log(JSON.stringify(results.map((it) => (it.reason ? `-${it.reason.message}` : it.value))));
}
process.exit();
