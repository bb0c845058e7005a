# D716. A pipeline of `CLIENT KILL` gets a worker killed as hung

**Fixed.** An independent tester of the gateway found it.

- **How it showed:** beside 4,800 idle connections, a pipeline of 1,000 `CLIENT KILL ID` held up a worker until it was killed as hung.
- **Cause:** each command formatted every connection's line, and counted as one command of the turn's 1,024.
- **Fix:** an id is looked up. `CLIENT KILL` and `CLIENT LIST` are charged for each line that they read, so a turn runs few of them.
- **Test:** the case of D716.
