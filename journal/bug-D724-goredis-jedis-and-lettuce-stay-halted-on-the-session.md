# D724. go-redis, Jedis and Lettuce stay halted on the session port

**Open.**
