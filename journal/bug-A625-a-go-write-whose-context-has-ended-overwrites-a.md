# A625. The Go library sends a write after its context has ended, and never hangs up

**Open.**
