/**
 * Connections to the gateways, and the choice of which to use.
 *
 * A gateway answers a connection's commands strictly in order, so on one shared connection every
 * player would queue behind one who waits for commit. Each call in flight has its own instead.
 */

import { Redis, type RedisOptions } from "ioredis";

import { type Command, TidemarkError } from "./errors.js";

const MAX_IDLE_CONNECTIONS = 256;

/** ioredis would resend a command after a broken connection, and so might run it twice. */
const NO_RESENDING = {
  autoResendUnfulfilledCommands: false,
  enableOfflineQueue: false,
  maxRetriesPerRequest: 0,
  reconnectOnError: null,
  retryStrategy: () => null,
  lazyConnect: true,
} satisfies RedisOptions;

/** The first word of a gateway's error, or BROKEN if there was no answer. */
export function codeOf(error: unknown): string {
  if (error instanceof TidemarkError) return error.name;
  const isReply = error instanceof Error && error.name === "ReplyError";
  if (!isReply || error.message.startsWith("ERR max number of clients")) return "BROKEN";
  return error.message.split(" ", 1)[0];
}

/** Whether another gateway, or a later attempt, may do better. */
export function isGatewaysFault(error: unknown): boolean {
  return ["BROKEN", "TRYAGAIN", "INDOUBT"].includes(codeOf(error));
}

export class Gateways {
  #current = 0;
  /** All of them are to the current gateway. */
  #idle: Redis[] = [];
  #isClosed = false;

  constructor(
    private readonly urls: string[],
    private readonly options: RedisOptions,
  ) {}

  /** Sends a command once, to one gateway. */
  async send([name, ...args]: Command): Promise<unknown> {
    if (this.#isClosed) throw new TidemarkError("the client is closed");
    const index = this.#current;
    let connection: Redis | undefined;
    let isSound = true;
    try {
      connection = this.#takeIdle() ?? (await this.#connect(this.urls[index]));
      return await connection.call(name, ...args);
    } catch (error) {
      isSound = !isGatewaysFault(error);
      if (!isSound && index === this.#current) {
        this.#current = (index + 1) % this.urls.length;
        this.#dropIdle();
      }
      throw error;
    } finally {
      const isWanted = index === this.#current && this.#idle.length < MAX_IDLE_CONNECTIONS;
      if (connection && isSound && isWanted && !this.#isClosed) this.#idle.push(connection);
      else connection?.disconnect();
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#dropIdle();
  }

  #takeIdle(): Redis | undefined {
    let connection = this.#idle.pop();
    while (connection && connection.status !== "ready") connection = this.#idle.pop();
    return connection;
  }

  #dropIdle(): void {
    for (const connection of this.#idle.splice(0)) connection.disconnect();
  }

  async #connect(url: string): Promise<Redis> {
    const connection = new Redis(url, { commandTimeout: 10_000, ...this.options, ...NO_RESENDING });
    // The event has the reason, such as a wrong password; `connect` says only that it failed.
    const failure = new Promise<never>((_, reject) => connection.on("error", reject));
    try {
      await Promise.race([failure, connection.connect()]);
      return connection;
    } catch (error) {
      connection.disconnect();
      // It must not pass for the answer to a command.
      if (codeOf(error) === "ERR") throw new Error("cannot set up a connection", { cause: error });
      throw error;
    }
  }
}
