# 380. `run` owns its session, and the session owns the loss

`run` acknowledges a rollback for the application. That is sound only if nobody else uses the session meanwhile (A102), and if the loss is
either made good or told (B100, B117). Neither held.

## Who may call

| Option | Verdict |
| --- | --- |
| Let others call, and have `run` check the world-line and every number at its end | It finds the damage after the credit is made |
| Queue the others | Rule 2 forbids that, and an action that calls its own session would wait for ever |
| Hold the session, and give the action an object that alone may send | Chosen |

C++ and C# passed the session itself to the action, so programs may have captured it. Holding by thread alone would refuse an action that hands its
argument to another thread, and would admit a queue's callback. So the argument works from any thread, and the session works on `run`'s thread outside
callbacks. C has no object to give: every command between `begin` and `end` is the action's.

## What an abandoned `run` leaves

| Option | Verdict |
| --- | --- |
| End the session | Safe, but a timeout would cost a player the session, and nobody would learn what was lost |
| Acknowledge only when the replay sends its first new command | It still hides the second of two lost commands |
| Raise the original rollback again | It lists commands that have run again, so redoing them makes gold. That is B101 |
| List the lost numbers beyond those issued again | Wrong once a replay takes another path, since the numbers then name other commands |
| Keep the lost commands in the session, and strike off each that runs again | Chosen |

A rollback says that all before its loss is committed, so the call that tells it first waits for that. No token can carry the record, so none is given
until it is acknowledged. A run of the action that reaches its end clears the record, whether it returns or raises: it has decided anew, on the replies that now hold.

## Testing it

The drivers gained `begin`, `step`, `end` and `cancel`, so that one scenario steers an action in every language. To lose a command for certain, the first
try paused the coordinator and killed the worker. The coordinator then woke, read the offer, and committed it. It is now killed too.
