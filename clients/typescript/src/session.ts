/** One player's operations, in order, by the session rules of `clients/README.md`. */

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { ReplyError } from "ioredis";

import { type Action, type HeldSession, runAction } from "./action.js";
import { type Call, type Commands, methods, wholeOf } from "./commands.js";
import {
  type Argument,
  BadTokenError,
  type Command,
  CommandError,
  InDoubtError,
  NeedsRepairError,
  type Operation,
  RollbackError,
  SessionEndedError,
  TidemarkError,
  UnavailableError,
  UnresolvedError,
} from "./errors.js";
import type { Gateways } from "./gateways.js";
import { lateness } from "./orders.js";
import { type Failure, NEVER_RUNS, NEVER_RUNS_THERE, Refusals } from "./refusals.js";
import { type Worker, blockingTimeMs } from "./routes.js";
import { type Arguments, type Result, within } from "./server.js";
import { copyOf, decode, packedBytes } from "./values.js";

/** How many more commands are remembered before a gateway is asked which can be forgotten. */
const TRIM_EVERY = 256;
/** It is also asked, at most this often, while the remembered commands take this many bytes. */
const TRIM_EVERY_MS = 250;
const TRIM_BYTES = 64 << 10;
/** A busy shard doubts a write whose token is over 30 s old, and the retry then takes a commit. */
const RENEW_AFTER_MS = 20_000;
/** A long wait is made of short ones, so that a dead gateway is noticed. */
const WAIT_SLICE_MS = 1000;
/** A gateway may take a second past a wait's time to confirm its figure. Then it is given up. */
const WAIT_GRACE_MS = 1500;
const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 500;
/** A gateway's limits on one request. */
const MAX_REQUEST_BYTES = 64 << 20;
const MAX_REQUEST_ARGUMENTS = 1 << 20;
const ONE_AT_A_TIME = "a session runs one call at a time";
const LOSS_TO_TELL = "an abandoned action has lost commands; wait for commit to learn which";

type Counting = "DEBIT" | "HDEBIT" | "INCRBY" | "HINCRBY" | "INCR" | "DECR" | "DECRBY";
/** A reply for each command. As elsewhere, an integer beyond 2⁵³ comes as a bigint. */
export type ChainReplies<Chain extends readonly Readonly<Command>[]> = {
  -readonly [At in keyof Chain]: Uppercase<Chain[At][0]> extends Counting ? number : unknown;
};

export interface Session extends Commands {}

export class Session {
  static {
    for (const [name, make] of methods()) {
      function value(this: Session, ...args: unknown[]) {
        return this.#exclusively(() => this.#execute(make(args)));
      }
      Object.defineProperty(this.prototype, name, { value, writable: true, configurable: true });
    }
  }

  #token = "";
  #issued = 0;
  #committed = 0;
  /** By number, oldest first. */
  readonly #uncommitted = new Map<number, Command>();
  #uncommittedBytes = 0;
  #trimAt = TRIM_EVERY;
  #trimmedAtMs = performance.now();
  /** About when the token was made, since every command brings a new one. */
  #usedAtMs = performance.now();
  /** Set from when a command is accepted until its outcome is known. */
  #inDoubt?: Call;
  /** Set if the latest command is an order. */
  #isTooLate?: () => boolean;
  /** The world-line to acknowledge. Operations committed+1..issued are lost. */
  #rolledBackTo?: number;
  /**
   * What a rollback took from an action, and the action has yet to do again. `run` has acknowledged
   * that loss, so the session must tell of it if `run` stops short.
   */
  #unfinished = { worldline: 0, commands: [] as Command[] };
  /** Why the session is over. */
  #ended?: string;
  #isInUse = false;
  #isActing = false;
  /** The worker of the latest command, which is also the first to be asked about the session. */
  #worker?: Worker;

  private constructor(
    private readonly gateways: Gateways,
    private readonly patienceMs: number,
  ) {}

