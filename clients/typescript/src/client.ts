import type { RedisOptions } from "ioredis";

import { TidemarkError } from "./errors.js";
import { Gateways } from "./gateways.js";
import { Session } from "./session.js";

export interface ClientOptions {
  /** How long a call tries one gateway after another. The default is 30 s. */
  patienceMs?: number;
  /** Commands go straight to the workers that can be reached. With `false`, all go by gateways. */
  direct?: boolean;
  // A password and TLS (`rediss://`) are off because they must match the cluster. Give them if it
  // has them; they keep out strangers and eavesdroppers (journal/18-links-over-tcp.md).
  // `stringNumbers` gives every integer as a string. It is off as in ioredis, and integers are
  // exact without it. Set it if you want one type, and not a number or a bigint. No journal entry
  // covers that option, and no gain was measured for any of these.
  /** For ioredis. `commandTimeout` should be longer than the cluster's `--op-timeout-ms`. */
  redis?: RedisOptions;
}

/** A cluster's gateways. Any number of sessions share its few connections. */
export class Client {
  readonly #gateways: Gateways;
  readonly #patienceMs: number;

  constructor(urls: string[], options: ClientOptions = {}) {
    if (urls.length === 0) throw new TidemarkError("give at least one gateway's URL");
    this.#gateways = new Gateways(urls, options.redis ?? {}, options.direct ?? true);
    this.#patienceMs = options.patienceMs ?? 30_000;
  }

  session(): Promise<Session> {
    return Session.open(this.#gateways, this.#patienceMs);
  }

  /** Takes over a session by its newest token. Its previous holder must not use it again. */
  async resume(token: string): Promise<Session> {
    // A token that went missing must not become a new session, which would be told of no loss.
    if (typeof token !== "string") throw new TypeError(`a token is a string, not ${typeof token}`);
    return Session.open(this.#gateways, this.#patienceMs, token);
  }

  close(): void {
    this.#gateways.close();
  }
}
