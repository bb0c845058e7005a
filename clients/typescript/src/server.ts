/** Many sessions' requests on a few connections to one gateway or worker. */

import { setTimeout as sleep } from "node:timers/promises";

import { Redis, type RedisOptions } from "ioredis";

import type { Argument } from "./errors.js";
import { keysOf, slotOf } from "./routes.js";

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
/** What a server has said of the shards that are down is used for this long. */
const OUTLOOK_LASTS_MS = 2000;
/** A timer that is set for longer fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** Those of a `SESSION` command. An order is judged as it is written, since a connection may have taken long. */
export type Arguments = Argument[] & { isTooLate?: () => boolean };

/** What came of sending a request once. */
export type Result =
  | { kind: "reply"; reply: unknown }
  /** The server's error, whose first word is `code`. */
  | { kind: "refused"; code: string; error: Error }
  /** No connection could be set up, so no server has seen the request. */
  | { kind: "not sent"; code?: undefined; error: Error }
  /** The request may have reached the server, and its reply will never be read. */
  | { kind: "no answer"; code?: undefined; error: Error };

/** Node's own record of a socket, which is the only one that shows how far a large write has come. */
interface Handle {
  bytesWritten: number;
  writeQueueSize: number;
  /** Under TLS. */
  _parent?: Handle;
}

/**
 * One connection. Once it fails it is never used again. It times out by silence, since a large value
 * may take any time on a slow link. With a way to `ping` its server, it fails as soon as that is silent too.
 * It calls `onLate` while a reply is.
 */
class Pipeline {
  readonly #redis: Redis;
  /** Gives the reason, if it could not be set up. */
  readonly #setUp: Promise<Error | undefined>;
  /** When each unanswered request was made, oldest first. */
  readonly #owed: number[] = [];
  readonly #timeoutMs: number;
  #blocksMs = 0;
  /** When bytes last came, or left after waiting for room. A dead server's socket takes them while it has room. */
  #movedMs = -Infinity;
  /** How many bytes had left at the last look, if more were waiting then. */
  #stuckAt?: number;
  #failure?: Error;
  #isSetUp = false;
  /** Ends the setting up, if that is still under way. */
  #abort!: (error: Error) => void;
  #isWatched = false;
  isOpen = true;