  static async open(gateways: Gateways, patienceMs: number, token?: string): Promise<Session> {
    const session = new Session(gateways, patienceMs);
    session.#token = token ?? String(await session.#ask(["NEW"]));
    if (token !== undefined) await session.#refresh().catch(ignoring(RollbackError));
    // The first call will hear of it again. Until that has thrown it, it cannot be acknowledged.
    session.#rolledBackTo = undefined;
    return session;
  }

  /**
   * All that another process needs to `resume` this session. It changes with each call.
   * There is none while a command is in flight or in doubt: that throws UnresolvedError.
   */
  get token(): string {
    this.#checkResolved();
    if (this.#isActing) throw new TidemarkError(ONE_AT_A_TIME);
    if (this.#unfinished.commands.length === 0) return this.#token;
    // No token can carry that loss.
    this.#checkUsable();
    this.#tellUnfinished();
    throw new UnavailableError(LOSS_TO_TELL);
  }

  /** The number of the last operation that was answered. */
  get issued(): number {
    return this.#issued;
  }

  /** Operations 1..committed are known to be committed. More may be. */
  get committed(): number {
    return this.#committed;
  }

  /** The command that is in flight, or that `resolve` would finish. */
  get inDoubt(): Command | undefined {
    return this.#inDoubt && copyOf(this.#inDoubt.command);
  }

  /**
   * Runs a command exactly once, and returns its reply, which is not yet committed.
   * A value that is not UTF-8 comes as a Buffer, and an integer beyond 2⁵³ as a bigint.
   */
  execute(...command: Command): Promise<unknown> {
    return this.#exclusively(() => this.#execute({ command, asBuffers: false }));
  }

  /** As `execute`, but every string in the reply is a Buffer. */
  executeBuffer(...command: Command): Promise<unknown> {
    return this.#exclusively(() => this.#execute({ command, asBuffers: true }));
  }

  /**
   * Runs writes on any shards, whole or not at all, and returns their replies, committed.
   * Any DEBITs and HDEBITs must come first. If one of them fails, those before it are paid back,
   * and its CommandError is thrown. If a fault leaves the chain in part, NeedsRepairError is.
   */
  async chain<const Chain extends readonly Readonly<Command>[]>(...commands: Chain) {
    const call = wholeOf("CHAIN", commands);
    return (await this.#exclusively(() => this.#execute(call))) as ChainReplies<Chain>;
  }

  /**
   * Like `chain`, but it happens once, whichever sessions send it. Its outcome is kept in `key` for so many
   * seconds. Until then the same commands get that outcome and change nothing, and others throw CONFLICT.
   */
  async chainOnce<const Chain extends readonly Readonly<Command>[]>(key: Command[number], seconds: number, ...commands: Chain) {
    const call = wholeOf("CHAIN", commands, "ONCE", key, seconds);
    return (await this.#exclusively(() => this.#execute(call))) as ChainReplies<Chain>;
  }

  /**
   * Runs commands on one slot as one operation, like MULTI and EXEC, and returns their replies.
   * A command's own error is among them, and does not stop the others.
   */
  async transaction(...commands: Readonly<Command>[]): Promise<unknown[]> {
    const call = wholeOf("TRANSACTION", commands);
    return (await this.#exclusively(() => this.#execute(call))) as unknown[];
  }

  /**
   * Calls `action`, and returns or throws what it did once all its commands are committed.
   * If a rollback takes some, this acknowledges it and calls `action` again. The commands that were
   * kept then give their earlier replies, and do not run twice. So it must send the same commands
   * whenever it gets the same replies, and send them through its argument.
   * The session refuses every other call meanwhile.
   */
  run<T>(action: (action: Action) => Promise<T>): Promise<T> {
    const held: HeldSession = {
      send: (call, isTooLate) => this.#execute(call, isTooLate),
      resolve: () => this.#resolve(this.#inDoubt!),
      dropUnfinished: () => {
        const isWhole = this.#rolledBackTo === undefined;
        if (isWhole) this.#unfinished.commands = [];
        return isWhole;
      },
      commit: () => this.#waitCommitted(Infinity),
      acknowledge: () => this.#acknowledge(),
      isClosed: () => this.gateways.isClosed,
    };
    return this.#exclusively(async () => {
      this.#checkUsable();
      if (this.#unfinished.commands.length > 0) await this.#waitCommitted(Infinity);
      this.#isActing = true;
      return runAction(this, held, action).finally(() => (this.#isActing = false));
    });
  }

  // A timeout bounds the wait. It is off so that a return means that the work is committed. Give
  // one if the caller can go on without that. No journal entry covers it, and no gain was measured.
  /** Returns whether everything so far was committed in time. */
  waitCommitted(timeoutMs = Infinity): Promise<boolean> {
    return this.#exclusively(() => this.#waitCommitted(timeoutMs));
  }

  /** Accepts the loss that a RollbackError told of. Numbering goes on from what was kept. */
  acknowledge(): Promise<void> {
    return this.#exclusively(() => this.#acknowledge());
  }

  /** Finishes the command that an InDoubtError told of, as its `execute` would have. */
  resolve(): Promise<unknown> {
    return this.#exclusively(() => {
      if (this.#ended) throw new SessionEndedError(this.#ended);
      if (!this.#inDoubt) throw new TidemarkError("no command is in doubt");
      return this.#resolve(this.#inDoubt);
    });
  }

  async #waitCommitted(timeoutMs: number): Promise<boolean> {
    this.#checkUsable();
    const deadline = performance.now() + timeoutMs;
    while (this.#committed < this.#issued) {
      const leftMs = Math.max(0, Math.ceil(deadline - performance.now()));
      const wait = ["WAIT", Math.min(leftMs, WAIT_SLICE_MS), this.#token];
      try {
        this.#learn(Number(await this.#ask(wait, Math.min(leftMs, this.patienceMs), deadline)));
      } catch (error) {
        if (!(error instanceof UnavailableError) || this.gateways.isClosed) throw error;
        await sleep(FIRST_PAUSE_MS);
      }
      if (performance.now() >= deadline) break;
    }
    if (!this.#isActing) this.#tellUnfinished();
    return this.#committed === this.#issued;
  }

  /** A rollback says that all before its loss is committed, so it is not told until then. */
  #tellUnfinished(): void {
    const { worldline, commands } = this.#unfinished;
    if (commands.length === 0 || this.#committed < this.#issued) return;
    throw this.#rollback((this.#rolledBackTo = worldline));
  }

  async #acknowledge(): Promise<void> {
    if (this.#rolledBackTo === undefined) return;
    const { worldline, lost } = this.#rollback(this.#rolledBackTo);
    this.#token = String(await this.#ask(["ACK", worldline, this.#token]));
    this.#unfinished = { worldline, commands: this.#isActing ? lost.map((it) => it.command!) : [] };
    this.#issued = this.#committed;
    this.#uncommitted.clear();
    this.#uncommittedBytes = 0;
    this.#rolledBackTo = undefined;
  }

  async #execute(given: Call, isTooLate = lateness(given.command)): Promise<unknown> {
    const call = { command: copyOf(given.command), asBuffers: given.asBuffers, convert: given.convert };
    this.#checkUsable();
    if (this.#unfinished.commands.length > 0 && !this.#isActing) {
      await this.#waitCommitted(this.patienceMs);
      throw new UnavailableError(LOSS_TO_TELL);
    }
    // A gateway would take it for the end of a repeat, and doubt it for ever.
    if (/^exec$/i.test(`${call.command[0]}`)) {
      throw new ReplyError("ERR a session runs only data commands");
    }
    // What could not be retried must not be tried.
    const retry = ["SESSION", "RETRY", this.#token, ...call.command];
    if (retry.length > MAX_REQUEST_ARGUMENTS || packedBytes(retry) > MAX_REQUEST_BYTES) {
      throw new ReplyError("ERR the command is too large to send; split it");
    }
    // Nothing can stop the call from here on, so its token must not be handed over.
    this.#inDoubt = call;
    this.#isTooLate = isTooLate;
    this.#worker = this.gateways.routes?.workerFor(call.command);
    let result;
    try {
      if (performance.now() >= this.#usedAtMs + RENEW_AFTER_MS) await this.#renew();
      this.#usedAtMs = performance.now();
      const isHeavy =
        this.#uncommittedBytes >= TRIM_BYTES &&
        performance.now() >= this.#trimmedAtMs + TRIM_EVERY_MS;
      if (isHeavy || this.#uncommitted.size >= this.#trimAt) {
        await this.#refresh(0).catch(ignoring(UnavailableError));
        this.#trimAt = this.#uncommitted.size + TRIM_EVERY;
        this.#trimmedAtMs = performance.now();
      }
      result = await this.#sendFirst(call.command);
    } catch (error) {
      this.#inDoubt = undefined;
      throw error;
    }
    return result.kind === "reply" ? this.#answered(call, result.reply) : this.#resolve(call);
  }

  /** Sends a command until it is answered or may have run. It throws only if it has no effect. */
  async #sendFirst(command: Command): Promise<Result> {
    const [worker, args] = [this.#worker, this.#attempt("DO", command)];
    if (worker) {
      const result = await worker.send(args, false);
      if (result.kind === "reply") return result;
      // No error of a worker's is believed. It is left to the gateways to say what is wrong.
      this.#worker = undefined;
      if (result.kind === "no answer" || result.code === "INDOUBT") return result;
      this.gateways.routes?.noteRefusal(worker, result.error);
    }
    let cause;
    const refusals = new Refusals(this.gateways.count);
    for await (const [gateway, hasFallback] of this.#attempts(this.patienceMs, refusals, blockingTimeMs(command))) {
      if (this.#isTooLate?.()) break;
      const mayWait = cause !== undefined || isChain(command);
      const result: Result = await this.gateways.send(gateway, args, mayWait, hasFallback, blockingTimeMs(command));
      refusals.noteSilence(gateway, result);
      if (result.kind === "reply") return result;
      if (result.kind === "no answer" || result.code === "INDOUBT") {
        this.gateways.passOver(gateway);
        return result;
      }
      if (result.code === "BADTOKEN") refusals.byGateway.set(gateway, result);
      else if (!mayDoBetter(result)) throw this.#translate(result);
      cause = result.error;
    }
    if (refusals.badToken) throw this.#translate(refusals.badToken);
    throw new UnavailableError(`no shard would run ${command[0]}: ${cause?.message}`, { cause });
  }

  #attempt(verb: "DO" | "RETRY", command: Command): Arguments {
    const args: Arguments = [verb, this.#token, ...command];
    if (this.#isTooLate) args.isTooLate = this.#isTooLate;
    return args;
  }

  async #resolve(call: Call): Promise<unknown> {
    let cause;
    const refusals = new Refusals(this.gateways.count);
    for await (const [gateway, hasFallback] of this.#attempts(this.patienceMs, refusals, blockingTimeMs(call.command))) {
      // A retry would begin an order that has not run.
      if (this.#isTooLate?.()) break;
      const args = this.#attempt("RETRY", call.command);
      const result = await this.gateways.send(gateway, args, true, hasFallback, blockingTimeMs(call.command));
      refusals.noteSilence(gateway, result);
      if (result.kind === "reply") {
        // A retry is answered only once it is committed.
        this.#learn(this.#issued + 1);
        return this.#answered(call, result.reply);
      }
      cause = result.error;
      const neverRuns = result.kind === "refused" && NEVER_RUNS.test(cause.message);
      if (neverRuns || result.code === "ROLLBACK") {
        this.#inDoubt = undefined;
        throw this.#translate(result);
      }
      // Any other error is about this attempt, and the first may have run all the same.
      const neverRunsThere = result.kind === "refused" && NEVER_RUNS_THERE.test(cause.message);
      if (neverRunsThere || result.code === "BADTOKEN") refusals.byGateway.set(gateway, result);
    }
    if (refusals.badToken || this.#isTooLate?.()) {
      const doubt = new InDoubtError(copyOf(call.command), { cause: refusals.badToken?.error ?? cause }, true);
      this.#ended = doubt.message;
      throw doubt;
    }
    if (refusals.areUnanimous) {
      this.#inDoubt = undefined;
      throw cause;
    }
    throw new InDoubtError(copyOf(call.command), { cause });
  }

  /**
   * Replaces a token that has been idle for long. No command may have been sent with it, since the
   * old token is what marks that command's attempts. If this fails, the command finds out why.
   */
  async #renew(): Promise<void> {
    try {
      this.#token = String(await this.#ask(["ACK", 1, this.#token], 0));
    } catch (error) {
      if (!(error instanceof UnavailableError || error instanceof BadTokenError)) throw error;
    }
  }

  async #refresh(patienceMs = this.patienceMs): Promise<void> {
    const info = ((await this.#ask(["INFO", this.#token], patienceMs)) as unknown[]).map(String);
    const field = (name: string) => Number(info[info.indexOf(name) + 1]);
    this.#issued = field("issued");
    this.#learn(field("committed"));
  }

  /**
   * Sends something that is safe to repeat until a gateway answers. Patience only limits when an
   * attempt may start. A wait's `deadline` also ends the one that is under way.
   */
  async #ask(args: Argument[], patienceMs = this.patienceMs, deadline = Infinity): Promise<unknown> {
    let [cause, wrongPasswords] = [undefined as Error | undefined, 0];
    const refusals = new Refusals(this.gateways.count);
    const timeoutMs = () => Math.max(0, deadline - performance.now()) + WAIT_GRACE_MS;
    if (this.#worker?.isReachable) {
      const result = await within(timeoutMs(), this.#worker.send(args, true));
      if (result.kind === "reply") return result.reply;
      this.#worker = undefined;
      if (performance.now() >= deadline + WAIT_SLICE_MS) {
        throw new UnavailableError(`no worker answered SESSION ${args[0]}`, { cause: result.error });
      }
    }
    // Renewing and trimming have no patience of their own, since a command can do without them.
    const isOptional = patienceMs === 0 && deadline === Infinity && this.patienceMs > 0;
    for await (const [gateway, hasFallback] of this.#attempts(patienceMs, refusals)) {
      const sent = this.gateways.send(gateway, args, args[0] !== "NEW", hasFallback || isOptional);
      const result = await within(timeoutMs(), sent);
      refusals.noteSilence(gateway, result);
      if (result.kind === "reply") return result.reply;
      if (result.code === "BADTOKEN") refusals.byGateway.set(gateway, result);
      else if (!mayDoBetter(result)) throw this.#translate(result);
      cause = result.error;
      // Opening a session reports a wrong password at once. Later calls wait for it to be fixed.
      const isOpening = args[0] === "NEW" || args[0] === "INFO";
      const isWrong = isOpening && /^(WRONGPASS|NOAUTH) /.test(cause.message);
      if (isWrong && ++wrongPasswords === this.gateways.count) throw cause;
    }
    if (refusals.badToken) throw this.#translate(refusals.badToken);
    const message = `no gateway answered SESSION ${args[0]}: ${cause?.message}`;
    throw new UnavailableError(message, { cause });
  }

  /**
   * Yields each gateway in turn, after ever longer pauses, until patience runs out or every gateway
   * has refused. After a gateway's first refusal, the next is always asked. With each, it says
   * whether to leave it if it is silent. Time in which a command may have blocked takes no patience.
   */
  async *#attempts(patienceMs: number, refusals: Refusals, blocksMs = 0): AsyncGenerator<[number, boolean]> {
    let deadline = performance.now() + patienceMs;
    let gateway = this.gateways.preferred;
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const refusedBefore = refusals.byGateway.size;
      // One that seems silent may only be slow. It is waited for if no other is better, and there is time.
      const lacksTime = patienceMs > 0 && performance.now() + this.gateways.timeoutMs > deadline;
      const sentAt = performance.now();
      yield [gateway, refusals.hasOtherThan(gateway) || lacksTime];
      if (refusals.wasLastSent) deadline += Math.min(blocksMs, performance.now() - sentAt);
      gateway = this.gateways.passOver(gateway);
      const isNewRefusal = refusals.byGateway.size > refusedBefore;
      const isLate = performance.now() + pauseMs >= deadline;
      if (this.gateways.isClosed || refusals.areUnanimous || (isLate && !isNewRefusal)) return;
      await sleep(pauseMs);
    }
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

  #checkResolved(): void {
    if (this.#ended) throw new SessionEndedError(this.#ended);
    if (this.#inDoubt) throw new UnresolvedError(copyOf(this.#inDoubt.command));
  }

  #checkUsable(): void {
    this.#checkResolved();
    if (this.#rolledBackTo !== undefined) throw this.#rollback(this.#rolledBackTo);
    if (this.gateways.isClosed) throw new SessionEndedError("the client is closed");
  }

  #answered({ command, asBuffers, convert }: Call, reply: unknown): unknown {
    const [token, result] = reply as [Buffer, unknown];
    this.#token = token.toString();
    this.#inDoubt = undefined;
    const redone = this.#unfinished.commands.findIndex((it) => isDeepStrictEqual(it, command));
    if (redone >= 0) this.#unfinished.commands.splice(redone, 1);
    if (++this.#issued > this.#committed) {
      this.#uncommitted.set(this.#issued, command);
      this.#uncommittedBytes += packedBytes(command);
    }
    if (isChain(command)) this.#learn(this.#issued);
    if (result instanceof Error) throw new CommandError(result.message);
    const decoded = decode(result, { asBuffers, stringNumbers: this.gateways.stringNumbers });
    if (isChain(command) && Array.isArray(decoded) && decoded.some((it) => it instanceof Error)) {
      const own = (it: unknown) => (it instanceof Error ? new CommandError(it.message) : it);
      throw new NeedsRepairError(decoded.map(own));
    }
    return convert ? convert(decoded) : decoded;
  }

  #learn(committed: number): void {
    this.#committed = committed;
    for (const [number, command] of this.#uncommitted) {
      if (number > committed) break;
      this.#uncommitted.delete(number);
      this.#uncommittedBytes -= packedBytes(command);
    }
  }

  #rollback(worldline: number): RollbackError {
    const lost: Operation[] = [];
    for (let number = this.#committed + 1; number <= this.#issued; number++) {
      const command = this.#uncommitted.get(number);
      lost.push({ number, command: command && copyOf(command) });
    }
    for (const command of this.#unfinished.commands) {
      lost.push({ number: this.#committed + lost.length + 1, command: copyOf(command) });
    }
    return new RollbackError(worldline, this.#committed, lost);
  }

  #translate({ code, error }: Failure): Error {
    const found = /^ROLLBACK worldline=(\d+) kept=(\d+) issued=(\d+)/.exec(error.message);
    if (!found) return code === "BADTOKEN" ? new BadTokenError(error.message) : error;
    const [worldline, kept, issued] = found.slice(1).map(Number);
    [this.#issued, this.#rolledBackTo] = [issued, worldline];
    this.#learn(kept);
    return this.#rollback(worldline);
  }
}

function isChain(command: Command): boolean {
  return /^chain$/i.test(`${command[0]}`);
}

/** Whether another gateway, or a later attempt, may be answered. */
function mayDoBetter({ code }: Failure): boolean {
  return code === undefined || ["TRYAGAIN", "INDOUBT", "NOAUTH"].includes(code);
}

function ignoring(kind: new (...args: never[]) => Error): (error: unknown) => void {
  return (error) => {
    if (!(error instanceof kind)) throw error;
  };
}
