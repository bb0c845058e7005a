/**
 * Which worker has a command's key, so that the command can skip the gateway.
 *
 * A route is only ever a shortcut. A worker that lacks the slot runs nothing, and a command with no
 * route goes to a gateway. No call waits for a worker that cannot be reached: a connection is first
 * tried in the background.
 */

import type { Argument, Command } from "./errors.js";
import type { Result, Server } from "./server.js";

const SLOTS = 16384;
const FIRST_PAUSE_MS = 1000;
const LONGEST_PAUSE_MS = 60_000;

const each = (names: string, at: number) => names.split(" ").map((name) => [name, at] as const);
/** Where a blocking command's timeout is, in seconds. A stream's is an option, in milliseconds. */
const TIMEOUT_AT = new Map([...each("BLMOVE BLPOP BRPOP BRPOPLPUSH BZPOPMAX BZPOPMIN", -1), ...each("BLMPOP BZMPOP", 1)]);
/** Where a command's first key is, unless that is right after its name. */
const KEY_AT = new Map([
  ...each("BITOP LMPOP MEMORY MSETEX OBJECT SINTERCARD XGROUP XINFO", 2),
  ...each("ZDIFF ZINTER ZINTERCARD ZMPOP ZUNION", 2),
  ...each("EVAL EVAL_RO EVALSHA EVALSHA_RO FCALL FCALL_RO TRANSACTION", 3),
  // These wait, so a shortcut gains nothing, and they would hold up the commands behind them.
  ...each([...TIMEOUT_AT.keys()].join(" "), Infinity),
  ...each("CHAIN XREAD XREADGROUP", Infinity),
]);

/** How long the command may wait for its keys. If its timeout is bad, the gateway will say so. */
export function blockingTimeMs(command: Command): number {
  const wordAt = (at: number) => {
    const word = command.at(at);
    return `${word instanceof Uint8Array ? Buffer.from(word) : word}`.toUpperCase();
  };
  const timeoutAt = (at: number) => (Number(wordAt(at)) === 0 ? Infinity : Math.max(0, Number(wordAt(at)) || 0));
  const name = wordAt(0);
  if (TIMEOUT_AT.has(name)) return 1000 * timeoutAt(TIMEOUT_AT.get(name)!);
  if (name !== "XREAD" && name !== "XREADGROUP") return 0;
  let timeMs = 0;
  for (let at = 1; at < command.length && wordAt(at) !== "STREAMS"; at += wordAt(at) === "GROUP" ? 3 : 1) {
    if (wordAt(at) === "BLOCK") timeMs = timeoutAt(at + 1);
  }
  return timeMs;
}

/** A key for each shard that the command goes to. */
export function keysOf(command: Argument[]): Argument[] {
  const name = `${command[0]}`.toUpperCase();
  if (name !== "CHAIN") return command.slice(KEY_AT.get(name) ?? 1).slice(0, 1);
  const isOrder = command.length > 4 && /^once$/i.test(`${command[1]}`);
  const keys = isOrder ? [command[2]] : [];
  for (let at = isOrder ? 4 : 1; at + 2 < command.length && /^\d+$/.test(`${command[at]}`); at += 1 + Number(`${command[at]}`)) {
    keys.push(command[at + 2]);
  }
  return keys;
}

/** CRC-16/XMODEM of each byte. */
const CRC = Uint16Array.from({ length: 256 }, (_, byte) => {
  let crc = byte << 8;
  for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc & 0x8000 ? 0x1021 : 0);
  return crc;
});

/** As in Redis Cluster, only the text inside the first `{…}` counts, if there is any. */
export function slotOf(key: Argument): number {
  // A character for each byte. Most keys are that already, and making a Buffer costs more than the sum.
  const given = key instanceof Uint8Array ? key : `${key}`;
  const isAscii = typeof given === "string" && !/[^\0-\x7f]/.test(given);
  const bytes = isAscii ? given : Buffer.from(given).toString("latin1");
  const open = bytes.indexOf("{") + 1;
  const close = open && bytes.indexOf("}", open);
  const end = close > open ? close : bytes.length;
  let crc = 0;
  for (let at = close > open ? open : 0; at < end; at++) {
    crc = ((crc << 8) & 0xffff) ^ CRC[(crc >> 8) ^ bytes.charCodeAt(at)];
  }
  return crc % SLOTS;
}

