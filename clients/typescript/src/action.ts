/**
 * Several commands that are seen through to their commit, whatever a rollback takes.
 *
 * After a rollback the caller's code runs again from its start. The commands that survived are not
 * sent again: each is answered from the log. So the code reaches the first lost command in the state
 * that it was in before, and goes on from there.
 *
 * The session tells of a lost command that is not sent again, unless the action has *changed course*:
 * a command that ran anew was another, or got another reply. With the same replies it would have gone
 * on, so something has interrupted it.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { ReplyError } from "ioredis";

import { type Call, type Commands, methods, wholeOf } from "./commands.js";
import { type Command, InDoubtError, RollbackError, TidemarkError, UnavailableError } from "./errors.js";
import { lateness } from "./orders.js";
import type { Session } from "./session.js";
import { copyOf } from "./values.js";

const PAUSE_MS = 100;
const DIVERGED =
  "ERR the action did not repeat the commands that a rollback had kept; " +
  "it must send the same commands whenever it gets the same replies";

/** A session's commands, as `Session.run` gives them to an action. They wait out outages. */
export type Action = Commands & Pick<Session, "execute" | "executeBuffer" | "chain" | "chainOnce" | "transaction">;

/** The calls of a session that `run` holds. */
export interface HeldSession {
  send(call: Call, isTooLate?: () => boolean): Promise<unknown>;
  resolve(): Promise<unknown>;
  /** For an action that has ended on another course. Does nothing, and says so, if a rollback cut that short. */
  dropUnfinished(): boolean;
  commit(): Promise<boolean>;
  acknowledge(): Promise<void>;
  isClosed(): boolean;
}

interface Entry {
  command: Command;
  result: PromiseSettledResult<unknown>;
  /** A command that was refused has none. */
  number?: number;
}

export async function runAction<T>(session: Session, held: HeldSession, body: (action: Action) => Promise<T>) {
  const log = new ActionLog(session, held);
  for (;;) {
    let hasEnded = false;
    const action = actionOf(async (call) => {
      if (hasEnded) throw new TidemarkError("the action has ended, and can send no more commands");
      return log.execute(call);
    });
    const result = await settle(() => body(action));
    hasEnded = true;
    if (await log.finish(isInterruption(result))) return unwrap(result);
  }
}

/** As an AbortSignal makes. */
function isInterruption(result: PromiseSettledResult<unknown>): boolean {
  return result.status === "rejected" && ["AbortError", "TimeoutError"].includes(result.reason?.name);
}

function actionOf(execute: (call: Call) => Promise<unknown>): Action {
  const action: Record<string, unknown> = {
    execute: (...command: Command) => execute({ command, asBuffers: false }),
    executeBuffer: (...command: Command) => execute({ command, asBuffers: true }),
    chain: (...commands: Command[]) => execute(wholeOf("CHAIN", commands)),
    chainOnce: (key: Command[number], seconds: number, ...commands: Command[]) =>
      execute(wholeOf("CHAIN", commands, "ONCE", key, seconds)),
    transaction: (...commands: Command[]) => execute(wholeOf("TRANSACTION", commands)),
  };
  for (const [name, make] of methods()) action[name] = async (...args: unknown[]) => execute(make(args));
  return action as unknown as Action;
}

class ActionLog {
  readonly #start: number;
  readonly #entries: Entry[] = [];
  /** How many of them this run of the action has reached. */
  #reached = 0;
  /** Those that a rollback took, and whose places no command has taken yet. */
  #lost: Entry[] = [];
  #hasChangedCourse = false;
  /** By each order's key. A replay gives it no more time. */
  readonly #orders = new Map<string, () => boolean>();
  /** Whether one of its calls was refused beside another. A replay might admit that call, so there is none. */
  #hasOverlapped = false;
  #sending?: Promise<PromiseSettledResult<unknown>>;

  constructor(
    private readonly session: Session,
    private readonly held: HeldSession,
  ) {
    this.#start = session.issued;
  }

