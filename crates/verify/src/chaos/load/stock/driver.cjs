// Makes the fault runner's calls with ioredis, at its default options. See library.rs.

const { createInterface } = require("node:readline");
const Redis = require("ioredis");

const clients = new Map();
const say = (value) => console.log(JSON.stringify(value));

function connect(port, isCluster) {
  const [address, redisOptions] = [{ host: "127.0.0.1", port }, { password: process.env.PASSWORD }];
  const client = isCluster ? new Redis.Cluster([address], { redisOptions }) : new Redis({ ...address, ...redisOptions });
  return client.on("error", () => {});
}

function describe(reply) {
  if (reply instanceof Redis.ReplyError) return { error: reply.message };
  if (reply instanceof Error) return { broken: true };
  if (Array.isArray(reply)) return reply.map(describe);
  return reply !== null && typeof reply === "object" ? describe(Object.entries(reply).flat()) : reply;
}

async function run(client, commands) {
  // A cluster's pipeline takes the keys of only one node, so there the calls are just made together.
  if (commands.length === 1 || client.isCluster) {
    return Promise.all(commands.map((words) => client.call(...words).catch((error) => error)));
  }
  const pipeline = commands.reduce((queued, words) => queued.call(...words), client.pipeline());
  return (await pipeline.exec()).map(([error, reply]) => error ?? reply);
}

say(require("ioredis/package.json").version);
createInterface({ input: process.stdin })
  .on("line", async (line) => {
    const [number, port, isCluster, commands] = JSON.parse(line);
    if (!clients.has(port)) clients.set(port, connect(port, isCluster));
    say([number, describe(await run(clients.get(port), commands))]);
  })
  .on("close", () => process.exit());
