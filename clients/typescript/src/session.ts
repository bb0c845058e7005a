/** One player's operations, in order: the token, the retries, and what a rollback could lose. */

import { setTimeout as sleep } from "node:timers/promises";

import {
  BadTokenError,
  type Command,
  CommandError,
  InDoubtError,
  type Operation,
  RollbackError,
  TidemarkError,
  UnavailableError,
} from "./errors.js";
import { codeOf, type Gateways, isGatewaysFault } from "./gateways.js";

/** How many more commands are remembered before a gateway is asked which can be forgotten. */
const TRIM_EVERY = 256;
/** A long wait is made of short ones, so that a dead gateway is noticed. */
const WAIT_SLICE_MS = 1000;
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 500;

export class Session {
  #token = "";
  #issued = 0;
  #committed = 0;
  /** By number, oldest first. */
  readonly #uncommitted = new Map<number, Command>();
  #trimAt = TRIM_EVERY;
  #inDoubt?: Command;
  #rollback?: RollbackError;
  #isInUse = false;

  private constructor(
    private readonly gateways: Gateways,
    private readonly patienceMs: number,
  ) {}

  static async open(gateways: Gateways, patienceMs: number, token?: string): Promise<Session> {
    const session = new Session(gateways, patienceMs);
    session.#token = token ?? String(await session.#ask(["NEW"]));
    // The first call will throw a rollback again.
    if (token !== undefined) await session.#refresh().catch(ignoring(RollbackError));
    return session;
  }

  /** All that another process needs to `resume` this session. It changes with each call. */
  get token(): string {
    return this.#token;
  }

  /** The number of the last operation that was answered. */
  get issued(): number {
    return this.#issued;
  }

  /** Operations 1..committed are known to be committed. More may be. */
  get committed(): number {
    return this.#committed;
  }

  /** Runs a command exactly once, and returns its reply, which is not yet committed. */
  execute(...command: Command): Promise<unknown> {
    return this.#exclusively(async () => {
      this.#checkUsable();
      if (this.#uncommitted.size >= this.#trimAt) {
        await this.#refresh(0).catch(ignoring(UnavailableError));
        this.#trimAt = this.#uncommitted.size + TRIM_EVERY;
      }
      for await (const _ of attempts(this.patienceMs)) {
        let reply;
        try {
          reply = await this.gateways.send(["SESSION", "DO", this.#token, ...command]);
        } catch (error) {
          if (codeOf(error) === "TRYAGAIN") continue;
          if (!isGatewaysFault(error)) throw this.#translate(error);
          this.#inDoubt = command;
          return this.#resolve();
        }
        return this.#record(command, reply);
      }
      throw new UnavailableError(`no shard would run ${command[0]}`);
    });
  }

