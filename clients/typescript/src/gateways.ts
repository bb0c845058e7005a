/** How to reach each gateway and worker, and which to try first. */

import { Redis, type RedisOptions } from "ioredis";

import { type Argument, TidemarkError } from "./errors.js";
import { Routes } from "./routes.js";
import { type Result, Server } from "./server.js";

const DATABASES = 16;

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

export class Gateways {
  readonly #gateways: Server[];
  readonly routes?: Routes;
  /** Whether the application asked for every integer as a string. */
  readonly stringNumbers: boolean;
  /** How long a request bears a silence. */
  readonly timeoutMs: number;
  /** The gateway to try first. */
  preferred = 0;
  isClosed = false;

  constructor(urls: string[], given: RedisOptions, direct: boolean) {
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
    this.timeoutMs = all[0].commandTimeout || Infinity;
    this.#gateways = all.map((it) => new Server({ ...it, ...REQUIRED }));
    // A numbered database is on one shard, whatever its keys, and cluster ports have only 0.
    if (direct && !all[0].db && !all[0].path) this.routes = new Routes(this.#gateways);
  }

  get count(): number {
    return this.#gateways.length;
  }

  /** Sends a `SESSION` command once, as `Server.send` does. */
  send(index: number, args: Argument[], mayWait: boolean, hasFallback: boolean, blocksMs = 0): Promise<Result> {
    if (blocksMs > 0) return this.#gateways[index].sendBlocking(args, blocksMs);
    return this.#gateways[index].send(args, mayWait, hasFallback);
  }

  /** Returns the gateway to try after one that failed. */
  passOver(index: number): number {
    const following = (index + 1) % this.count;
    if (this.preferred === index) this.preferred = following;
    return following;
  }

  close(): void {
    this.isClosed = true;
    for (const gateway of this.#gateways) gateway.close();
    this.routes?.close();
  }
}
