# E158. Checking one large chain holds a worker for seconds

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e.

**How it showed.** A chain of 16 commands with a million keys each kept its worker from answering for 2.9 s.

**Cause.** Each command's arguments were tried up to eight times, with 100 units of work for each byte, and nothing bounded the sum.

**Fix.** Only a chain's first 64 KiB are tried so. The rest is left to the check of [370](370-checking-a-chain-first.md), which has one request's bound. A bad argument there still refuses the chain whole, but takes a number.

**Test.** The worker's `checking_the_largest_chain_takes_no_more_work_than_one_request_may` counts the work. It replaced a case that went by the clock.
