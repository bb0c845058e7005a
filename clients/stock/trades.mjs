// Many players share one default ioredis connection, until the input ends. Then it prints each
// command's key and its reply or error.
import Redis from "ioredis";
import { setTimeout as sleep } from "node:timers/promises";

const [host, port, players] = process.argv.slice(2);
const redis = new Redis(Number(port), host);
let isOver = false;
process.stdin.resume().on("end", () => (isOver = true));

const log = [];
async function play(_, player) {
  while (!isOver) {
    for (const key of [`js:debits:${player}:{a}`, `js:credits:${player}:{b}`]) {
      log.push([key, await redis.incr(key).catch((error) => error.message)]);
    }
    await sleep(5);
  }
}
await Promise.all(Array.from({ length: Number(players) }, play));
console.log(JSON.stringify(log));
redis.disconnect();
