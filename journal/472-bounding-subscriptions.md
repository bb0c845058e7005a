# 472. Bounding subscriptions

**Problem.** Every worker holds every subscription, and a publisher pays for matching all patterns. The only bound was on one gateway thread's bytes: D164, E155.

| Option | Verdict |
| --- | --- |
| Bound a pattern's length | Many short ones cost as much |
| Bound each gateway thread | The sum grows with the cluster |
| Match at the subscriber's gateway | Every message would go to every gateway, and `PUBLISH` could not count |
| Disconnect subscribers when matching takes too long | A publisher with long channel names could then disconnect them |
| Have workers refuse | Chosen. They see the whole cluster's subscriptions, and a subscription already waits for each to confirm it |

A worker names the refused subscriptions in its confirmation. The gateway undoes the whole command, and gives an error in place of its replies.
If later replies have counted those subscriptions, it gives the error and closes the connection.

One bound on all patterns would have refused a pattern for each player, which is ordinary. So a channel skips the patterns whose literal prefix it lacks. They are sorted already, and need no index.
With 200,000 such, a `PUBLISH` costs under 50,000 units. Only patterns that share a prefix are weighed, by a bound on their steps for each byte of a channel.

**Cost.** The cluster takes about 2,000 simple patterns that begin with `*`. One client can use that room up, and make each `PUBLISH` cost about 2 ms.
A transaction of some hundreds of them, or a channel name of several KB, is then still too much work. A lower bound would refuse more programs that work today.
