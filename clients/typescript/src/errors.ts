/** What can go wrong, by what the application should do about it. */

export type Command = [name: string, ...args: (string | number | Buffer)[]];

/** A command that a shard answered. It has no `command` if it ran before a `resume`. */
export interface Operation {
  number: number;
  command?: Command;
}

/** The base of this package's errors. */
export class TidemarkError extends Error {
  override name = this.constructor.name;
}

/** The command ran and failed, as with INSUFFICIENT or WRONGTYPE. It took a number. */
export class CommandError extends TidemarkError {
  get code(): string {
    return this.message.split(" ", 1)[0];
  }
}

/**
 * Operations 1..kept are committed, and those in `lost` are undone.
 * The call that threw this had no effect. Every call throws it until `acknowledge`.
 */
export class RollbackError extends TidemarkError {
  constructor(
    readonly worldline: number,
    readonly kept: number,
    readonly lost: Operation[],
  ) {
    super(`a rollback kept ${kept} operations and lost the ${lost.length} after them`);
  }
}

/** No gateway could serve the call in time. It had no effect, and never will. */
export class UnavailableError extends TidemarkError {}

/** A command may or may not have run. The session does nothing else until `resolve`. */
export class InDoubtError extends TidemarkError {
  constructor(
    readonly command: Command,
    options?: ErrorOptions,
  ) {
    super(`the fate of ${command[0]} is unknown; call resolve() to learn it`, options);
  }
}

/** The session has expired or is another cluster's. A command in doubt stays unknown. */
export class BadTokenError extends TidemarkError {}
