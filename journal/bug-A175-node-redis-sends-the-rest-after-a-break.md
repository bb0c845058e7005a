# A175. After a break, node-redis sends the rest of a long pipeline

**Fixed.** It was found while [ending halts](711-a-halt-ends-by-itself.md), and was called a limit until an independent review of the limits called that a choice.

- **How it showed:** default node-redis made a debit and a credit on the session port, and the connection broke. The debit failed, and the credit committed in a new session. Valkey 9.1 does the same.
- **Cause:** node-redis repeats nothing, but keeps what it has not yet written, and sends that when it has reconnected. The new connection has the same bytes as a program that only credits.
- **Fix:** a server can only run both or refuse both. The session port now refuses both, until `SESSION BEGIN` ([1030](1030-node-redis-needs-a-session.md)).
- **Cost:** default node-redis must move to the durable port.
- **Test:** the case of A175, which now has the library's defaults.
