# One set of session rules, and three implementations

At 13c9553 the cluster kept its promises, and applications still got wrong answers from our own libraries. A `DEBIT` of an empty purse
answered 70. One player's `GET` returned another's balance. Each library had its own copy of the session logic and its own tests, and they
disagreed: Rust refused to hand over a session in doubt, and Python and TypeScript did it without a word.

## One core, or one test suite?

The options were argued, not built.

| Option | For | Against |
| --- | --- | --- |
| The Rust client under every language, by PyO3 and napi | One copy of the rules, and no gateway in the path | A binary for each platform. Its threads do not survive `fork`, which Python servers use. Game servers must reach every worker, and be upgraded with them. Its tokens are not the gateways' |
| A token state machine with no I/O, as a C library or WebAssembly | One copy of the rules, with each language's own sockets | A fourth implementation, since the Rust client uses no tokens. Packaging as above |
| Each language's own code, and one set of scenarios | Plain `pip` and `npm` installs. The scenarios test bindings too | About 300 lines of rules twice |

What decided it was where the bugs were. Of the eight reported, three were in the rules: the token in doubt, `resolve` giving another
command's reply, and the refused retry. The other five were where a language meets its caller: signals, borrowed buffers, text decoding,
`fork`, and the examples. A shared core would have prevented none of those five, and its bindings would have added more such places.

So there is one [document](../clients/README.md) and one runner. Blocking Python and asyncio share a core. C, C++ and C# will wrap the Rust
client, so the number of implementations stays at three.

## The scenarios

A driver speaks a line protocol, so that one in C needs no parser. The proxy reads neither RESP nor the native protocol: a scenario names some
bytes of a request, and the proxy cuts, holds or answers it. A native client learns the workers' addresses from the cluster, so a preloaded
`connect` sends it to the proxy. A firewall rule would have needed root, and an option in the client would have been there only for tests.

There are 28 scenarios. Against the libraries and examples of 13c9553:

| Library | Apply | Failed | Failed if the driver leaves its buffers alone | Fail now |
| --- | --- | --- | --- | --- |
| Blocking Python | 27 | 16 | 14 | 0 |
| asyncio | 28 | 17 | 14 | 0 |
| TypeScript | 27 | 22 | 14 | 0 |
| Rust | 20 | 5 | not run; it always copied them | 0 |

Drivers overwrite every argument after the call, so that each scenario also tests reused buffers. That one bug then hid the others, hence the
second run. Not every failure is a wrong answer: one each for asyncio and TypeScript is the count of connections, and one for Rust is only that
its old trade had a third step. With their buffers left alone, all of the old libraries survived a cut at every byte.

## Decisions in the rules

**No token while in doubt.** The other choice was a token that carries the command, for the next holder to resolve. That holder would get a reply
to a command that it never sent. Neither choice helps an application that saved a token earlier and crashed later, since only the dead process knew
of the command. Spending a number at each `resume` would hide that command's reply, but would not stop it from landing late. The document forbids it.

**A refused retry.** The old libraries listed the errors that leave a command in doubt, and called the rest "not run". Now they list those that
settle it. Never settling on `ERR` would leave a session stuck after a cut and a misspelt command, so a few refusals are recognised by their text.
If a gateway's wording changes, the command stays in doubt, which is safe, and a scenario fails.

**A token that expires during a retry.** Renewing an old token before each command would narrow this window, at a round trip for every idle player.
A client does not know the TTL, and a long outage reopens the window anyway. So the doubt is called final. The next call raises another error, or a
loop around `resolve` would never end.

**Signals in Python.** A handler can raise after any call. The session's state is now one immutable value, and the doubt is cleared by the last statement
before the reply is returned. A test raises at each function entry and each return from a built-in, in turn. On the old library it found something that nobody
had reported: an interrupt could leave the session's lock held for ever.

**`fork` in Rust.** Session ids, client ids and handshake nonces came from a generator that children inherit. All now come from the kernel, at one call for
each session. An inherited client used to hang, since its thread was gone. Comparing process ids would add a system call to each command, so a
`pthread_atfork` handler counts forks.

**The trade.** Waiting until the payee can take the gold would conserve it, but never ends if the payee's key has the wrong type. So the gold is offered to payee
and payer in turn. To leave an earlier loss to the caller, the trade need not wait for commit first: a rollback that takes earlier work takes the whole trade too.
It can still lose gold if its process dies, or its session expires. Only the cluster can finish a trade then.

## Pipelining

redis-py's pool was the cause of the crossed replies, so the connection layer had to change anyway. asyncio and TypeScript now pipeline all sessions.
This replaces the pool of [entry 21](21-tokens-and-client-helpers.md). With 90 sessions of 100 `INCR`s and one wait each, counted by `strace -c`:

| | Connections before | After | Calls that write, before | After |
| --- | --- | --- | --- | --- |
| asyncio | 90 | 2 | 9,548 | 236 |
| TypeScript | 90 | 2 | 9,665 | 217 |

Rates were not measured. The price is that replies come in order, so a command for a shard that is down holds up those behind it until the gateway's timeout.
Waits and repeated attempts use other connections, and a connection that has been stuck for 50 ms gets no new requests while another can be opened, up to 16.
