# B11. Two refusals by one gateway count as one from each of two

**How it showed.** With one gateway refusing retries and the other unable to answer, Python and TypeScript said that a command had not run though it
had, or ended a sound session in a final doubt.

**Cause.** A retry counted refusals, and not the gateways that gave them.

**Fix.** The count of B8c. "Not run" needs a refusal from every gateway, and none of those may be `BADTOKEN`.

**Test.** The shared scenario `test_one_gateway_that_refuses_a_retry_again_and_again_does_not_settle_it`.

**Cost.** After a broken connection, a misspelt command stays in doubt for as long as any gateway is down.

**An independent attempt to break it.** By reading, both libraries key their refusals by gateway in every loop, and it found nothing.
