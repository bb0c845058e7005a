# B300. Tokens' replies change places behind an `UNWATCH`

It was found on 379a4245, while merging the gateway's queues ([811](811-one-queue-in-the-gateway.md)).

**How it shows.** At a worker's port, a library whose watches are recorded sends `WATCH`, and then a pipeline of `SESSION DO … GET` and `UNWATCH`. With no fault, 320 of 320 reads got another key's value.

**Cause.** Tokens' replies waited in one queue and plain commands' in another, and the code counted on one of them being empty. But the gateway removes a watch's record with a plain command of its own,
which did not wait for the tokens. Each token's reply then went to the back of the plain queue, in the order in which the replies came.

**Fix.** There is one queue, and a reply goes to its own command's entry.

**Test.** `B300_tokens_replies_change_places_behind_an_unwatch.py` in `tests/bugs/cases`.
