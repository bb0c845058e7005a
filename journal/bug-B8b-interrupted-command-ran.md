# B8b. An interrupted command ran, and was said to have had no effect

**How it showed.** After about 2% of interrupts aimed at the end of a call, the command had run and `in_doubt` was `None`, which the README said meant
no effect.

**Cause.** CPython may run a signal's handler in the caller's frame, after the library has returned and before the result is stored.

**Fix.** The assignment that ends the doubt also keeps the result. A caller notes `issued` before the call. If nothing is in doubt and `issued` has
gone up, `last_result()` gives the outcome. The README has the new recipe. TypeScript has no interrupts.

**Test.** `test_the_result_of_a_command_interrupted_as_it_returns_is_kept` in `clients/python/tests/test_python.py`.

**Cost.** The recipe has one more step, and a session keeps its last reply.

**Why the old recipe cannot work.** An interrupt just after one call has returned, and an interrupt just before the next begins, leave the library in
the same state, since none of its code runs between them. The first needs the answer "it ran" and the second "no effect", so the caller must say which
call it means.

**An independent attempt to break it.** It looked for a way to make the old recipe right, and found none. The library would have to watch its caller's frame, by replacing the application's signal handlers or by tracing it, and even then an interrupt as a helper of the caller's returns looks the same. The script that first showed the bug says to follow the README's recipe. With the new one, and also comparing the kept result, it was right after all of 3,462 interrupts.

**A second attempt built that.** The library wrapped the application's signal handlers, and put the doubt back if one raised in the caller's frame at the instruction of the call. The old recipe was then right after all of 3,722 interrupts.
With one function of the application's between the caller and `execute`, it was wrong 3 times in 3,446. So that only moves the window, and it would also hide the application's handlers from `signal.getsignal`, by which `asyncio.run` decides how to treat Ctrl-C. It was not kept.
