/** Arguments on their way out, and replies on their way back. Neither may change a byte. */

import { isUtf8 } from "node:buffer";

import type { Argument, Command } from "./errors.js";

/** The command with nothing in it that its caller could change afterwards. */
export function copyOf(command: Command): Command {
  if (command.length === 0) throw new TypeError("give a command's name");
  return command.map((arg) => {
    if (arg instanceof Uint8Array) return Buffer.from(arg);
    if (typeof arg === "string" && /\p{Surrogate}/u.test(arg)) {
      // UTF-8 would store U+FFFD in its place, so two keys could become one.
      throw new TypeError("a string has half of a surrogate pair; send it as bytes");
    }
    if (["string", "number", "bigint"].includes(typeof arg)) return arg;
    // ioredis would store "" or "[object Object]".
    throw new TypeError(`an argument must be a string, a number or bytes, not ${typeof arg}`);
  }) as Command;
}

/** How many bytes the request takes on the wire. */
export function packedBytes(args: Argument[]): number {
  const header = (count: number) => `${count}`.length + 3;
  return args.reduce<number>((total, arg) => {
    const length = arg instanceof Uint8Array ? arg.length : Buffer.byteLength(`${arg}`);
    return total + header(length) + length + 2;
  }, header(args.length));
}

export interface Decoding {
  asBuffers: boolean;
  stringNumbers: boolean;
}

/**
 * Turns a reply as it arrives, with strings as Buffers and integers as digits, into the caller's
 * types. What a string or a number could not hold exactly is a Buffer or a bigint.
 */
export function decode(reply: unknown, how: Decoding): unknown {
  if (Array.isArray(reply)) return reply.map((item) => decode(item, how));
  if (Buffer.isBuffer(reply)) return how.asBuffers || !isUtf8(reply) ? reply : reply.toString();
  if (typeof reply !== "string" || how.stringNumbers) return reply;
  return Number.isSafeInteger(Number(reply)) ? Number(reply) : BigInt(reply);
}
