# D722. A Go service with deadlines never leaves a gateway that is cut off

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** with deadlines of 2 s, a service served nothing for as long as its first gateway's machine was cut off, though it knew two others.
- **Cause:** when a caller gave up, a `PING` decided whether to leave the gateway. One that is cut off answers that.
- **Fix:** the library also asks `TIDEMARK DOWN`, which such a gateway refuses. It leaves a gateway or worker that refuses while some gateway answers. Blocked calls do the same ([1032](1032-the-go-library-gives-up-safely.md)).
- **Elsewhere:** Python's asyncio client had the same `PING`, and now asks the same question.
- **Tests:** the case of D722, and `test_so_is_one_that_answers_ping_but_is_cut_off_from_its_cluster`.
