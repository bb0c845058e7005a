// Pushes through a default ioredis Cluster, whose command at one worker was forwarded just before the shard
// arrived there. It prints a line once forwarded, waits for its input to close, and then prints the pushes' replies.
import { text } from "node:stream/consumers";
import Redis from "ioredis";

const [host, port, key] = process.argv.slice(2);
const client = new Redis.Cluster([{ host, port: Number(port) }]).on("error", () => {});
// ioredis drops the promise of this command, so its failure would end the program.
Redis.prototype.asking = () => Promise.reject(new Error("a worker sent ASK"));

await client.llen(key);
await Promise.allSettled(client.nodes("master").map((worker) => worker.llen(key)));
console.log("forwarded");
await text(process.stdin);
const replies = [await client.rpush(key, 1)];
replies.push(...(await client.pipeline().rpush(key, 2).rpush(key, 3).exec()).map(([error, reply]) => error?.message ?? reply));
console.log(JSON.stringify(replies));
client.disconnect();
