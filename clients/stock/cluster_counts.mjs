// Players count through one ioredis Cluster until the input closes. It then prints each
// command's key and reply, where an error is null, in order for each player.
import Redis from "ioredis";

const [host, port, ...keys] = process.argv.slice(2);
const client = new Redis.Cluster([{ host, port: Number(port) }]).on("error", () => {});
let isOver = false;
process.stdin.on("end", () => (isOver = true)).resume();

async function play(key) {
  const log = [];
  while (!isOver) {
    log.push([key, await client.incr(key).catch(() => null)]);
    await new Promise((resume) => setTimeout(resume, 10));
  }
  return log;
}

console.log(JSON.stringify((await Promise.all(keys.map(play))).flat()));
client.disconnect();
