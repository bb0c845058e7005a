# D40. With one gateway away, a command that can never run leaves its session in doubt

**Who found it.** An independent check of the clients.

**How it showed.** One of three gateways was paused while a session's `MGET` of two slots was on its way there. Both others answered every `RETRY` with `CROSSSLOT`.
The Python and TypeScript libraries stayed in doubt until the first gateway was back, so the session could not wait for commit or give its token.

**Cause.** They settled a retry by a refusal only once every listed gateway had given one, because gateways may be of different versions.

**Fix.** There are two kinds of such refusal. A token's command runs on one slot in every version, so `CROSSSLOT`, or the refusal of a cluster-wide command, settles a retry
when any gateway gives it. An unknown or unsupported command, or a wrong number of arguments, must still be refused by all, since the gateway that is away may know better and have run it.
Such a session stays in doubt until that gateway answers, because its command's fate is not known.

**Test.** The scenario `test_keys_in_different_slots_are_refused_while_the_first_gateway_stays_away`, with two gateways. It failed before the fix in both libraries. The independent check's script, with three, now passes.

**Cost.** No later version may let a token's command span slots or shards under the same name.

**Considered.** A majority, as for `BADTOKEN`, does not exist with two gateways, and could call a command not run that a newer gateway had run.

**An independent attempt.** A check reran the case in both libraries, got the same verdicts from 253b789 and this build for 1,470 commands, and ran three libraries through 34 faults. Nothing was found.