  constructor(
    { commandTimeout, ...options }: RedisOptions,
    isWorker = false,
    private readonly ping?: () => Promise<Result>,
    private readonly onLate?: () => void,
  ) {
    this.#timeoutMs = commandTimeout || Infinity;
    const redis = (this.#redis = new Redis(options));
    redis.on("close", () => (this.isOpen = false));
    // The event has the reason, such as a wrong password; `connect` says only that it failed.
    const failure = new Promise<never>((_, reject) => redis.on("error", (this.#abort = reject)));
    // Otherwise a worker would forward what has moved, and the routes would never be put right.
    const greet = () => isWorker && void redis.call("TIDEMARK", "REDIRECT").catch(() => {});
    this.#setUp = Promise.race([failure, redis.connect().then(greet)]).then(
      () => {
        this.#isSetUp = true;
        redis.stream.on("data", () => (this.#movedMs = performance.now()));
        return undefined;
      },
      (error: Error) => (this.close(), error),
    );
  }

  get isIdle(): boolean {
    return this.isOpen && this.#owed.length === 0;
  }

  get waitedMs(): number {
    return this.#owed.length > 0 ? performance.now() - this.#owed[0] : 0;
  }

  send(name: string, args: Argument[], blocksMs = 0): Promise<Result> {
    this.#owed.push(performance.now());
    this.#blocksMs = blocksMs;
    if (!this.#isWatched) void this.#watch();
    return this.#isSetUp ? this.#write(name, args) : this.#setUp.then((error) => this.#write(name, args, error));
  }

  #write(name: string, args: Arguments, error?: Error): Promise<Result> {
    if (args.isTooLate?.()) this.close();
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
    return { kind: "no answer", error: this.#failure ?? error };
  };

  #answered(result: Result): Result {
    this.#owed.shift();
    return result;
  }

  /** Looks how far the writes have come, and gives the start of the silence, if a reply is owed. */
  #silentSinceMs(): number | undefined {
    const outer = (this.#redis.stream as unknown as { _handle?: Handle } | undefined)?._handle;
    const { bytesWritten = 0, writeQueueSize = 0 } = outer?._parent ?? outer ?? {};
    const leftBytes = bytesWritten - writeQueueSize;
    if (leftBytes > (this.#stuckAt ?? Infinity)) this.#movedMs = performance.now();
    this.#stuckAt = writeQueueSize > 0 ? leftBytes : undefined;
    return this.isOpen && this.#owed.length > 0 ? Math.max(this.#owed[0], this.#movedMs) : undefined;
  }

  async #watch(): Promise<void> {
    this.#isWatched = true;
    for (let sinceMs = this.#silentSinceMs(); sinceMs !== undefined; sinceMs = this.#silentSinceMs()) {
      const silentMs = performance.now() - sinceMs;
      const leftMs = this.#timeoutMs + this.#blocksMs - silentMs;
      if (leftMs <= 0) return this.close(new Error(`no reply within ${this.#timeoutMs} ms`));
      if (silentMs >= SUSPECT_AFTER_MS) void this.#judge(sinceMs);
      if (this.waitedMs >= SUSPECT_AFTER_MS) this.onLate?.();
      await sleep(Math.min(leftMs, SUSPECT_AFTER_MS), undefined, { ref: false });
    }
    this.#isWatched = false;
  }

  async #judge(sinceMs: number): Promise<void> {
    const kind = (await this.ping?.())?.kind;
    const isSilent = kind === "not sent" || kind === "no answer";
    if (isSilent && this.#silentSinceMs() === sinceMs) this.close(new Error("the server is silent"));
  }

  close(failure?: Error): void {
    if (this.isOpen) this.#redis.disconnect();
    this.#failure ??= failure;
    this.#abort(failure ?? new Error("the connection has closed"));
    this.isOpen = false;
  }
}

export class Server {
  /** By whether their requests are for a shard that is down, may wait, and have a fallback. */
  readonly #groups = Array.from({ length: 8 }, (): Pipeline[] => []);
  /** When it last listed the shards that are down, and each one's first and last slot. */
  #outlook = { seenMs: -Infinity, down: [] as number[] };
  #isLooking = false;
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
    const kind = 4 * Number(this.#isForDownShard(args)) + 2 * Number(mayWait) + Number(hasFallback);
    // Quick requests keep to one connection while it moves, so that many share each write.
    const first: Pipeline | undefined = this.#groups[kind][0];
    if (!mayWait && first?.isOpen && first.waitedMs <= STALLED_AFTER_MS) return first.send("SESSION", args);
    const group = (this.#groups[kind] = this.#groups[kind].filter((pipeline) => pipeline.isOpen));
    let best: Pipeline | undefined = group[0];
    for (const pipeline of group) if (pipeline.waitedMs < best.waitedMs) best = pipeline;
    const maxConnections = this.isWorker ? MAX_WORKER_CONNECTIONS : MAX_CONNECTIONS;
    if (!best || (best.waitedMs > STALLED_AFTER_MS && group.length < maxConnections)) {
      const ping = hasFallback ? () => this.ping() : undefined;
      group.push((best = new Pipeline(this.options, this.isWorker, ping, () => void this.#look())));
    }
    return best.send("SESSION", args);
  }

  /** Asks which shards are down, unless that has just been done. */
  async #look(): Promise<void> {
    if (this.#isLooking || performance.now() < this.#outlook.seenMs + SUSPECT_AFTER_MS) return;
    this.#isLooking = true;
    const result = await this.askAside("TIDEMARK", "DOWN");
    const down = result.kind === "reply" && Array.isArray(result.reply) ? result.reply.map(Number) : [];
    [this.#outlook, this.#isLooking] = [{ seenMs: performance.now(), down }, false];
  }

  /** Such a request waits out the cluster's timeout, and would hold up all behind it. */
  #isForDownShard(args: Argument[]): boolean {
    const { seenMs, down } = this.#outlook;
    if (down.length === 0 || performance.now() > seenMs + OUTLOOK_LASTS_MS) return false;
    const isDown = (slot: number) => down.some((first, at) => at % 2 === 0 && first <= slot && slot <= down[at + 1]);
    return (args[0] === "DO" || args[0] === "RETRY") && keysOf(args.slice(2)).map(slotOf).some(isDown);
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
    const pipeline = idle[0] ?? new Pipeline(this.options, this.isWorker, () => this.ping());
    if (idle.length === 0) this.#unshared.push(pipeline);
    return pipeline.send("SESSION", args, blocksMs);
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