  /** Returns whether everything so far was committed in time. */
  waitCommitted(timeoutMs = Infinity): Promise<boolean> {
    return this.#exclusively(async () => {
      this.#checkUsable();
      const deadline = performance.now() + timeoutMs;
      while (this.#committed < this.#issued) {
        const leftMs = Math.max(0, Math.ceil(deadline - performance.now()));
        const wait: Command = ["WAIT", Math.min(leftMs, WAIT_SLICE_MS), this.#token];
        await this.#ask(wait, Math.min(leftMs, this.patienceMs)).then(
          (committed) => this.#learn(Number(committed)),
          ignoring(UnavailableError),
        );
        if (performance.now() >= deadline) break;
      }
      return this.#committed === this.#issued;
    });
  }

  /** Accepts the loss that a RollbackError told of. Numbering goes on from what was kept. */
  acknowledge(): Promise<void> {
    return this.#exclusively(async () => {
      if (!this.#rollback) return;
      this.#token = String(await this.#ask(["ACK", this.#rollback.worldline, this.#token]));
      this.#issued = this.#rollback.kept;
      this.#uncommitted.clear();
      this.#rollback = undefined;
    });
  }

  /** Finishes the command that an InDoubtError told of, as `execute` would have. */
  resolve(): Promise<unknown> {
    return this.#exclusively(() => this.#resolve());
  }

  async #resolve(): Promise<unknown> {
    const command = this.#inDoubt;
    if (!command) throw new TidemarkError("no command is in doubt");
    const reply = await this.#ask(["RETRY", this.#token, ...command]).catch((error) => {
      if (error instanceof UnavailableError) throw new InDoubtError(command, { cause: error });
      const couldNotRun = ["ERR", "CROSSSLOT"].includes(codeOf(error));
      if (error instanceof RollbackError || couldNotRun) this.#inDoubt = undefined;
      throw error;
    });
    this.#inDoubt = undefined;
    try {
      return this.#record(command, reply);
    } finally {
      // A retry is answered only once it is committed.
      this.#learn(this.#issued);
    }
  }

  async #refresh(patienceMs = this.patienceMs): Promise<void> {
    const info = await this.#ask(["INFO", this.#token], patienceMs);
    const flat: unknown[] = Array.isArray(info) ? info : Object.entries(info as object).flat();
    const field = (name: string) => Number(flat[flat.indexOf(name) + 1]);
    this.#issued = field("issued");
    this.#learn(field("committed"));
  }

  /** Sends something that is safe to repeat until a gateway answers. */
  async #ask(args: Command, patienceMs = this.patienceMs): Promise<unknown> {
    let cause;
    for await (const _ of attempts(patienceMs)) {
      try {
        return await this.gateways.send(["SESSION", ...args]);
      } catch (error) {
        if (!isGatewaysFault(error)) throw this.#translate(error);
        cause = error;
      }
    }
    throw new UnavailableError(`no gateway answered SESSION ${args[0]}`, { cause });
  }

  /** Queueing instead would let a credit run behind a debit that then failed. */
  async #exclusively<T>(call: () => Promise<T>): Promise<T> {
    if (this.#isInUse) throw new TidemarkError("a session runs one call at a time");
    this.#isInUse = true;
    try {
      return await call();
    } finally {
      this.#isInUse = false;
    }
  }

  #checkUsable(): void {
    if (this.#inDoubt) throw new InDoubtError(this.#inDoubt);
    if (this.#rollback) throw this.#rollback;
  }

  #record(command: Command, reply: unknown): unknown {
    const [token, result] = reply as [string, unknown];
    this.#token = token;
    this.#uncommitted.set(++this.#issued, command);
    if (result instanceof Error) throw new CommandError(result.message);
    return result;
  }

  #learn(committed: number): void {
    this.#committed = committed;
    for (const number of this.#uncommitted.keys()) {
      if (number > committed) break;
      this.#uncommitted.delete(number);
    }
  }

  #translate(error: unknown): unknown {
    const { message } = error as Error;
    const found = /^ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+)/.exec(message);
    if (!found) return codeOf(error) === "BADTOKEN" ? new BadTokenError(message) : error;
    const [worldline, kept, issued] = found.slice(1).map(Number);
    const lost: Operation[] = [];
    for (let number = kept + 1; number <= issued; number++) {
      lost.push({ number, command: this.#uncommitted.get(number) });
    }
    this.#issued = issued;
    this.#learn(kept);
    this.#rollback = new RollbackError(worldline, kept, lost);
    return this.#rollback;
  }
}

/** Yields at once, and then after ever longer pauses, until patience runs out. */
async function* attempts(patienceMs: number): AsyncGenerator<void> {
  const deadline = performance.now() + patienceMs;
  yield;
  for (let ms = FIRST_PAUSE_MS; performance.now() + ms < deadline;) {
    yield await sleep(ms);
    ms = Math.min(2 * ms, LONGEST_PAUSE_MS);
  }
}

function ignoring(kind: new (...args: never[]) => Error): (error: unknown) => void {
  return (error) => {
    if (!(error instanceof kind)) throw error;
  };
}
