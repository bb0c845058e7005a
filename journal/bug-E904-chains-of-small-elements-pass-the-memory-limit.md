# E904. Chains of small elements that delete one key pass the memory limit

**Fixed.** It was the rest of E801, and an independent tester of this round's fixes found it.

- **How it showed.** Each of many open chains deleted one large key and made a set of 20,000 short members. A worker with a limit of 32 MiB ended with 101.
- **Cause.** The deletion still cancelled the set's growth. That left only the command's bytes reserved, and a set takes three times as much.
- **Fix.** A check measures each step, and reserves the sum of their own growths. A step that can add data still counts as at least its bytes.
- **Cost.** A chain that deletes a key and builds it again reserves the new one's whole size while it is open.
- **Test.** `a_chain_reserves_what_small_elements_take_whatever_it_frees`.
