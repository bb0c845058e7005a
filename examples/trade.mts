/**
 * Moves gold between two players, who may be on different shards.
 *
 *     tidemark up
 *     cd clients/typescript && npm ci && npm run example -- redis://127.0.0.1:6379
 *
 * A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
 * process dies half-way.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

// In your own project this is "@tidemark/client".
import { Client, CommandError, InDoubtError, type Session } from "../clients/typescript/src/index.js";

/** Returns true once the trade is committed, or false if the payer cannot afford it. */
export async function trade(session: Session, payer: string, payee: string, amount: number) {
  // The debit of 0 refuses the trade if the payee's key is not a purse.
  let attempt: Promise<unknown> = session.chain(
    ["DEBIT", `gold:{${payer}}`, amount],
    ["DEBIT", `gold:{${payee}}`, 0],
    ["INCRBY", `gold:{${payee}}`, amount],
  );
  for (;;) {
    try {
      await attempt;
      return true;
    } catch (error) {
      if (error instanceof CommandError && error.code === "INSUFFICIENT") return false;
      if (!(error instanceof InDoubtError) || error.isFinal) throw error;
      // The outage is a long one. Ask until the outcome is known.
      attempt = sleep(100).then(() => session.resolve());
    }
  }
}

async function main(urls: string[]) {
  const client = new Client(urls.length > 0 ? urls : ["redis://127.0.0.1:6379"]);
  const session = await client.session();
  await session.execute("SET", "gold:{ann}", 100);
  await session.execute("SET", "gold:{bob}", 0);
  await session.waitCommitted();
  for (const amount of [70, 70]) {
    const isPaid = await trade(session, "ann", "bob", amount);
    console.log(`ann ${isPaid ? "paid" : "cannot pay"} bob ${amount}`);
  }
  client.close();
}

if (import.meta.url === pathToFileURL(process.argv[1]).href) await main(process.argv.slice(2));
