// typescript_rate.mjs URL direct|gateway SECONDS: the library's rates, each beside its own processor time.
import { Client } from "../../clients/typescript/dist/index.js";

const [url, way, seconds] = process.argv.slice(2);
const client = new Client([url], { direct: way === "direct" });

async function time(count) {
  const sessions = await Promise.all(Array.from({ length: count }, () => client.session()));
  const [until, cpuBefore] = [performance.now() + 500 * seconds, process.cpuUsage()];
  let calls = 0;
  const play = async (session) => {
    for (; performance.now() < until; calls++) await session.incr(`gold:{${Math.floor(Math.random() * 100_000)}}`);
  };
  await Promise.all(sessions.map(play));
  const { user, system } = process.cpuUsage(cpuBefore);
  return `${Math.round((2 * calls) / seconds)}/s (${Math.round((user + system) / calls)} us)`;
}

await time(500); // It warms up.
console.log("lone", await time(1), "crowd", await time(500));
client.close();
