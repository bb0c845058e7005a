# D711. A follower that lags makes a failover slower than a load

**Open.**
