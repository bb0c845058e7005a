/**
 * Moves gold between two players, who may be on different shards.
 *
 *     tidemark up
 *     cd clients/typescript && npm ci && npm run example -- redis://127.0.0.1:6379
 *
 * A session loses only its newest operations, so a credit can never outlive its debit. What is left
 * to handle is a debit with no credit: a rollback took the credit, or the payee's shard would not
 * run it. From the debit on, the gold is in `trade`'s hands. It does not return or give up until
 * the gold is in one purse or the other.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

// In your own project this is "@tidemark/client".
import {
  Client,
  type Command,
  CommandError,
  InDoubtError,
  RollbackError,
  type Session,
  UnavailableError,
} from "../clients/typescript/src/index.js";

const PAUSE_MS = 100;

/**
 * Returns true once the trade is committed, or false if the payer cannot afford it.
 *
 * If the payee cannot take the gold, the payer gets it back, and the reason is thrown. A
 * rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
 * The gold can end in neither purse only if the session expires, by default a day into an outage.
 */
export async function trade(session: Session, payer: string, payee: string, amount: number) {
  const start = session.issued;
  let debit: number | undefined; // The number of the debit, while it stands.
  for (;;) {
    try {
      try {
        if (debit === undefined) {
          await run(session, "DEBIT", `gold:{${payer}}`, amount);
          debit = session.issued;
        }
      } catch (error) {
        if (!(error instanceof CommandError)) throw error;
        await session.waitCommitted(); // The balance that it saw could still be undone.
        if (error.code !== "INSUFFICIENT") throw error;
        return false;
      }
      const refusal = await credit(session, payer, payee, amount);
      await session.waitCommitted();
      if (refusal) throw refusal;
      return true;
    } catch (error) {
      if (!(error instanceof RollbackError) || error.kept < start) throw error;
      console.log(
        "a rollback lost",
        error.lost.map((lost) => lost.command?.join(" ")),
      );
      await insist(() => session.acknowledge());
      // If both halves are gone, start again.
      // Otherwise the payer has paid for good, and only the credit is owed.
      if (debit !== undefined && debit > error.kept) debit = undefined;
    }
  }
}

/** Offers the gold to each in turn until one takes it. Returns why, if that is not the payee. */
async function credit(session: Session, payer: string, payee: string, amount: number) {
  let refusal;
  for (let player = payee; ; player = player === payee ? payer : payee) {
    try {
      await run(session, "INCRBY", `gold:{${player}}`, amount);
      return player === payee ? undefined : refusal;
    } catch (error) {
      const isRefused = (error as Error).name === "ReplyError" || error instanceof UnavailableError;
      if (!isRefused && !(error instanceof CommandError)) throw error;
      if (player === payee) refusal = error;
      await sleep(PAUSE_MS);
    }
  }
}

/** Like `execute`, but waits as long as it takes to learn whether the command ran. */
async function run(session: Session, ...command: Command): Promise<unknown> {
  try {
    return await session.execute(...command);
  } catch (error) {
    if (!(error instanceof InDoubtError)) throw error;
    return insist(() => session.resolve());
  }
}

async function insist(call: () => Promise<unknown>): Promise<unknown> {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof InDoubtError || error instanceof UnavailableError)) throw error;
      await sleep(PAUSE_MS);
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
