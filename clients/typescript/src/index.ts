/** Sessions for Tidemark, on ioredis. */

export type { Action } from "./action.js";
export { Client, type ClientOptions } from "./client.js";
export type { Commands } from "./commands.js";
export * from "./errors.js";
export type { ChainReplies, Session } from "./session.js";
