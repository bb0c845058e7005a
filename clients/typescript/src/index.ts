/** Sessions for Tidemark, on ioredis. */

export { Client, type ClientOptions } from "./client.js";
export type { Commands } from "./commands.js";
export * from "./errors.js";
export type { Session } from "./session.js";
