//! At least one use of each command.
//!
//! A capital is a key: a `S`tring, a `C`ounter, a `H`ash, a `L`ist, a s`E`t, a `Z`set, a stream `X`, a
//! HyperLogLog `P`, places `G`, or `K`, which is absent. `V` is a name or a value, and `F` a number.
//! What is in brackets comes `N` times, with `#` counting from 1.

use tidemark_command::SPECS;

const ROWS: &str = "\
get S; set S V; set K V ex 99; setnx K V; setex S 9 V; psetex S 9 V; getset S V; getdel S; delifeq S V; getex S ex 9
mget (S); mset (K,V); msetnx (K,V); msetex N (K,V) ex 9; strlen S; append S V; getrange S 0 -1; substr S 0 1
setrange S 5 V; incr C; decr C; incrby C 2; decrby C 2; incrbyfloat C F; lcs S C; debit C 1
hset H (V#,V); hmset H (n#,V); hsetnx H V V; hget H V; hmget H (V#); hgetall H; hkeys H; hvals H; hlen H; hexists H V
hstrlen H V1; hdel H (V#); hincrby H V 1; hincrbyfloat H V F; hdebit H V 0; hrandfield H N; hscan H 0 match *V count N
hexpire H 9 fields N (V#); hpexpire H 9 fields N (V1); hexpireat H 9 fields N (V#); hpexpireat H 9 fields N (V#)
hpersist H fields N (V#); httl H fields N (V#); hpttl H fields N (V#); hexpiretime H fields N (V#)
hpexpiretime H fields N (V#); hgetex H ex 9 fields N (V#); hsetex H ex 9 fields N (V#,V); hgetdel H fields N (n#)
lpush L (V); rpush L (V); lpushx L (V); rpushx L (V); lpop L N; rpop L N; lmpop N (L) left; lmove L K left left
rpoplpush L L; llen L; lrange L 0 -1; lindex L 1; lpos L V; lset L 1 V; ltrim L 1 -2; linsert L after V2 V; lrem L 0 V2
sadd E (V#); srem E (n#); scard E; sismember E V; smismember E (V#); smembers E; spop E N; srandmember E N; smove E K V1
sinter (E); sunion (E); sdiff (E); sinterstore K (E); sunionstore K (E); sdiffstore K E; sintercard N (E); sscan E 0
zadd Z (F,V1); zadd Z (#,n#); zincrby Z F V; zrem Z (n#); zcard Z; zscore Z V; zmscore Z (V#); zrank Z V1; zrevrank Z V1
zpopmin Z N; zpopmax Z N; zmpop N (Z) min; zrandmember Z N; zscan Z 0; zrange Z 0 -1 withscores; zrevrange Z 0 1
zrangebyscore Z F F; zrevrangebyscore Z F F; zrangebylex Z [V +; zrevrangebylex Z + [V; zrangestore K Z 0 -1
zcount Z F F; zlexcount Z - +; zremrangebyrank Z 0 N; zremrangebyscore Z F F; zremrangebylex Z - [V
zunion N (K) weights (F); zinter N (Z); zdiff N (Z); zunionstore K N (Z); zinterstore K N (Z); zdiffstore K 1 Z
zintercard N (Z); blpop (K) 0; brpop (L) 0; blmpop 0 N (K) left; blmove L K left left 0; brpoplpush L K 0
bzpopmin (K) 0; bzpopmax (Z) 0; bzmpop 0 N (Z) min; expire S 9; pexpire H 9; expireat L 9; pexpireat X 9; persist S
ttl S; pttl S; expiretime S; pexpiretime S; del (H); unlink (Z); exists (S); touch (S); type S; rename L K; renamenx S K
copy H K; copy X K; dbsize; keys *V; scan 0 match *V; randomkey; flushall; flushdb; ping V; echo V; time
exec; watch (K,W); unwatch; eval return(1) N (K); eval_ro return(1) 0 (V); evalsha V 0; evalsha_ro V 0; script exists (V)
fcall V 0; fcall_ro V 0; function list; xadd X * (V,V); xtrim X maxlen 1; xdel X (0-#); xdel X (#-1); xlen X
xrange X - +; xrevrange X + - count 1; xread streams (X) ($); xsetid X 99999; xgroup create X V 0 mkstream
xgroup createconsumer X read V; xgroup delconsumer X read c; xgroup destroy X read; xreadgroup group new V streams X >
xreadgroup group new c noack streams X >; xreadgroup group read V streams X 0; xreadgroup group read c streams X 0
xack X read (0-#); xack X read (#-1); xpending X read - + N; xclaim X new V 0 (#-1) force; xclaim X read V 999 (#-1)
xautoclaim X read V 0 0 count N; xinfo stream X full; setbit S 999 1; getbit S 9; bitcount S; bitpos S 0; bitop or K (S)
bitfield S (incrby,u8,#,1); bitfield_ro S (get,u8,0); pfadd P (V); pfcount (P); pfmerge K (P); geoadd G (F,F,V)
geopos G (V#); geohash G (V#); geodist G V1 V2; geosearch G fromlonlat F F byradius 999 km withcoord
geosearchstore K G frommember V1 bybox 999 999 km; georadius G F F F km; georadius_ro G F F 999 km asc withdist
georadiusbymember G V1 999 km store K; georadiusbymember_ro G V1 9 km; sort L by {t}* get {t}* store K; sort_ro E alpha
memory usage H; object encoding Z; slowlog get; hotkeys; commandstats; publish V V; spublish V V; pubsub numsub (V)";

pub fn rows() -> impl Iterator<Item = &'static str> {
    ROWS.split([';', '\n']).map(str::trim)
}

#[test]
fn every_command_has_a_row() {
    for spec in SPECS {
        assert!(rows().any(|row| row.split(' ').next() == Some(spec.name)), "{}", spec.name);
    }
}
