/** A method for each command that a session can run, with ioredis's arguments and replies. */

import { isUtf8 } from "node:buffer";
import { isUint8Array as isBytes } from "node:util/types";

import type { RedisCommander } from "ioredis";

import type { Argument, Command } from "./errors.js";

const REDIS_COMMANDS = [
  "publish", "spublish",
  "get", "set", "setnx", "setex", "psetex", "getset", "getdel", "getex", "mget", "mset", "msetnx",
  "strlen", "append", "getrange", "substr", "setrange", "incr", "decr", "incrby", "decrby",
  "incrbyfloat", "hset", "hmset", "hsetnx", "hget", "hmget", "hgetall", "hkeys", "hvals", "hlen",
  "hexists", "hstrlen", "hdel", "hincrby", "hincrbyfloat", "hrandfield", "hscan", "lpush", "rpush",
  "lpushx", "rpushx", "lpop", "rpop", "lmpop", "lmove", "rpoplpush", "llen", "lrange", "lindex",
  "lpos", "lset", "ltrim", "linsert", "lrem", "sadd", "srem", "scard", "sismember", "smismember",
  "smembers", "spop", "srandmember", "smove", "sinter", "sunion", "sdiff", "sinterstore",
  "sunionstore", "sdiffstore", "sintercard", "sscan", "zadd", "zincrby", "zrem", "zcard", "zscore",
  "zmscore", "zrank", "zrevrank", "zpopmin", "zpopmax", "zmpop", "zrandmember", "zscan", "zrange",
  "zrevrange", "zrangebyscore", "zrevrangebyscore", "zrangebylex", "zrevrangebylex", "zrangestore",
  "zcount", "zlexcount", "zremrangebyrank", "zremrangebyscore", "zremrangebylex", "zunion",
  "zinter", "zdiff", "zunionstore", "zinterstore", "zdiffstore", "zintercard", "expire", "pexpire",
  "expireat", "pexpireat", "persist", "ttl", "pttl", "expiretime", "pexpiretime", "del", "unlink",
  "exists", "touch", "type", "rename", "renamenx", "copy", "ping", "echo", "time", "lcs", "eval",
  "eval_ro", "evalsha", "evalsha_ro", "fcall", "fcall_ro", "xadd", "xtrim", "xdel", "xlen",
  "xrange", "xrevrange", "xread", "xsetid", "xgroup", "xreadgroup", "xack", "xpending", "xclaim",
  "xautoclaim", "xinfo", "setbit", "getbit", "bitcount", "bitpos", "bitop", "bitfield",
  "bitfield_ro", "pfadd", "pfcount", "pfmerge", "geoadd", "geopos", "geohash", "geodist",
  "geosearch", "geosearchstore", "georadius", "georadius_ro", "georadiusbymember",
  "georadiusbymember_ro", "sort", "sort_ro", "memory", "object",
  "msetex", "hexpire", "hpexpire", "hexpireat", "hpexpireat", "hpersist", "httl", "hpttl",
  "hexpiretime", "hpexpiretime", "hgetex", "hsetex", "hgetdel",
] as const;
const OWN_COMMANDS = ["debit", "hdebit", "delifeq"] as const;
/** These also take their names and values as an object or a Map. */
const TAKE_PAIRS = new Set(["hset", "hmset", "mset", "msetnx"]);

type Name = (typeof REDIS_COMMANDS)[number];
type Method = Extract<keyof RedisCommander, Name | `${Name}Buffer`>;

/** As in ioredis, `getBuffer` and the like give Buffers. There are no callbacks. */
export interface Commands extends Pick<RedisCommander, Method> {
  /** Subtracts and returns the new balance, or throws the CommandError INSUFFICIENT. */
  debit(key: string | Buffer, amount: number | bigint | string): Promise<number>;
  /** Deletes a string if it has this value, and returns 1 if it did. */
  delifeq(key: string | Buffer, value: Argument): Promise<number>;
  /** As `debit`, for a field of a hash. */
  hdebit(key: string | Buffer, field: Argument, amount: number | bigint | string): Promise<number>;
}

/** A command, and how its reply is to be given. */
export interface Call {
  command: Command;
  asBuffers: boolean;
  convert?: (reply: unknown) => unknown;
}

/** Each method's name, and what makes a call of its arguments. */
export function* methods(): Generator<[string, (args: unknown[]) => Call]> {
  for (const name of [...REDIS_COMMANDS, ...OWN_COMMANDS]) {
    const convert = name === "hgetall" ? toRecord : undefined;
    for (const asBuffers of [false, true]) {
      const make = (args: unknown[]) => ({ command: commandOf(name, args), asBuffers, convert });
      yield [asBuffers ? `${name}Buffer` : name, make];
    }
  }
}

function commandOf(name: string, given: unknown[]): Command {
  const args = given.some(Array.isArray) ? given.flat() : given;
  const last = args.at(-1);
  const isAlone = args.length === (name.startsWith("h") ? 2 : 1);
  if (TAKE_PAIRS.has(name) && isAlone && last && typeof last === "object" && !isBytes(last)) {
    const pairs = last instanceof Map ? [...last] : Object.entries(last);
    return [name.toUpperCase(), ...args.slice(0, -1), ...pairs.flat()] as Command;
  }
  return [name.toUpperCase(), ...args] as Command;
}

function toRecord(reply: unknown): Record<string, unknown> {
  const [items, pairs] = [reply as unknown[], [] as [string, unknown][]];
  for (let at = 0; at < items.length; at += 2) {
    const field = items[at] as string | Buffer;
    if (typeof field !== "string" && !isUtf8(field)) {
      throw new TypeError('a field\'s name is not text; read it with execute("HGETALL", key)');
    }
    pairs.push([field.toString(), items[at + 1]]);
  }
  return Object.fromEntries(pairs);
}

/** A chain or a transaction as one request, in which each command follows its count of words. */
export function wholeOf(
  name: "CHAIN" | "TRANSACTION",
  commands: readonly Readonly<Command>[],
  ...head: Command[number][]
): Call {
  const words = commands.flatMap((command) => [command.length, ...command]);
  return { command: [name, ...head, ...words], asBuffers: false };
}
