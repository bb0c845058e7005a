# 840. Followers: taking the load out of a failover

A shard whose worker or machine failed was loaded from its files, which took 0.9 to 1.4 s at 42 MB and 4.6 to 5.9 s at 440 MB.
A follower now keeps it in memory on a replica host. [The design](../docs/design.md#followers) has the rules.
