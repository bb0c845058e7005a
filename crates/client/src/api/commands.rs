//! A method for each command that a session can run. `docs/commands.md` describes the commands.
//!
//! A method has its command's name. Where a command has several forms, the others have a suffix:
//! `_many` takes several elements, `_count` returns several, and `_with` takes the command's
//! options as the manual spells them. Members of a sorted set come with their scores.

use std::time::Duration;

use tidemark_command::Reply;

use super::Session;
use super::args::{Arg, Args, Counted, CountedPairs, End, Place, Scores};
use super::replies::{Pending, Typed};

type Value = Vec<u8>;
type Values = Vec<Value>;
type Scored = Vec<(Value, f64)>;
/// Each entry of a stream with its id. One that has been deleted has no fields.
type Entries = Vec<(String, Vec<(Value, Value)>)>;

/// A parameter with no type is one [`Arg`].
macro_rules! commands {
    (@type) => { impl Arg };
    (@type $type:ty) => { $type };
    ($(
        $(#[$attribute:meta])*
        fn $method:ident($($parameter:ident $(: $type:ty)?),*) -> $reply:ty
            = $name:literal $(, $argument:expr)*;
    )+) => {
        impl Session {$(
            #[doc = concat!("`", $name, "`.")]
            $(#[$attribute])*
            #[inline]
            pub fn $method(
                &mut self,
                $($parameter: commands!(@type $($type)?)),*
            ) -> Typed<impl Pending, $reply> {
                Typed::new(self.send(($name, $($argument),*)))
            }
        )+}
    };
}

// Strings and counters
commands! {
    fn get(key) -> Option<Value> = "GET", key;
    fn set(key, value) -> () = "SET", key, value;
    /// With a time to live, in whole milliseconds.
    fn set_for(key, value, ttl: Duration) -> () = "SET", key, value, "PX", ttl.as_millis();
    /// Sets it only if its value is `old`, and returns whether it was.
    fn set_if_eq(key, value, old) -> bool = "SET", key, value, "IFEQ", old;
    /// Returns whether it was set. With `GET`, use [`to`](Typed::to).
    ///
    /// ```no_run
    /// # async fn lock(session: &mut tidemark_client::Session) -> Result<(), tidemark_client::Error> {
    /// let is_ours = session.set_with("lock:{ann}", "server-7", ("NX", "PX", 5000)).await?;
    /// # Ok(()) }
    /// ```
    fn set_with(key, value, options: impl Args) -> bool = "SET", key, value, options;
    /// Returns whether it was set.
    fn setnx(key, value) -> bool = "SETNX", key, value;
    fn setex(key, seconds: u64, value) -> () = "SETEX", key, seconds, value;
    fn psetex(key, milliseconds: u64, value) -> () = "PSETEX", key, milliseconds, value;
    fn getset(key, value) -> Option<Value> = "GETSET", key, value;
    fn getdel(key) -> Option<Value> = "GETDEL", key;
    /// Returns whether it had that value, and so was deleted.
    fn delifeq(key, value) -> bool = "DELIFEQ", key, value;
    /// The expiry is such as `("EX", 60)` or `"PERSIST"`.
    fn getex(key, expiry: impl Args) -> Option<Value> = "GETEX", key, expiry;
    fn mget(keys: impl Args) -> Vec<Option<Value>> = "MGET", keys;
    /// Takes a map, or pairs of key and value.
    fn mset(pairs: impl Args) -> () = "MSET", pairs;
    /// Returns whether they were set.
    fn msetnx(pairs: impl Args) -> bool = "MSETNX", pairs;
    /// The options are such as `("NX", "EX", 60)`. Returns whether they were set.
    fn msetex(pairs: impl Args, options: impl Args) -> bool = "MSETEX", CountedPairs(pairs), options;
    fn strlen(key) -> i64 = "STRLEN", key;
    /// Returns the new length.
    fn append(key, value) -> i64 = "APPEND", key, value;
    fn getrange(key, start: i64, end: i64) -> Value = "GETRANGE", key, start, end;
    fn substr(key, start: i64, end: i64) -> Value = "SUBSTR", key, start, end;
    /// Returns the new length.
    fn setrange(key, offset: u64, value) -> i64 = "SETRANGE", key, offset, value;
    /// Returns the new value, as do the other commands on counters.
    fn incr(key) -> i64 = "INCR", key;
    fn decr(key) -> i64 = "DECR", key;
    fn incrby(key, by: i64) -> i64 = "INCRBY", key, by;
    fn decrby(key, by: i64) -> i64 = "DECRBY", key, by;
    fn incrbyfloat(key, by: f64) -> f64 = "INCRBYFLOAT", key, by;
    /// Returns the new balance, or fails with [`Insufficient`](super::Error::Insufficient).
    fn debit(key, amount: u64) -> i64 = "DEBIT", key, amount;
}

// Hashes
commands! {
    /// Returns whether the field is new.
    fn hset(key, field, value) -> bool = "HSET", key, field, value;
    /// Takes a map, or pairs of field and value. Returns how many are new.
    fn hset_many(key, pairs: impl Args) -> i64 = "HSET", key, pairs;
    fn hmset(key, pairs: impl Args) -> () = "HMSET", key, pairs;
    /// Returns whether it was set.
    fn hsetnx(key, field, value) -> bool = "HSETNX", key, field, value;
    fn hget(key, field) -> Option<Value> = "HGET", key, field;
    fn hmget(key, fields: impl Args) -> Vec<Option<Value>> = "HMGET", key, fields;
    fn hgetall(key) -> Vec<(Value, Value)> = "HGETALL", key;
    fn hkeys(key) -> Values = "HKEYS", key;
    fn hvals(key) -> Values = "HVALS", key;
    fn hlen(key) -> i64 = "HLEN", key;
    fn hexists(key, field) -> bool = "HEXISTS", key, field;
    fn hstrlen(key, field) -> i64 = "HSTRLEN", key, field;
    /// Returns how many existed.
    fn hdel(key, fields: impl Args) -> i64 = "HDEL", key, fields;
    fn hincrby(key, field, by: i64) -> i64 = "HINCRBY", key, field, by;
    fn hincrbyfloat(key, field, by: f64) -> f64 = "HINCRBYFLOAT", key, field, by;
    /// As [`debit`](Self::debit), for a field of a hash.
    fn hdebit(key, field, amount: u64) -> i64 = "HDEBIT", key, field, amount;
    fn hrandfield(key) -> Option<Value> = "HRANDFIELD", key;
    /// With their values. A negative count allows repeats.
    fn hrandfield_count(key, count: i64) -> Vec<(Value, Value)>
        = "HRANDFIELD", key, count, "WITHVALUES";
    /// Returns the next cursor, which is 0 at the end. The options are `()` or such as `("COUNT", 100)`.
    fn hscan(key, cursor: u64, options: impl Args) -> (u64, Vec<(Value, Value)>)
        = "HSCAN", key, cursor, options;
}

// Lists
commands! {
    /// Returns the new length, as do the other commands that push.
    fn lpush(key, elements: impl Args) -> i64 = "LPUSH", key, elements;
    fn rpush(key, elements: impl Args) -> i64 = "RPUSH", key, elements;
    fn lpushx(key, elements: impl Args) -> i64 = "LPUSHX", key, elements;
    fn rpushx(key, elements: impl Args) -> i64 = "RPUSHX", key, elements;
    fn lpop(key) -> Option<Value> = "LPOP", key;
    fn lpop_count(key, count: u64) -> Values = "LPOP", key, count;
    fn rpop(key) -> Option<Value> = "RPOP", key;
    fn rpop_count(key, count: u64) -> Values = "RPOP", key, count;
    /// Returns the first key that has any elements, and those taken from it.
    fn lmpop(keys: impl Args, end: End, count: u64) -> Option<(Value, Values)>
        = "LMPOP", Counted(keys), end, "COUNT", count;
    fn lmove(source, destination, from: End, to: End) -> Option<Value>
        = "LMOVE", source, destination, from, to;
    fn rpoplpush(source, destination) -> Option<Value> = "RPOPLPUSH", source, destination;
    fn llen(key) -> i64 = "LLEN", key;
    /// Elements `start..=stop`. A negative index counts from the end.
    fn lrange(key, start: i64, stop: i64) -> Values = "LRANGE", key, start, stop;
    fn lindex(key, index: i64) -> Option<Value> = "LINDEX", key, index;
    fn lpos(key, element) -> Option<i64> = "LPOS", key, element;
    /// A count of 0 finds all. The options are `()` or such as `("RANK", -1)`.
    fn lpos_count(key, element, count: u64, options: impl Args) -> Vec<i64>
        = "LPOS", key, element, "COUNT", count, options;
    fn lset(key, index: i64, element) -> () = "LSET", key, index, element;
    fn ltrim(key, start: i64, stop: i64) -> () = "LTRIM", key, start, stop;
    /// Returns the new length, 0 if there is no list, or -1 if it lacks the pivot.
    fn linsert(key, place: Place, pivot, element) -> i64 = "LINSERT", key, place, pivot, element;
    /// Returns how many were removed.
    fn lrem(key, count: i64, element) -> i64 = "LREM", key, count, element;
}

// Sets
commands! {
    /// Returns how many are new.
    fn sadd(key, members: impl Args) -> i64 = "SADD", key, members;
    /// Returns how many were there.
    fn srem(key, members: impl Args) -> i64 = "SREM", key, members;
    fn scard(key) -> i64 = "SCARD", key;
    fn sismember(key, member) -> bool = "SISMEMBER", key, member;
    fn smismember(key, members: impl Args) -> Vec<bool> = "SMISMEMBER", key, members;
    fn smembers(key) -> Values = "SMEMBERS", key;
    fn spop(key) -> Option<Value> = "SPOP", key;
    fn spop_count(key, count: u64) -> Values = "SPOP", key, count;
    fn srandmember(key) -> Option<Value> = "SRANDMEMBER", key;
    /// A negative count allows repeats.
    fn srandmember_count(key, count: i64) -> Values = "SRANDMEMBER", key, count;
    /// Returns whether the source had it.
    fn smove(source, destination, member) -> bool = "SMOVE", source, destination, member;
    fn sinter(keys: impl Args) -> Values = "SINTER", keys;
    fn sunion(keys: impl Args) -> Values = "SUNION", keys;
    fn sdiff(keys: impl Args) -> Values = "SDIFF", keys;
    /// Returns the size of the result, as do the other commands that store one.
    fn sinterstore(destination, keys: impl Args) -> i64 = "SINTERSTORE", destination, keys;
    fn sunionstore(destination, keys: impl Args) -> i64 = "SUNIONSTORE", destination, keys;
    fn sdiffstore(destination, keys: impl Args) -> i64 = "SDIFFSTORE", destination, keys;
    /// A limit of 0 is none.
    fn sintercard(keys: impl Args, limit: u64) -> i64 = "SINTERCARD", Counted(keys), "LIMIT", limit;
    /// As [`hscan`](Self::hscan).
    fn sscan(key, cursor: u64, options: impl Args) -> (u64, Values) = "SSCAN", key, cursor, options;
}

// Sorted sets
commands! {
    /// Returns whether the member is new.
    fn zadd(key, score: f64, member) -> bool = "ZADD", key, score, member;
    /// Takes pairs of score and member. Returns how many are new.
    fn zadd_many(key, pairs: impl Args) -> i64 = "ZADD", key, pairs;
    /// The options are such as `("GT", "CH")`. With `INCR`, use [`to`](Typed::to).
    fn zadd_with(key, options: impl Args, pairs: impl Args) -> i64 = "ZADD", key, options, pairs;
    /// Returns the new score.
    fn zincrby(key, by: f64, member) -> f64 = "ZINCRBY", key, by, member;
    /// Returns how many were there.
    fn zrem(key, members: impl Args) -> i64 = "ZREM", key, members;
    fn zcard(key) -> i64 = "ZCARD", key;
    fn zscore(key, member) -> Option<f64> = "ZSCORE", key, member;
    fn zmscore(key, members: impl Args) -> Vec<Option<f64>> = "ZMSCORE", key, members;
    /// The lowest score has rank 0.
    fn zrank(key, member) -> Option<i64> = "ZRANK", key, member;
    /// The highest score has rank 0.
    fn zrevrank(key, member) -> Option<i64> = "ZREVRANK", key, member;
    fn zrank_withscore(key, member) -> Option<(i64, f64)> = "ZRANK", key, member, "WITHSCORE";
    fn zrevrank_withscore(key, member) -> Option<(i64, f64)> = "ZREVRANK", key, member, "WITHSCORE";
    fn zpopmin(key, count: u64) -> Scored = "ZPOPMIN", key, count;
    fn zpopmax(key, count: u64) -> Scored = "ZPOPMAX", key, count;
    /// Returns the first key that has any members, and those taken from it.
    fn zmpop(keys: impl Args, scores: Scores, count: u64) -> Option<(Value, Scored)>
        = "ZMPOP", Counted(keys), scores, "COUNT", count;
    fn zrandmember(key) -> Option<Value> = "ZRANDMEMBER", key;
    /// A negative count allows repeats.
    fn zrandmember_count(key, count: i64) -> Scored = "ZRANDMEMBER", key, count, "WITHSCORES";
    /// As [`hscan`](Self::hscan).
    fn zscan(key, cursor: u64, options: impl Args) -> (u64, Scored) = "ZSCAN", key, cursor, options;

    /// Ranks `start..=stop`, lowest score first.
    fn zrange(key, start: i64, stop: i64) -> Scored = "ZRANGE", key, start, stop, "WITHSCORES";
    /// The options are such as `("BYSCORE", "REV", "LIMIT", 0, 10)`, and not `BYLEX`.
    fn zrange_with(key, start, stop, options: impl Args) -> Scored
        = "ZRANGE", key, start, stop, options, "WITHSCORES";
    /// Ranks `start..=stop`, highest score first.
    fn zrevrange(key, start: i64, stop: i64) -> Scored = "ZREVRANGE", key, start, stop, "WITHSCORES";
    /// A bound is a number, or text such as `"(5"` or `"-inf"`.
    fn zrangebyscore(key, min, max) -> Scored = "ZRANGEBYSCORE", key, min, max, "WITHSCORES";
    fn zrevrangebyscore(key, max, min) -> Scored = "ZREVRANGEBYSCORE", key, max, min, "WITHSCORES";
    /// A bound is such as `"[a"`, `"(a"`, `"-"` or `"+"`.
    fn zrangebylex(key, min, max) -> Values = "ZRANGEBYLEX", key, min, max;
    fn zrevrangebylex(key, max, min) -> Values = "ZREVRANGEBYLEX", key, max, min;
    fn zrangestore(destination, key, start, stop, options: impl Args) -> i64
        = "ZRANGESTORE", destination, key, start, stop, options;
    fn zcount(key, min, max) -> i64 = "ZCOUNT", key, min, max;
    fn zlexcount(key, min, max) -> i64 = "ZLEXCOUNT", key, min, max;
    /// Returns how many were removed, as do the next two.
    fn zremrangebyrank(key, start: i64, stop: i64) -> i64 = "ZREMRANGEBYRANK", key, start, stop;
    fn zremrangebyscore(key, min, max) -> i64 = "ZREMRANGEBYSCORE", key, min, max;
    fn zremrangebylex(key, min, max) -> i64 = "ZREMRANGEBYLEX", key, min, max;

    /// The options are `()` or such as `("WEIGHTS", [1, 2], "AGGREGATE", "MAX")`.
    fn zunion(keys: impl Args, options: impl Args) -> Scored
        = "ZUNION", Counted(keys), options, "WITHSCORES";
    fn zinter(keys: impl Args, options: impl Args) -> Scored
        = "ZINTER", Counted(keys), options, "WITHSCORES";
    fn zdiff(keys: impl Args) -> Scored = "ZDIFF", Counted(keys), "WITHSCORES";
    fn zunionstore(destination, keys: impl Args, options: impl Args) -> i64
        = "ZUNIONSTORE", destination, Counted(keys), options;
    fn zinterstore(destination, keys: impl Args, options: impl Args) -> i64
        = "ZINTERSTORE", destination, Counted(keys), options;
    fn zdiffstore(destination, keys: impl Args) -> i64 = "ZDIFFSTORE", destination, Counted(keys);
    /// A limit of 0 is none.
    fn zintercard(keys: impl Args, limit: u64) -> i64 = "ZINTERCARD", Counted(keys), "LIMIT", limit;
}

// Expiry and keys
commands! {
    /// Returns whether the key exists.
    fn expire(key, ttl: Duration) -> bool = "PEXPIRE", key, ttl.as_millis();
    /// The condition is `()`, `"NX"`, `"XX"`, `"GT"` or `"LT"`. Returns whether the deadline was set,
    /// as do the next three.
    fn expire_with(key, seconds: i64, condition: impl Args) -> bool = "EXPIRE", key, seconds, condition;
    fn pexpire(key, milliseconds: i64) -> bool = "PEXPIRE", key, milliseconds;
    fn expireat(key, unix_seconds: i64) -> bool = "EXPIREAT", key, unix_seconds;
    fn pexpireat(key, unix_milliseconds: i64) -> bool = "PEXPIREAT", key, unix_milliseconds;
    /// Returns whether it had a deadline.
    fn persist(key) -> bool = "PERSIST", key;
    /// Returns -1 if it has no deadline and -2 if it does not exist, as do the next three.
    fn ttl(key) -> i64 = "TTL", key;
    fn pttl(key) -> i64 = "PTTL", key;
    fn expiretime(key) -> i64 = "EXPIRETIME", key;
    fn pexpiretime(key) -> i64 = "PEXPIRETIME", key;

    /// Returns whether it existed.
    fn del(key) -> bool = "DEL", key;
    /// Returns how many existed, as do `unlink`, `exists_many` and `touch`.
    fn del_many(keys: impl Args) -> i64 = "DEL", keys;
    fn unlink(keys: impl Args) -> i64 = "UNLINK", keys;
    fn exists(key) -> bool = "EXISTS", key;
    fn exists_many(keys: impl Args) -> i64 = "EXISTS", keys;
    fn touch(keys: impl Args) -> i64 = "TOUCH", keys;
    fn r#type(key) -> String = "TYPE", key;
    fn rename(key, new_key) -> () = "RENAME", key, new_key;
    /// Returns whether it was renamed.
    fn renamenx(key, new_key) -> bool = "RENAMENX", key, new_key;
    /// Returns whether it was copied.
    fn copy(key, new_key, replace: bool) -> bool = "COPY", key, new_key, replace.then_some("REPLACE");
    fn ping() -> () = "PING";
    /// Subscribers get the message once it is committed.
    fn publish(channel, message) -> u64 = "PUBLISH", channel, message;
    fn spublish(channel, message) -> u64 = "SPUBLISH", channel, message;
    fn echo(message) -> Value = "ECHO", message;
    /// Seconds and microseconds, by the clock of some shard's machine.
    fn time() -> (u64, u32) = "TIME";
    fn memory_usage(key) -> Option<u64> = "MEMORY", "USAGE", key;
    fn object_encoding(key) -> Option<String> = "OBJECT", "ENCODING", key;
    /// The options are such as `("BY", "level:*", "DESC")`. With `STORE`, use [`to`](Typed::to).
    fn sort(key, options: impl Args) -> Vec<Option<Value>> = "SORT", key, options;
    fn sort_ro(key, options: impl Args) -> Vec<Option<Value>> = "SORT_RO", key, options;
    fn lcs(key, other) -> Value = "LCS", key, other;
}

// Expiry of hash fields
commands! {
    /// The condition is `()` or such as `"GT"`. For each field it returns 1, or 2 if the time has passed
    /// and it was removed, 0 if the condition failed, or -2 if it does not exist. So do the next three.
    fn hexpire(key, seconds: i64, condition: impl Args, fields: impl Args) -> Vec<i64>
        = "HEXPIRE", key, seconds, condition, "FIELDS", Counted(fields);
    fn hpexpire(key, milliseconds: i64, condition: impl Args, fields: impl Args) -> Vec<i64>
        = "HPEXPIRE", key, milliseconds, condition, "FIELDS", Counted(fields);
    fn hexpireat(key, unix_seconds: i64, condition: impl Args, fields: impl Args) -> Vec<i64>
        = "HEXPIREAT", key, unix_seconds, condition, "FIELDS", Counted(fields);
    fn hpexpireat(key, unix_milliseconds: i64, condition: impl Args, fields: impl Args) -> Vec<i64>
        = "HPEXPIREAT", key, unix_milliseconds, condition, "FIELDS", Counted(fields);
    /// Returns -1 for a field that has no deadline and -2 for one that does not exist, as do the next four.
    fn hpersist(key, fields: impl Args) -> Vec<i64> = "HPERSIST", key, "FIELDS", Counted(fields);
    fn httl(key, fields: impl Args) -> Vec<i64> = "HTTL", key, "FIELDS", Counted(fields);
    fn hpttl(key, fields: impl Args) -> Vec<i64> = "HPTTL", key, "FIELDS", Counted(fields);
    fn hexpiretime(key, fields: impl Args) -> Vec<i64> = "HEXPIRETIME", key, "FIELDS", Counted(fields);
    fn hpexpiretime(key, fields: impl Args) -> Vec<i64> = "HPEXPIRETIME", key, "FIELDS", Counted(fields);
    /// The expiry is such as `("EX", 60)` or `"PERSIST"`.
    fn hgetex(key, expiry: impl Args, fields: impl Args) -> Vec<Option<Value>>
        = "HGETEX", key, expiry, "FIELDS", Counted(fields);
    /// The options are such as `("FNX", "EX", 60)`. Returns whether the fields were set.
    fn hsetex(key, options: impl Args, pairs: impl Args) -> bool = "HSETEX", key, options, "FIELDS", CountedPairs(pairs);
    fn hgetdel(key, fields: impl Args) -> Vec<Option<Value>> = "HGETDEL", key, "FIELDS", Counted(fields);
}

// Scripts
commands! {
    /// Use [`to`](Typed::to) for the type that the script returns.
    ///
    /// ```no_run
    /// # async fn unlock(session: &mut tidemark_client::Session) -> Result<(), tidemark_client::Error> {
    /// let script = "return redis.call('GET', KEYS[1]) == ARGV[1] and redis.call('DEL', KEYS[1])";
    /// let was_ours: bool = session.eval(script, "lock:{ann}", "server-7").to().await?;
    /// # Ok(()) }
    /// ```
    fn eval(script, keys: impl Args, args: impl Args) -> Reply = "EVAL", script, Counted(keys), args;
    fn eval_ro(script, keys: impl Args, args: impl Args) -> Reply = "EVAL_RO", script, Counted(keys), args;
    fn evalsha(sha1, keys: impl Args, args: impl Args) -> Reply = "EVALSHA", sha1, Counted(keys), args;
    fn evalsha_ro(sha1, keys: impl Args, args: impl Args) -> Reply = "EVALSHA_RO", sha1, Counted(keys), args;
    fn fcall(name, keys: impl Args, args: impl Args) -> Reply = "FCALL", name, Counted(keys), args;
    fn fcall_ro(name, keys: impl Args, args: impl Args) -> Reply = "FCALL_RO", name, Counted(keys), args;
}

// Streams
commands! {
    /// Takes a map, or pairs of field and value. Returns the entry's id.
    fn xadd(key, pairs: impl Args) -> String = "XADD", key, "*", pairs;
    /// The options are `()` or such as `("MAXLEN", "~", 1000)`, and the id may be `"*"`.
    fn xadd_with(key, options: impl Args, id, pairs: impl Args) -> Option<String> = "XADD", key, options, id, pairs;
    /// The threshold is such as `("MAXLEN", 1000)`. Returns how many were removed, as does `xdel`.
    fn xtrim(key, threshold: impl Args) -> i64 = "XTRIM", key, threshold;
    fn xdel(key, ids: impl Args) -> i64 = "XDEL", key, ids;
    fn xlen(key) -> i64 = "XLEN", key;
    /// A bound is an id, `"-"` or `"+"`.
    fn xrange(key, start, end, count: u64) -> Entries = "XRANGE", key, start, end, "COUNT", count;
    fn xrevrange(key, end, start, count: u64) -> Entries = "XREVRANGE", key, end, start, "COUNT", count;
    /// Returns each key that has entries after its id. A count of 0 is no limit.
    fn xread(keys: impl Args, ids: impl Args, count: u64) -> Vec<(Value, Entries)>
        = "XREAD", "COUNT", count, "STREAMS", keys, ids;
    fn xsetid(key, id) -> () = "XSETID", key, id;
    /// Makes the stream too, if there is none. The group will read what comes after the id, or `"$"`.
    fn xgroup_create(key, group, id) -> () = "XGROUP", "CREATE", key, group, id, "MKSTREAM";
    fn xgroup_setid(key, group, id) -> () = "XGROUP", "SETID", key, group, id;
    /// Returns whether the consumer is new.
    fn xgroup_createconsumer(key, group, consumer) -> bool = "XGROUP", "CREATECONSUMER", key, group, consumer;
    /// Returns how many entries it had pending.
    fn xgroup_delconsumer(key, group, consumer) -> i64 = "XGROUP", "DELCONSUMER", key, group, consumer;
    /// Returns whether there was such a group.
    fn xgroup_destroy(key, group) -> bool = "XGROUP", "DESTROY", key, group;
    /// As [`xread`](Self::xread). The id `">"` asks for entries that nobody has been given.
    fn xreadgroup(group, consumer, keys: impl Args, ids: impl Args, count: u64) -> Vec<(Value, Entries)>
        = "XREADGROUP", "GROUP", group, consumer, "COUNT", count, "STREAMS", keys, ids;
    /// Returns how many were pending.
    fn xack(key, group, ids: impl Args) -> i64 = "XACK", key, group, ids;
    /// Each id with its consumer, the milliseconds since it was delivered, and how often it has been.
    fn xpending(key, group, start, end, count: u64) -> Vec<(String, Value, u64, u64)>
        = "XPENDING", key, group, start, end, count;
    fn xclaim(key, group, consumer, min_idle: Duration, ids: impl Args) -> Entries
        = "XCLAIM", key, group, consumer, min_idle.as_millis(), ids;
    /// Returns the id to go on from, what it claimed, and the ids that it found to be deleted.
    fn xautoclaim(key, group, consumer, min_idle: Duration, start) -> (String, Entries, Vec<String>)
        = "XAUTOCLAIM", key, group, consumer, min_idle.as_millis(), start;
    fn xinfo_stream(key) -> Vec<(String, Reply)> = "XINFO", "STREAM", key;
    fn xinfo_groups(key) -> Vec<Vec<(String, Reply)>> = "XINFO", "GROUPS", key;
    fn xinfo_consumers(key, group) -> Vec<Vec<(String, Reply)>> = "XINFO", "CONSUMERS", key, group;
}

// Bitmaps and HyperLogLog
commands! {
    /// Returns what the bit was.
    fn setbit(key, offset: u64, is_set: bool) -> bool = "SETBIT", key, offset, u32::from(is_set);
    fn getbit(key, offset: u64) -> bool = "GETBIT", key, offset;
    /// The range is `()` or such as `(0, 99, "BIT")`.
    fn bitcount(key, range: impl Args) -> i64 = "BITCOUNT", key, range;
    fn bitpos(key, is_set: bool, range: impl Args) -> i64 = "BITPOS", key, u32::from(is_set), range;
    /// The operation is `"AND"`, `"OR"`, `"XOR"` or `"NOT"`. Returns the result's length.
    fn bitop(operation, destination, keys: impl Args) -> i64 = "BITOP", operation, destination, keys;
    /// The steps are such as `("INCRBY", "u8", 0, 1)`.
    fn bitfield(key, steps: impl Args) -> Vec<Option<i64>> = "BITFIELD", key, steps;
    fn bitfield_ro(key, steps: impl Args) -> Vec<i64> = "BITFIELD_RO", key, steps;
    /// Returns whether the estimate may have changed.
    fn pfadd(key, elements: impl Args) -> bool = "PFADD", key, elements;
    fn pfcount(keys: impl Args) -> i64 = "PFCOUNT", keys;
    fn pfmerge(destination, keys: impl Args) -> () = "PFMERGE", destination, keys;
}

// Places
commands! {
    /// Returns whether the member is new.
    fn geoadd(key, longitude: f64, latitude: f64, member) -> bool = "GEOADD", key, longitude, latitude, member;
    /// Each one's longitude and latitude.
    fn geopos(key, members: impl Args) -> Vec<Option<(f64, f64)>> = "GEOPOS", key, members;
    fn geohash(key, members: impl Args) -> Vec<Option<String>> = "GEOHASH", key, members;
    /// In metres.
    fn geodist(key, member, other) -> Option<f64> = "GEODIST", key, member, other;
    /// The query is such as `("FROMMEMBER", "ann", "BYRADIUS", 5, "KM", "ASC")`. With `WITHDIST` and
    /// the like, use [`to`](Typed::to).
    fn geosearch(key, query: impl Args) -> Values = "GEOSEARCH", key, query;
    fn geosearchstore(destination, key, query: impl Args) -> i64 = "GEOSEARCHSTORE", destination, key, query;
    /// The query is such as `(13.4, 38.1, 5, "KM")`. This and the next three are older forms of `geosearch`.
    fn georadius(key, query: impl Args) -> Values = "GEORADIUS", key, query;
    fn georadius_ro(key, query: impl Args) -> Values = "GEORADIUS_RO", key, query;
    fn georadiusbymember(key, member, query: impl Args) -> Values = "GEORADIUSBYMEMBER", key, member, query;
    fn georadiusbymember_ro(key, member, query: impl Args) -> Values = "GEORADIUSBYMEMBER_RO", key, member, query;
}
