// Adds jobs to a BullMQ queue and works them off, until its input ends. Then prints what became of them.
// Usage: node bullmq.mjs HOST PORT

import { setTimeout as sleep } from "node:timers/promises";

import { Queue, QueueEvents, Worker } from "bullmq";

const connection = { host: process.argv[2], port: Number(process.argv[3]), db: 1 };
const [accepted, done, announced] = [[], [], []];
const queue = new Queue("jobs", { connection });
const events = new QueueEvents("jobs", { connection });
const work = async (job) => (done.push(job.data.number), job.data.number);
const worker = new Worker("jobs", work, { connection, concurrency: 8 });
events.on("completed", ({ returnvalue }) => announced.push(returnvalue));
// On the fast port, a rollback can take back the lock of a job that is being worked on.
worker.on("error", (error) => console.error(error.message));
await events.waitUntilReady();

let [isOver, next] = [false, 0];
process.stdin.on("end", () => (isOver = true)).resume();
worker.once("completed", () => console.log("working"));

async function add() {
  const number = next++;
  await queue.add("job", { number }, { delay: number % 5 ? 0 : 20, priority: number % 3 });
  accepted.push(number);
  return number;
}

await Promise.all([1, 2, 3, 4].map(async () => {
  while (!isOver) await add().then(() => sleep(10));
}));
const last = await Promise.all(Array.from({ length: 20 }, add));
const isWaiting = async () => await queue.getJobCountByTypes("waiting", "prioritized", "delayed");
while (!last.every((number) => announced.includes(number)) || (await isWaiting())) await sleep(20);
await Promise.all([worker, events, queue].map((it) => it.close()));
console.log(JSON.stringify({ accepted, done, last }));
