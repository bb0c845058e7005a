/** The driver of the TypeScript library. */

import { createInterface } from "node:readline";
import { setImmediate as nextTurn } from "node:timers/promises";

import { trade } from "../../../examples/trade.mjs";
import { type Action, Client, type Command, type Session } from "../../typescript/src/index.js";

const KINDS: Record<string, string> = {
  Abandoned: "abandoned",
  BadTokenError: "bad token",
  CommandError: "command",
  InDoubtError: "in doubt",
  ReplyError: "refused",
  NeedsRepairError: "needs repair",
  RollbackError: "rollback",
  SessionEndedError: "ended",
  UnavailableError: "unavailable",
  UnresolvedError: "unresolved",
};

let client: Client;
const sessions = new Map<string, Session>();
/** A promise cannot be cancelled. Whoever stops waiting for one resolves it by waiting again. */
const abandoned = new Map<Session, Promise<unknown>>();

/** A `run` whose action only waits, so that the runner can send its commands. */
class Steered {
  action!: Action;
  #goOn?: () => void;
  #called?: (hasEnded: false) => void;
  #run?: Promise<boolean>;

  constructor(private readonly session: Session) {}

  advance(): Promise<boolean> {
    const called = new Promise<boolean>((it) => (this.#called = it));
    this.#goOn?.();
    this.#run ??= this.session.run((action) => {
      this.action = action;
      this.#called!(false);
      return new Promise((it) => (this.#goOn = () => it(true)));
    });
    return Promise.race([called, this.#run]);
  }
}
let steered: Steered;

function toJson(value: unknown): string {
  if (value instanceof Error) return JSON.stringify({ failed: value.message.split(" ")[0] });
  if (Array.isArray(value)) return `[${value.map(toJson)}]`;
  if (typeof value === "string") return toJson(Buffer.from(value));
  return Buffer.isBuffer(value) ? `"${value.toString("hex")}"` : `${value ?? null}`;
}

function execute(session: Action, words: string[]): Promise<unknown> {
  const buffers = words.map((word) => Buffer.from(word.slice(1), "hex"));
  const reply = session.execute(...([`${buffers[0]}`, ...buffers.slice(1)] as Command));
  buffers.forEach((buffer) => buffer.fill(0));
  return reply;
}

async function abandon(session: Session, afterUs: number, words: string[]) {
  const [deadline, reply] = [performance.now() + afterUs / 1000, execute(session, words)];
  let isDone = false;
  reply.finally(() => (isDone = true)).catch(() => {});
  while (!isDone && performance.now() < deadline) await nextTurn();
  if (isDone) return reply;
  abandoned.set(session, reply);
  throw { name: "Abandoned" };
}

async function play(player: number, count: number) {
  const [session, replies] = [await client.session(), [] as unknown[]];
  while (replies.length < count) {
    replies.push(await session.execute("INCR", `n:${player}`));
    if (replies.length % 100 === 0) await session.waitCommitted();
  }
  return replies;
}

async function obey([verb, first, ...rest]: string[]): Promise<unknown> {
  const session = sessions.get(first)!;
  switch (verb) {
    case "connect": {
      const options = { patienceMs: Number(first), redis: { commandTimeout: Number(rest[0]) } };
      return void (client = new Client(rest.slice(1), options));
    }
    case "open":
      return void sessions.set(first, await (rest[0] ? client.resume(rest[0]) : client.session()));
    case "execute":
      return execute(session, rest);
    case "abandon":
      return abandon(session, Number(rest[0]), rest.slice(1));
    case "resolve": {
      const reply = abandoned.get(session) ?? session.resolve();
      abandoned.delete(session);
      return reply;
    }
    case "wait":
      return session.waitCommitted();
    case "acknowledge":
      return session.acknowledge();
    case "token":
      return JSON.stringify(session.token);
    case "issued":
      return session.issued;
    case "trade":
      return trade(session, rest[0], rest[1], Number(rest[2]));
    case "once":
      return session.chainOnce(rest[0], Number(rest[1]), ["DEBIT", rest[2], rest[4]], ["INCRBY", rest[3], rest[4]]);
    case "transact":
      return (await session.transaction(["INCR", rest[0]], ["INCR", rest[1]]))[1];
    case "act":
      return session.run(async (action) => {
        const left = await action.debit(rest[0], Number(rest[2]));
        await action.incrby(rest[1], rest[2]);
        return left;
      });
    case "begin":
      return (steered = new Steered(session)).advance();
    case "step":
      return execute(steered.action, rest);
    case "end":
      return steered.advance();
    case "crowd":
      return Promise.all(Array.from({ length: Number(first) }, (_, i) => play(i, Number(rest[0]))));
  }
}

function describe(error: any): string {
  const plain = /one call at a time/.test(error.message) ? "unresolved" : "nothing";
  const kind = error.name === "TidemarkError" ? plain : (KINDS[error.name] ?? "other");
  const name = (error.command ?? error.earlier)?.[0];
  const lost = error.lost?.map(({ number, command }: any) => [number, command]);
  const { code, kept, isFinal: is_final, message: text } = error;
  const [command, named] = [name, lost].map((value) => JSON.parse(toJson(value)));
  return JSON.stringify({ error: kind, text, code, kept, is_final, command, lost: named });
}

for await (const line of createInterface(process.stdin)) {
  const words = line.split(" ");
  const succeed = (value: unknown) => `{"ok": ${words[0] === "token" ? value : toJson(value)}}`;
  process.stdout.write(`= ${await obey(words).then(succeed, describe)}\n`);
}
