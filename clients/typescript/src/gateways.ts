/** Many sessions' requests on a few connections to each gateway. */

import { Redis, type RedisOptions } from "ioredis";

import { type Argument, TidemarkError } from "./errors.js";

const DATABASES = 16;
/** Replies come in order, so new requests avoid a connection whose oldest has waited this long. */
const STALLED_AFTER_MS = 50;
/** To each gateway, for quick requests and again for those that may wait. */
const MAX_CONNECTIONS = 16;

/** These override the application's options, and its URLs'. */
const REQUIRED = {
  // ioredis would resend a command after a broken connection, and so might run it twice.
  autoResendUnfulfilledCommands: false,
  enableOfflineQueue: false,
  maxRetriesPerRequest: 0,
  reconnectOnError: null,
  retryStrategy: () => null,
  lazyConnect: true,
  enableAutoPipelining: false,
  disconnectTimeout: 0,
  // It would round large integers.
  stringNumbers: true,
  // In RESP3 a score would come as digits too, and be taken for an integer.
  protocol: 2,
} satisfies RedisOptions;

/** What came of sending a request once. */
export type Result =
  | { kind: "reply"; reply: unknown }
  /** The gateway's error, whose first word is `code`. */
  | { kind: "refused"; code: string; error: Error }
  /** No connection could be set up, so no gateway has seen the request. */
  | { kind: "not sent"; code?: undefined; error: Error }
  /** The request may have reached the gateway, and its reply will never be read. */
  | { kind: "no answer"; code?: undefined; error: Error };

/** One connection. Once it fails it is never used again. */
class Pipeline {
  readonly #redis: Redis;
  /** Gives the reason, if it could not be set up. */
  readonly #setUp: Promise<Error | undefined>;
  /** When each unanswered request was made, oldest first. */
  readonly #owed = new Set<{ sinceMs: number }>();
  isOpen = true;

  constructor(options: RedisOptions) {
    const redis = (this.#redis = new Redis(options));
    redis.on("close", () => (this.isOpen = false));
    // The event has the reason, such as a wrong password; `connect` says only that it failed.
    const failure = new Promise<never>((_, reject) => redis.on("error", reject));
    this.#setUp = Promise.race([failure, redis.connect()]).then(
      () => undefined,
      (error: Error) => (this.close(), error),
    );
  }

  get waitedMs(): number {
    for (const { sinceMs } of this.#owed) return performance.now() - sinceMs;
    return 0;
  }

  async send(args: Argument[]): Promise<Result> {
    const request = { sinceMs: performance.now() };
    this.#owed.add(request);
    try {
      const error = await this.#setUp;
      if (error || !this.isOpen) {
        return { kind: "not sent", error: error ?? new Error("the connection has closed") };
      }
      // All that the sessions send before the event loop next turns goes out in one write.
      const { stream } = this.#redis;
      if (!stream.writableCorked) {
        stream.cork();
        process.nextTick(() => stream.uncork());
      }
      return { kind: "reply", reply: await this.#redis.callBuffer("SESSION", args as string[]) };
    } catch (thrown) {
      const error = thrown as Error;
      if (error.name === "ReplyError") {
        return { kind: "refused", code: error.message.split(" ", 1)[0], error };
      }
      this.close();
      return { kind: "no answer", error };
    } finally {
      this.#owed.delete(request);
    }
  }

  close(): void {
    if (this.isOpen) this.#redis.disconnect();
    this.isOpen = false;
  }
}

export class Gateways {
  readonly #gateways: { options: RedisOptions; quick: Pipeline[]; waiting: Pipeline[] }[];
  /** Whether the application asked for every integer as a string. */
  readonly stringNumbers: boolean;
  /** The gateway to try first. */
  preferred = 0;
  isClosed = false;

  constructor(urls: string[], given: RedisOptions) {
    const all = urls.map((url) => {
      // Only ioredis can say what a URL and its options come to.
      const merged = { commandTimeout: 10_000, ...given, lazyConnect: true };
      return new Redis(url, merged).options as RedisOptions;
    });
    for (const { keyPrefix, replyMapping } of all) {
      if (keyPrefix?.length) {
        throw new TidemarkError("keyPrefix is not supported; put the prefix in the keys");
      }
      if (replyMapping === "resp3") {
        throw new TidemarkError('replyMapping "resp3" would corrupt binary fields; leave it out');
      }
    }
    // A session stays in the database of the gateway that happened to start it.
    if (new Set(all.map(({ db }) => db ?? 0).filter((db) => db < DATABASES)).size > 1) {
      throw new TidemarkError("give every gateway's URL the same database");
    }
    this.stringNumbers = Boolean(all[0].stringNumbers);
    this.#gateways = all.map((it) => ({ options: { ...it, ...REQUIRED }, quick: [], waiting: [] }));
  }

  get count(): number {
    return this.#gateways.length;
  }

  /** Sends a `SESSION` command once. Those that `mayWait` are kept from holding up the others. */
  async send(index: number, args: Argument[], mayWait: boolean): Promise<Result> {
    if (this.isClosed) return { kind: "not sent", error: new Error("the client is closed") };
    const [gateway, kind] = [this.#gateways[index], mayWait ? "waiting" : "quick"] as const;
    const group = (gateway[kind] = gateway[kind].filter((pipeline) => pipeline.isOpen));
    let best: Pipeline | undefined = group[0];
    for (const pipeline of group) if (pipeline.waitedMs < best.waitedMs) best = pipeline;
    if (!best || (best.waitedMs > STALLED_AFTER_MS && group.length < MAX_CONNECTIONS)) {
      group.push((best = new Pipeline(gateway.options)));
    }
    return best.send(args);
  }

  /** Returns the gateway to try after one that failed. */
  passOver(index: number): number {
    const following = (index + 1) % this.count;
    if (this.preferred === index) this.preferred = following;
    return following;
  }

  close(): void {
    this.isClosed = true;
    for (const { quick, waiting } of this.#gateways) {
      for (const pipeline of [...quick, ...waiting]) pipeline.close();
    }
  }
}
