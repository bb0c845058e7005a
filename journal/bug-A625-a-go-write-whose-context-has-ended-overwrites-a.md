# A625. The Go library sends a write after its context has ended, and never hangs up

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** `Do` returned at its deadline while a gateway was paused. The key was written elsewhere, and 4 s later the old write landed on it.
- **Cause:** a request kept its place when its context ended, even if it was unsent. The library never hung up, which is the sign that a gateway goes by.
- **Fix:** an unsent request is taken back, and is said not to have run. A sent write ends its connection ([1032](1032-the-go-library-gives-up-safely.md)). Sockets are closed without lingering, so the system sends nothing afterwards.
- **Cost:** a new connection for each such write.
- **Tests:** the case of A625, and `late_test.go`.
