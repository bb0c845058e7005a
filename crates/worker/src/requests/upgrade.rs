//! What a worker refuses while some node still has an older build. That node may have to load any
//! shard, so nothing may be logged that it could not read.

use tidemark_command::Command;

use crate::import::Piece;
use crate::run::Run;

pub const REFUSAL: &str =
    "this command needs every node to be upgraded; `tidemark status` lists those that are not";

/// Listing the old commands, and not the new, means that a new one cannot be forgotten.
const COMMANDS_OF_FORMAT_6: &str = "\
    append copy dbsize debit decr decrby del echo exec exists expire expireat expiretime \
    flushall flushdb get getdel getex getrange getset hdebit hdel hexists hget hgetall \
    hincrby hincrbyfloat hkeys hlen hmget hmset hrandfield hscan hset hsetnx hstrlen hvals \
    incr incrby incrbyfloat keys lindex linsert llen lmove lmpop lpop lpos lpush lpushx \
    lrange lrem lset ltrim mget mset msetnx persist pexpire pexpireat pexpiretime ping \
    psetex pttl randomkey rename renamenx rpop rpoplpush rpush rpushx sadd scan scard sdiff \
    sdiffstore set setex setnx setrange sinter sintercard sinterstore sismember smembers \
    smismember smove spop srandmember srem sscan strlen substr sunion sunionstore touch ttl \
    type unlink zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard zinterstore \
    zlexcount zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex zrangebyscore \
    zrangestore zrank zrem zremrangebylex zremrangebyrank zremrangebyscore zrevrange \
    zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion zunionstore";

/// Whether a build of the oldest format would have run this request.
#[cold]
pub fn is_of_oldest_format(commands: &[u8]) -> bool {
    let is_old = |it: Command| COMMANDS_OF_FORMAT_6.split(' ').any(|name| name == it.spec().name);
    let is_all_old = |run: Run| run.commands().all(|it| is_old(it) && it.nested().all(is_old));
    Piece::decode(commands).is_some() || Run::parse(commands).is_ok_and(is_all_old)
}
