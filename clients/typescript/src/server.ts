/** Many sessions' requests on a few connections to one gateway or worker. */

import { setTimeout as sleep } from "node:timers/promises";

import { Redis, type RedisOptions } from "ioredis";

import type { Argument } from "./errors.js";

/** Replies come in order, so new requests avoid a connection whose oldest has waited this long. */
const STALLED_AFTER_MS = 50;
/** To each gateway, for quick requests and again for those that may wait. */
const MAX_CONNECTIONS = 16;
/** Workers are many, and are sent no command that waits. */
const MAX_WORKER_CONNECTIONS = 4;
/**
 * A machine that has lost power breaks no connection. So a server that has owed a reply for this
 * long is sent a PING on another connection, and is silent if that is not answered in time either.
 */
const SUSPECT_AFTER_MS = 250;
const ASIDE_TIMEOUT_MS = 1000;
/** A timer that is set for longer fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** What came of sending a request once. */
export type Result =
  | { kind: "reply"; reply: unknown }
  /** The server's error, whose first word is `code`. */
  | { kind: "refused"; code: string; error: Error }
  /** No connection could be set up, so no server has seen the request. */
  | { kind: "not sent"; code?: undefined; error: Error }
  /** The request may have reached the server, and its reply will never be read. */
  | { kind: "no answer"; code?: undefined; error: Error };

/**
 * One connection. Once it fails it is never used again. With a way to `ping` its server, it fails as
 * soon as that is silent.
 */
class Pipeline {
  readonly #redis: Redis;
  /** Gives the reason, if it could not be set up. */
  readonly #setUp: Promise<Error | undefined>;
  /** When each unanswered request was made, oldest first. */
  readonly #owed: number[] = [];
  #answers = 0;
  #isSetUp = false;
  /** Ends the setting up, if that is still under way. */
  #abort!: (error: Error) => void;
  #isWatched = false;
  isOpen = true;

