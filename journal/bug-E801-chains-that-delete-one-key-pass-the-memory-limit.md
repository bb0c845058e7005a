# E801. Chains that delete the same key take a worker far past its memory

**Fixed.** An independent tester of the core found it in 0.4.0, from another tester's lead.

- **How it showed.** Many open chains each deleted one large key and wrote a key of their own. A worker with a limit of 16 MiB ended with 70.
- **Cause.** A check reserved its rehearsal's net growth, so every chain was credited with room that only the first would get.
- **Fix.** A check reserves at least the bytes of its steps that add data.
- **Cost.** A chain that replaces a value reserves its size while it is open.
- **Test.** `a_chain_reserves_what_it_adds_whatever_it_frees`.
