# E726. A killed connection with a blocked pop stays open

**Fixed.** An independent tester of the gateway found it.

- **How it showed:** in an outage, a connection in `BLPOP` stayed open and silent after `CLIENT KILL`, so its client did not go elsewhere.
- **Cause:** its socket was shut only once its fetch had come back, in case an element had to be put back.
- **Fix:** the socket is shut once all is answered. Only the connection's slot waits for the fetch.
- **Test:** the case of E726.
