/** An attempt at a `CHAIN ONCE` that came after its key had expired would run it again. */

import type { Command } from "./errors.js";

/**
 * Gives a test of whether half of an order's seconds have passed, or nothing for any other command.
 * It asks both clocks. One stands still while a machine is suspended, and the other may be set back.
 */
export function lateness(command: Command): (() => boolean) | undefined {
  const isOrder = command.length > 4 && /^chain$/i.test(`${command[0]}`) && /^once$/i.test(`${command[1]}`);
  const halfMs = isOrder ? Number(`${command[3]}`) * 500 : 0;
  if (!(halfMs > 0)) return undefined;
  const [monotonicMs, wallMs] = [performance.now() + halfMs, Date.now() + halfMs];
  return () => performance.now() > monotonicMs || Date.now() > wallMs;
}