  async execute(call: Call): Promise<unknown> {
    this.#hasOverlapped ||= this.#sending !== undefined;
    if (this.#sending) throw new TidemarkError("a session runs one call at a time");
    const [command, before] = [copyOf(call.command), this.session.issued];
    if (this.#reached === this.#entries.length) {
      const result = await (this.#sending = settle(() => this.#send({ ...call, command })));
      this.#sending = undefined;
      const { issued } = this.session;
      const entry = { command, result, number: issued > before ? issued : undefined };
      const lost = isAnswered(entry) && this.#lost.shift();
      if (lost && !isDeepStrictEqual(lost, entry)) this.#hasChangedCourse = true;
      this.#entries.push(entry);
    }
    if (!isDeepStrictEqual(this.#entries[this.#reached].command, command)) throw new ReplyError(DIVERGED);
    return copyOfReply(unwrap(this.#entries[this.#reached++].result));
  }

  /**
   * Ends one run of the action. Returns true once that is committed, or false if a rollback has been
   * acknowledged and the action must run again.
   */
  async finish(isInterrupted: boolean): Promise<boolean> {
    await this.#sending; // The action may not have waited for its last command.
    if (this.#reached < this.#entries.length) throw new ReplyError(DIVERGED);
    if (this.#hasChangedCourse && !isInterrupted && this.held.dropUnfinished()) {
      [this.#lost, this.#hasChangedCourse] = [[], false];
    }
    try {
      return await this.#commitOrRewind();
    } catch (cause) {
      // Any other error says that the wait had no effect, which is not so of the action.
      const last = this.session.inDoubt ?? this.#entries.filter(({ number }) => number).at(-1)?.command;
      throw last && !(cause instanceof RollbackError) ? new InDoubtError(last, { cause }, true) : cause;
    }
  }

  async #commitOrRewind(): Promise<boolean> {
    try {
      return await this.held.commit();
    } catch (error) {
      if (!(error instanceof RollbackError)) throw error;
      const ends = this.#entries.flatMap(({ number }, at) => (number && number <= error.kept ? [at + 1] : []));
      // Otherwise it has taken earlier work.
      if (this.#start + ends.length !== error.kept) throw error;
      if (ends.length > 0 && this.#hasOverlapped) throw error;
      this.#lost = [...this.#entries.splice(ends.at(-1) ?? 0).filter(isAnswered), ...this.#lost];
      this.#reached = 0;
    }
    for (; ; await sleep(PAUSE_MS)) {
      try {
        await this.held.acknowledge();
        return false;
      } catch (error) {
        if (!(error instanceof UnavailableError) || this.held.isClosed()) throw error;
      }
    }
  }

  async #send(call: Call): Promise<unknown> {
    let isTooLate = lateness(call.command);
    if (isTooLate) this.#orders.set(`${call.command[2]}`, (isTooLate = this.#orders.get(`${call.command[2]}`) ?? isTooLate));
    for (let isInDoubt = false; ; await sleep(PAUSE_MS)) {
      try {
        return await (isInDoubt ? this.held.resolve() : this.held.send(call, isTooLate));
      } catch (error) {
        isInDoubt = error instanceof InDoubtError && !error.isFinal;
        if (!(isInDoubt || (error instanceof UnavailableError && !isTooLate?.())) || this.held.isClosed()) throw error;
      }
    }
  }
}

function isAnswered({ result }: Entry): boolean {
  return result.status === "fulfilled" || !(result.reason instanceof RollbackError);
}

async function settle<T>(call: () => Promise<T>): Promise<PromiseSettledResult<T>> {
  try {
    return { status: "fulfilled", value: await call() };
  } catch (reason) {
    return { status: "rejected", reason };
  }
}

function unwrap<T>(result: PromiseSettledResult<T>): T {
  if (result.status === "rejected") throw result.reason;
  return result.value;
}

/** The action may change what it is given. `structuredClone` would not keep a Buffer a Buffer. */
function copyOfReply(reply: unknown): unknown {
  if (Buffer.isBuffer(reply)) return Buffer.from(reply);
  if (Array.isArray(reply)) return reply.map(copyOfReply);
  if (reply === null || typeof reply !== "object" || reply instanceof Error) return reply;
  return Object.fromEntries(Object.entries(reply).map(([key, value]) => [key, copyOfReply(value)]));
}
