/** When to believe the gateways that refuse a call. */

import type { Result } from "./server.js";

/**
 * Refusals that depend on nothing but the command, so that no attempt at it can have run. A token's
 * command runs on one slot in every version.
 */
export const NEVER_RUNS = /^(CROSSSLOT |ERR a cluster-wide command|ERR the transaction is too large)/;
/** Those that depend on the gateway's version too, so that another may have run the command. */
export const NEVER_RUNS_THERE = new RegExp(
  "^ERR (unknown command (?!'SESSION')|wrong number of arguments" +
    "|a session runs only|\\S+ is not supported" +
    "|a chain|'\\S+' (is not allowed in|must come before) a chain|.*none of the chain ran$)",
  "i",
);

export type Failure = Exclude<Result, { kind: "reply" }>;

/**
 * The gateways that have refused one call. One may have a wrong clock or an older version, so no
 * gateway is believed alone, however often it is asked.
 */
export class Refusals {
  readonly byGateway = new Map<number, Failure>();
  /** Those that did not answer its latest attempt there at all. */
  readonly #silent = new Set<number>();
  wasLastSent = false;

  constructor(private readonly gatewayCount: number) {}

  noteSilence(gateway: number, { kind }: Result): void {
    if (kind === "not sent" || kind === "no answer") this.#silent.add(gateway);
    else this.#silent.delete(gateway);
    this.wasLastSent = kind !== "not sent";
  }

  /** Whether any other gateway may answer. */
  hasOtherThan(gateway: number): boolean {
    return this.#silent.size - Number(this.#silent.has(gateway)) < this.gatewayCount - 1;
  }

  get areUnanimous(): boolean {
    return this.byGateway.size === this.gatewayCount;
  }

  /**
   * The refusal, if most gateways have called the token bad, or all have refused and one did.
   * Ask only once the others have had all of the call's time to answer.
   */
  get badToken(): Failure | undefined {
    const bad = [...this.byGateway.values()].filter(({ code }) => code === "BADTOKEN");
    return this.areUnanimous || 2 * bad.length > this.gatewayCount ? bad[0] : undefined;
  }
}
