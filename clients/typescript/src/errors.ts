/** What can go wrong, by what the application should do about it. */

export type Argument = string | number | bigint | Uint8Array;
export type Command = [name: string, ...args: Argument[]];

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
 * A chain's conditions held, and then a command failed on the data. Do not send it again.
 * The others ran, and nothing was paid back. In `replies`, a failed command has a CommandError.
 */
export class NeedsRepairError extends TidemarkError {
  constructor(readonly replies: unknown[]) {
    const failures = replies.flatMap((it, at) =>
      it instanceof CommandError ? [`command ${at + 1} failed (${it.message})`] : [],
    );
    super(`${failures.join(", ")}; the rest of the chain ran, and it needs repair`);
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

/**
 * This call's command may or may not have run. The session does nothing else until `resolve`.
 * If `isFinal`, the cluster no longer takes the token. Nobody can tell, and the session is over.
 */
export class InDoubtError extends TidemarkError {
  constructor(
    readonly command: Command,
    options?: ErrorOptions,
    readonly isFinal = false,
  ) {
    const advice = isFinal
      ? "can no longer be learnt; start a new session"
      : "is unknown; call resolve() to learn it";
    super(`the fate of ${command[0]} ${advice}`, options);
  }
}

/**
 * This call was not sent, because an earlier command has no known outcome yet.
 * It is not an InDoubtError: `resolve` gives the reply to `earlier`, and not to this call.
 */
export class UnresolvedError extends TidemarkError {
  constructor(readonly earlier: Command) {
    super(`an earlier ${earlier[0]} may have run; await it, or call resolve() for its outcome`);
  }
}

/** The session has expired or is another cluster's. This call had no effect. */
export class BadTokenError extends TidemarkError {}

/** The session can do nothing more in this process. This call was not sent. */
export class SessionEndedError extends TidemarkError {}
