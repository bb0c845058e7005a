# E725. In an outage, each pipelined chain takes another 0.75 s

**Fixed.** An independent tester of the gateway found it.

- **How it showed:** 20 pipelined chains for a shard that was down were answered over 17 s, and a read of a sound shard waited behind them. Cluster-wide commands did the same.
- **Cause:** each ran alone, and got its own quarter of a timeout. Only commands for one shard asked whether that shard had just let another time out.
- **Fix:** chains, split commands and sweeps ask that of all their shards. After a timeout, a shard that is out of service counts too, since a chain cannot tell which of its shards held it up.
- **Test:** the case of E725.
