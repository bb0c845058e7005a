# B8c. The first `BADTOKEN` is believed, though that gateway's clock is wrong

**How it showed.** A trade gave up with its debit committed, because its credit met a gateway whose clock was two days ahead. A sound gateway was
never asked.

**Cause.** Only a retry asked the other gateways. A first attempt, a wait, an acknowledgement and a resume believed one, in both Python and
TypeScript.

**Fix.** Every call counts refusals by gateway. A token is bad once all have said so, or when most have and the call's time has run out. Otherwise the
call is unavailable. After a gateway's first refusal the next is asked, even with no patience.

**Test.** The shared scenario `test_one_gateway_that_calls_the_token_bad_is_not_believed`.

**Cost.** A token that really is bad takes one request to each gateway. While a gateway is down it takes the whole of the call's patience, and while
half of them are down it gives `UnavailableError` and not `BadTokenError`.

**An independent attempt to break it.** It read both libraries' loops for calls with no patience, gateways that are down, and refusals of mixed kinds, and found no wrong answer. A client that is given one address, for a load balancer, has only one gateway to believe.
