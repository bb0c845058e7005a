/**
 * Moves gold between two players, who may be on different shards.
 *
 *     tidemark up
 *     cd clients/typescript && npm ci && npm run example -- redis://127.0.0.1:6379
 *
 * A session loses only its newest operations, so a credit can never outlive its debit. The one case
 * to handle is the other: the debit survived and the credit did not.
 */

import { pathToFileURL } from "node:url";

// In your own project this is "@tidemark/client".
import { Client, CommandError, RollbackError } from "../clients/typescript/src/index.js";
import type { Session } from "../clients/typescript/src/index.js";

/** Returns true once the trade is committed, or false if the payer cannot afford it. */
export async function trade(session: Session, payer: string, payee: string, amount: number) {
  let debit: number | undefined; // The number of the debit, while it stands.
  for (;;) {
    try {
      if (debit === undefined) {
        await session.execute("DEBIT", `gold:{${payer}}`, amount);
        debit = session.issued;
      }
      await session.execute("INCRBY", `gold:{${payee}}`, amount);
      await session.waitCommitted();
      return true;
    } catch (error) {
      if (error instanceof CommandError && error.code === "INSUFFICIENT") return false;
      if (!(error instanceof RollbackError)) throw error;
      console.log(
        "a rollback lost",
        error.lost.map((lost) => lost.command?.join(" ")),
      );
      await session.acknowledge();
      // If both halves are gone, start again.
      // Otherwise the payer has paid for good, and only the credit is owed.
      if (debit !== undefined && debit > error.kept) debit = undefined;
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
