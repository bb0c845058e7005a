# B118. A library's `publish` counts nobody once it has routes

An independent check of the libraries found it.

**How it showed.** With one subscriber at the only gateway, `session.publish` gave 1, and then 0 for ever, though every message arrived.

**Cause.** The library sent it straight to the channel's worker, which counted the subscribers at its own cluster ports.

**Fix.** A token's command at its own worker's port counts the whole cluster's subscribers, since the worker cannot know which gateway the application uses.
Keeping `PUBLISH` off the routes would have left transactions and scripts wrong.

**Test.** `a_chains_publish_counts_its_gateways_subscribers_and_a_routed_tokens_counts_all`.
