# 700. A chain is one command

**The problem.** `MULTI CHAIN`, its steps and `EXEC` were several commands, and a client may part those. GLIDE sent each step to its own worker ([A122](bug-A122-glide-scatters-a-chain.md)).
After a break ioredis sent only the unanswered ones again. Either way a credit ran alone, with the same bytes as a plain one. Four patches had each covered one library and one way.

| Option | Outcome |
| --- | --- |
| List one master to GLIDE | Built earlier. It works, for one library, and sends all its load through one worker |
| Refuse a bare `DEBIT` | Argued. The credit still runs, and `DECRBY` escapes |
| One command, with the old form kept | Argued. The old form works in every test and fails in production |
| One command, with the old form only after `SESSION BEGIN` | **Built** |

**The choice.** `CHAIN` takes the words that a token's chain already took, so one parser serves both. `SESSION BEGIN` is a client's word that it neither resends nor routes, so the queued form is sound there.
A refused `MULTI CHAIN` also refuses the data commands behind it on that connection, as any refused `MULTI` does. `COMMAND` gives only the first step's key, or cluster libraries would refuse a chain for its slots.
Users' rules treat it as they did a token's chain: it needs no rule, and each step is checked.

**What it costs.** Programs that sent the old form on the fast, durable or cluster ports must change. A step that a client scatters still runs, now beside a clear error.
The simulator and the fault runner send only the new forms. The queued form shares all but its parsing with them, and the gateway's tests cover that.

**Tests that changed.** Each use of the old form became the new one, with the same steps, limits and timing. Three differ by more:

- Two tests of a watch before a token's `EXEC` now run only in a begun session, which is the one place where that form exists.
- The cases of A121 and B74 send both forms, and require that no step of the refused one runs.
- The test of transactions that are shed in part sends a token's as one command.