  constructor(
    options: RedisOptions,
    isWorker = false,
    private readonly ping?: () => Promise<Result>,
  ) {
    const redis = (this.#redis = new Redis(options));
    redis.on("close", () => (this.isOpen = false));
    // The event has the reason, such as a wrong password; `connect` says only that it failed.
    const failure = new Promise<never>((_, reject) => redis.on("error", (this.#abort = reject)));
    // Otherwise a worker would forward what has moved, and the routes would never be put right.
    const greet = () => isWorker && void redis.call("TIDEMARK", "REDIRECT").catch(() => {});
    this.#setUp = Promise.race([failure, redis.connect().then(greet)]).then(
      () => void (this.#isSetUp = true),
      (error: Error) => (this.close(), error),
    );
  }

  get isIdle(): boolean {
    return this.isOpen && this.#owed.length === 0;
  }

  get waitedMs(): number {
    return this.#owed.length > 0 ? performance.now() - this.#owed[0] : 0;
  }

  send(name: string, args: Argument[]): Promise<Result> {
    this.#owed.push(performance.now());
    if (this.ping && !this.#isWatched) void this.#watch(this.ping);
    return this.#isSetUp ? this.#write(name, args) : this.#setUp.then((error) => this.#write(name, args, error));
  }

  #write(name: string, args: Argument[], error?: Error): Promise<Result> {
    if (!this.isOpen) {
      return Promise.resolve({ kind: "not sent", error: error ?? new Error("the connection has closed") });
    }
    // All that the sessions send in this turn of the event loop goes out in one write.
    const { stream } = this.#redis;
    if (!stream.writableCorked) {
      stream.cork();
      setImmediate(() => stream.uncork());
    }
    const take = args[0] === "DO" || args[0] === "RETRY" ? this.#takeTokenAndReply : this.#takeReply;
    return this.#redis.callBuffer(name, args as string[]).then(take, this.#takeError);
  }

  readonly #takeReply = (reply: unknown) => this.#answered({ kind: "reply", reply });

  /** Any other shape shows that replies are out of step with requests. */
  readonly #takeTokenAndReply = (reply: unknown) =>
    Array.isArray(reply) && reply.length === 2 && Buffer.isBuffer(reply[0])
      ? this.#takeReply(reply)
      : this.#takeError(new Error("a command's reply has no token"));

  readonly #takeError = (error: Error): Result => {
    if (error.name === "ReplyError") {
      return this.#answered({ kind: "refused", code: error.message.split(" ", 1)[0], error });
    }
    this.close();
    return { kind: "no answer", error };
  };

  #answered(result: Result): Result {
    this.#owed.shift();
    this.#answers++;
    return result;
  }

  async #watch(ping: () => Promise<Result>): Promise<void> {
    this.#isWatched = true;
    while (this.isOpen && this.#owed.length > 0) {
      await sleep(SUSPECT_AFTER_MS, undefined, { ref: false });
      if (!this.isOpen || this.waitedMs < SUSPECT_AFTER_MS) continue;
      const answers = this.#answers;
      const { kind } = await ping();
      if ((kind === "not sent" || kind === "no answer") && this.#answers === answers) this.close();
    }
    this.#isWatched = false;
  }

  close(): void {
    if (this.isOpen) this.#redis.disconnect();
    this.#abort(new Error("the connection has closed"));
    this.isOpen = false;
  }
}

export class Server {
  /** By whether their requests may wait, and whether those have a fallback. */
  readonly #groups: Pipeline[][] = [[], [], [], []];
  /** For blocking commands, which have one each. */
  #unshared: Pipeline[] = [];
  #aside?: Pipeline;
  #pong?: Promise<Result>;
  #isClosed = false;

  constructor(
    private readonly options: RedisOptions,
    private readonly isWorker = false,
  ) {}

  workerAt(host: string, port: number): Server {
    return new Server({ ...this.options, host, port }, true);
  }

  /**
   * Sends a `SESSION` command once. Those that `mayWait` are kept from holding up the others. One whose
   * caller `hasFallback` is given up as soon as the server is silent.
   */
  send(args: Argument[], mayWait: boolean, hasFallback: boolean): Promise<Result> {
    if (this.#isClosed) return Promise.resolve({ kind: "not sent", error: new Error("the client is closed") });
    const kind = 2 * Number(mayWait) + Number(hasFallback);
    // Quick requests keep to one connection while it moves, so that many share each write.
    const first: Pipeline | undefined = this.#groups[kind][0];
    if (!mayWait && first?.isOpen && first.waitedMs <= STALLED_AFTER_MS) return first.send("SESSION", args);
    const group = (this.#groups[kind] = this.#groups[kind].filter((pipeline) => pipeline.isOpen));
    let best: Pipeline | undefined = group[0];
    for (const pipeline of group) if (pipeline.waitedMs < best.waitedMs) best = pipeline;
    const maxConnections = this.isWorker ? MAX_WORKER_CONNECTIONS : MAX_CONNECTIONS;
    if (!best || (best.waitedMs > STALLED_AFTER_MS && group.length < maxConnections)) {
      group.push((best = new Pipeline(this.options, this.isWorker, hasFallback ? () => this.ping() : undefined)));
    }
    return best.send("SESSION", args);
  }

  /** Asks a question of the client's own, on a connection that carries no session's. */
  async askAside(name: string, ...args: Argument[]): Promise<Result> {
    if (this.#isClosed) return { kind: "not sent", error: new Error("the client is closed") };
    if (!this.#aside?.isOpen) this.#aside = new Pipeline(this.options);
    return within(ASIDE_TIMEOUT_MS, this.#aside.send(name, args));
  }

  /** Sends a `SESSION` command that may block for that long, beyond the usual timeout. */
  async sendBlocking(args: Argument[], blocksMs: number): Promise<Result> {
    if (this.#isClosed) return { kind: "not sent", error: new Error("the client is closed") };
    const idle = this.#unshared.filter((it) => it.isIdle);
    for (const spare of idle.slice(MAX_CONNECTIONS)) spare.close();
    this.#unshared = this.#unshared.filter((it) => it.isOpen);
    const { commandTimeout, ...untimed } = this.options;
    const pipeline = idle[0] ?? new Pipeline(untimed, this.isWorker, () => this.ping());
    if (idle.length === 0) this.#unshared.push(pipeline);
    const result = await within(blocksMs + (commandTimeout || Infinity), pipeline.send("SESSION", args));
    if (result.kind === "no answer") pipeline.close();
    return result;
  }

  /** One at a time. */
  ping(): Promise<Result> {
    return (this.#pong ??= this.askAside("PING").finally(() => (this.#pong = undefined)));
  }

  close(): void {
    this.#isClosed = true;
    for (const pipeline of [...this.#groups.flat(), ...this.#unshared, this.#aside]) pipeline?.close();
  }
}

/** Gives up on a request after that long. It keeps its place on the connection. */
export function within(timeoutMs: number, sent: Promise<Result>): Promise<Result> {
  if (!(timeoutMs <= MAX_TIMER_MS)) return sent;
  return new Promise((settle, reject) => {
    const giveUp = () => settle({ kind: "no answer", error: new Error("no reply in time") });
    const timer = setTimeout(giveUp, timeoutMs);
    sent.then(settle, reject).finally(() => clearTimeout(timer));
  });
}