/** When something may next be tried. Each try doubles the pause. */
class Backoff {
  #dueMs = 0;
  pauseMs = FIRST_PAUSE_MS;

  /** If it is time, says so, and puts off the next try. */
  claim(): boolean {
    if (performance.now() < this.#dueMs) return false;
    this.#dueMs = performance.now() + this.pauseMs;
    this.pauseMs = Math.min(2 * this.pauseMs, LONGEST_PAUSE_MS);
    return true;
  }
}

/** A worker's cluster port. */
export class Worker {
  isReachable = false;
  readonly #backoff = new Backoff();

  constructor(readonly server: Server) {}

  /** Finds out in the background whether it answers, if it is time to. */
  probe(): void {
    if (!this.#backoff.claim()) return;
    void this.server.ping().then(({ kind }) => (this.isReachable = kind === "reply"));
  }

  /** Sends a `SESSION` command once, and gives the worker up as soon as it is silent. */
  async send(args: Argument[], mayWait: boolean): Promise<Result> {
    const result = await this.server.send(args, mayWait, true);
    if (result.kind === "reply") {
      this.#backoff.pauseMs = FIRST_PAUSE_MS;
    } else if ([undefined, "BADTOKEN", "NOAUTH", "INDOUBT", "TRYAGAIN"].includes(result.code)) {
      // One that is cut off from its cluster gives the last two for ever, and never `MOVED`.
      this.isReachable = false;
      this.#backoff.claim();
    }
    return result;
  }
}

type Listing = [first: string, last: string, master: [host: Buffer, port: string]][];

export class Routes {
  readonly #workers = new Map<string, Worker>();
  #owners: (Worker | undefined)[] = new Array(SLOTS).fill(undefined);
  readonly #listing = new Backoff();
  #listings = 0;

  constructor(private readonly gateways: Server[]) {}

  /** The worker to send the command to, if there is one that answers. */
  workerFor(command: Command): Worker | undefined {
    const key = command[KEY_AT.get(`${command[0]}`.toUpperCase()) ?? 1];
    if (key === undefined) return undefined;
    const worker = this.#owners[slotOf(key)];
    if (worker?.isReachable) return worker;
    worker?.probe();
    if (this.#listing.claim()) void this.#list(this.gateways[this.#listings++ % this.gateways.length]);
    return undefined;
  }

  /** Takes in a worker's error, which may say that one of its slots has moved. */
  noteRefusal(worker: Worker, { message }: Error): void {
    const slot = Number(/^MOVED (\d+) /.exec(message)?.[1]);
    if (this.#owners[slot] === worker) this.#owners[slot] = undefined;
  }

  /** A worker takes the password and TLS of the gateway that named it. */
  async #list(gateway: Server): Promise<void> {
    const result = await gateway.askAside("TIDEMARK", "SLOTS");
    if (result.kind !== "reply" || !Array.isArray(result.reply)) return;
    const owners = new Array<Worker | undefined>(SLOTS).fill(undefined);
    for (const [first, last, [host, port]] of result.reply as Listing) {
      const address = `${host}:${port}`;
      if (!this.#workers.has(address)) {
        this.#workers.set(address, new Worker(gateway.workerAt(`${host}`, Number(port))));
      }
      owners.fill(this.#workers.get(address), Number(first), Number(last) + 1);
    }
    if (owners.some((it, slot) => it !== this.#owners[slot])) this.#listing.pauseMs = FIRST_PAUSE_MS;
    this.#owners = owners;
  }

  close(): void {
    for (const { server } of this.#workers.values()) server.close();
  }
}
