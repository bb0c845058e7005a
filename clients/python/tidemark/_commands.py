"""A method for each command that a session can run, with redis-py's arguments and replies.

They are redis-py's own. Each is first called on a stand-in that only notes the command, which the
session then runs. So none of redis-py's code comes between the end of a doubt and the caller.
"""

from collections.abc import Callable
from functools import wraps
from types import SimpleNamespace
from typing import Any, NamedTuple, TypeVar, cast

from redis import DataError, Redis
from redis.commands import CoreCommands
from redis.commands.core import BitFieldOperation

from ._errors import Command

F = TypeVar("F", bound=Callable[..., Any])


class Conversion(NamedTuple):
    """Which of redis-py's functions converts a reply, and what it is told, such as `withscores`."""

    name: str
    options: dict[str, Any]


class _Recorder(CoreCommands):
    def execute_command(self, name: str, *args: Any, **options: Any) -> tuple[Command, Conversion]:
        options.pop("keys", None)  # They are for redis-py's cache.
        # To redis-py, a subcommand is part of the name.
        return (*name.split(), *args), Conversion(name, options)


_RECORDER = _Recorder()


def _borrow(method: F, name: str | None = None) -> F:
    """With a name, the method is for that command, which takes the same arguments."""

    @wraps(method)
    def typed(self: "Commands", *args: Any, **kwargs: Any) -> Any:
        command, conversion = method(_RECORDER, *args, **kwargs)
        return self._execute((name or command[0], *command[1:]), conversion)

    return cast(F, typed)


class Commands:
    def _execute(self, command: Command, conversion: Conversion | None) -> Any:
        """With a conversion, the reply is what redis-py would give."""
        raise NotImplementedError

    def chain(self, *commands: Command) -> Any:
        """Runs writes on any shards, whole or not at all, and returns their replies, committed.

        Any DEBITs and HDEBITs must come first. If any command would fail, none stands, and its
        CommandError is raised. If a fault leaves the chain in part, NeedsRepairError is.
        """
        return self._execute_whole("CHAIN", commands)

    def chain_once(self, key: str | bytes, seconds: int, *commands: Command) -> Any:
        """Like chain, but it happens once, whichever sessions send it.

        Its outcome is kept in the key for so many seconds. Until then the same commands get that
        outcome and change nothing, and others raise the CommandError CONFLICT.
        """
        return self._execute_whole("CHAIN", commands, "ONCE", key, seconds)

    def transaction(self, *commands: Command) -> Any:
        """Runs commands on one slot as one operation, like MULTI and EXEC.

        It returns their replies. A command's own error is among them, and does not stop the others.
        """
        return self._execute_whole("TRANSACTION", commands)

    def _execute_whole(self, name: str, commands: tuple[Command, ...], *head: Any) -> Any:
        if any(isinstance(command, (str, bytes)) for command in commands):
            raise DataError(f"give each of a {name.lower()}'s commands as a tuple")
        words = (word for it in commands for word in (len(it), *it))
        return self._execute((name, *head, *words), None)

    def debit(self, name: str | bytes, amount: int) -> Any:
        """Subtracts and returns the new balance, or raises the CommandError INSUFFICIENT."""
        return self._execute(("DEBIT", name, amount), None)

    def hdebit(self, name: str | bytes, key: str | bytes, amount: int) -> Any:
        """As `debit`, for a field of a hash."""
        return self._execute(("HDEBIT", name, key, amount), None)

    def delifeq(self, name: str | bytes, value: str | bytes) -> Any:
        """Deletes a string if it has this value, and returns 1 if it did."""
        return self._execute(("DELIFEQ", name, value), None)

    def xsetid(self, name: str | bytes, id: str | bytes) -> Any:
        """Sets a stream's last id."""
        return self._execute(("XSETID", name, id), Conversion("XGROUP SETID", {}))

    def bitfield(self, key: str, default_overflow: str | None = None) -> BitFieldOperation:
        """Gathers steps, which its `execute` runs as one command."""
        runner = SimpleNamespace(execute_command=lambda *command: self._execute(command, None))
        return BitFieldOperation(cast(Redis, runner), key, default_overflow)

    get = _borrow(Redis.get)
    set = _borrow(Redis.set)
    setnx = _borrow(Redis.setnx)
    setex = _borrow(Redis.setex)
    psetex = _borrow(Redis.psetex)
    getset = _borrow(Redis.getset)
    getdel = _borrow(Redis.getdel)
    getex = _borrow(Redis.getex)
    mget = _borrow(Redis.mget)
    mset = _borrow(Redis.mset)
    if hasattr(Redis, "msetex"):  # Older releases of redis-py lack it.
        msetex = _borrow(Redis.msetex)
    msetnx = _borrow(Redis.msetnx)
    strlen = _borrow(Redis.strlen)
    append = _borrow(Redis.append)
    getrange = _borrow(Redis.getrange)
    substr = _borrow(Redis.substr)
    setrange = _borrow(Redis.setrange)
    incr = _borrow(Redis.incr)
    decr = _borrow(Redis.decr)
    incrby = _borrow(Redis.incrby)
    decrby = _borrow(Redis.decrby)
    incrbyfloat = _borrow(Redis.incrbyfloat)
    hset = _borrow(Redis.hset)
    hmset = _borrow(Redis.hmset)
    hsetnx = _borrow(Redis.hsetnx)
    hget = _borrow(Redis.hget)
    hmget = _borrow(Redis.hmget)
    hgetall = _borrow(Redis.hgetall)
    hkeys = _borrow(Redis.hkeys)
    hvals = _borrow(Redis.hvals)
    hlen = _borrow(Redis.hlen)
    hexists = _borrow(Redis.hexists)
    hstrlen = _borrow(Redis.hstrlen)
    hdel = _borrow(Redis.hdel)
    hincrby = _borrow(Redis.hincrby)
    hincrbyfloat = _borrow(Redis.hincrbyfloat)
    hexpire = _borrow(Redis.hexpire)
    hpexpire = _borrow(Redis.hpexpire)
    hexpireat = _borrow(Redis.hexpireat)
    hpexpireat = _borrow(Redis.hpexpireat)
    hpersist = _borrow(Redis.hpersist)
    httl = _borrow(Redis.httl)
    hpttl = _borrow(Redis.hpttl)
    hexpiretime = _borrow(Redis.hexpiretime)
    hpexpiretime = _borrow(Redis.hpexpiretime)
    hgetex = _borrow(Redis.hgetex)
    hsetex = _borrow(Redis.hsetex)
    hgetdel = _borrow(Redis.hgetdel)
    hrandfield = _borrow(Redis.hrandfield)
    hscan = _borrow(Redis.hscan)
    lpush = _borrow(Redis.lpush)
    rpush = _borrow(Redis.rpush)
    lpushx = _borrow(Redis.lpushx)
    rpushx = _borrow(Redis.rpushx)
    lpop = _borrow(Redis.lpop)
    rpop = _borrow(Redis.rpop)
    lmpop = _borrow(Redis.lmpop)
    lmove = _borrow(Redis.lmove)
    rpoplpush = _borrow(Redis.rpoplpush)
    llen = _borrow(Redis.llen)
    lrange = _borrow(Redis.lrange)
    lindex = _borrow(Redis.lindex)
    lpos = _borrow(Redis.lpos)
    lset = _borrow(Redis.lset)
    ltrim = _borrow(Redis.ltrim)
    linsert = _borrow(Redis.linsert)
    lrem = _borrow(Redis.lrem)
    sadd = _borrow(Redis.sadd)
    srem = _borrow(Redis.srem)
    scard = _borrow(Redis.scard)
    sismember = _borrow(Redis.sismember)
    smismember = _borrow(Redis.smismember)
    smembers = _borrow(Redis.smembers)
    spop = _borrow(Redis.spop)
    srandmember = _borrow(Redis.srandmember)
    smove = _borrow(Redis.smove)
    sinter = _borrow(Redis.sinter)
    sunion = _borrow(Redis.sunion)
    sdiff = _borrow(Redis.sdiff)
    sinterstore = _borrow(Redis.sinterstore)
    sunionstore = _borrow(Redis.sunionstore)
    sdiffstore = _borrow(Redis.sdiffstore)
    sintercard = _borrow(Redis.sintercard)
    sscan = _borrow(Redis.sscan)
    zadd = _borrow(Redis.zadd)
    zincrby = _borrow(Redis.zincrby)
    zrem = _borrow(Redis.zrem)
    zcard = _borrow(Redis.zcard)
    zscore = _borrow(Redis.zscore)
    zmscore = _borrow(Redis.zmscore)
    zrank = _borrow(Redis.zrank)
    zrevrank = _borrow(Redis.zrevrank)
    zpopmin = _borrow(Redis.zpopmin)
    zpopmax = _borrow(Redis.zpopmax)
    zmpop = _borrow(Redis.zmpop)
    zrandmember = _borrow(Redis.zrandmember)
    zscan = _borrow(Redis.zscan)
    zrange = _borrow(Redis.zrange)
    zrevrange = _borrow(Redis.zrevrange)
    zrangebyscore = _borrow(Redis.zrangebyscore)
    zrevrangebyscore = _borrow(Redis.zrevrangebyscore)
    zrangebylex = _borrow(Redis.zrangebylex)
    zrevrangebylex = _borrow(Redis.zrevrangebylex)
    zrangestore = _borrow(Redis.zrangestore)
    zcount = _borrow(Redis.zcount)
    zlexcount = _borrow(Redis.zlexcount)
    zremrangebyrank = _borrow(Redis.zremrangebyrank)
    zremrangebyscore = _borrow(Redis.zremrangebyscore)
    zremrangebylex = _borrow(Redis.zremrangebylex)
    zunion = _borrow(Redis.zunion)
    zinter = _borrow(Redis.zinter)
    zdiff = _borrow(Redis.zdiff)
    zunionstore = _borrow(Redis.zunionstore)
    zinterstore = _borrow(Redis.zinterstore)
    zdiffstore = _borrow(Redis.zdiffstore)
    zintercard = _borrow(Redis.zintercard)
    expire = _borrow(Redis.expire)
    pexpire = _borrow(Redis.pexpire)
    expireat = _borrow(Redis.expireat)
    pexpireat = _borrow(Redis.pexpireat)
    persist = _borrow(Redis.persist)
    ttl = _borrow(Redis.ttl)
    pttl = _borrow(Redis.pttl)
    expiretime = _borrow(Redis.expiretime)
    pexpiretime = _borrow(Redis.pexpiretime)
    delete = _borrow(Redis.delete)
    unlink = _borrow(Redis.unlink)
    exists = _borrow(Redis.exists)
    touch = _borrow(Redis.touch)
    type = _borrow(Redis.type)
    rename = _borrow(Redis.rename)
    renamenx = _borrow(Redis.renamenx)
    copy = _borrow(Redis.copy)
    publish = _borrow(Redis.publish)
    spublish = _borrow(Redis.spublish)
    ping = _borrow(Redis.ping)
    echo = _borrow(Redis.echo)
    time = _borrow(Redis.time)
    lcs = _borrow(Redis.lcs)
    eval = _borrow(Redis.eval)
    eval_ro = _borrow(Redis.eval_ro)
    evalsha = _borrow(Redis.evalsha)
    evalsha_ro = _borrow(Redis.evalsha_ro)
    fcall = _borrow(Redis.fcall)
    fcall_ro = _borrow(Redis.fcall_ro)
    xadd = _borrow(Redis.xadd)
    xtrim = _borrow(Redis.xtrim)
    xdel = _borrow(Redis.xdel)
    xlen = _borrow(Redis.xlen)
    xrange = _borrow(Redis.xrange)
    xrevrange = _borrow(Redis.xrevrange)
    xread = _borrow(Redis.xread)
    xgroup_create = _borrow(Redis.xgroup_create)
    xgroup_setid = _borrow(Redis.xgroup_setid)
    xgroup_destroy = _borrow(Redis.xgroup_destroy)
    xgroup_createconsumer = _borrow(Redis.xgroup_createconsumer)
    xgroup_delconsumer = _borrow(Redis.xgroup_delconsumer)
    xreadgroup = _borrow(Redis.xreadgroup)
    xack = _borrow(Redis.xack)
    xpending = _borrow(Redis.xpending)
    xpending_range = _borrow(Redis.xpending_range)
    xclaim = _borrow(Redis.xclaim)
    xautoclaim = _borrow(Redis.xautoclaim)
    xinfo_stream = _borrow(Redis.xinfo_stream)
    xinfo_groups = _borrow(Redis.xinfo_groups)
    xinfo_consumers = _borrow(Redis.xinfo_consumers)
    setbit = _borrow(Redis.setbit)
    getbit = _borrow(Redis.getbit)
    bitcount = _borrow(Redis.bitcount)
    bitpos = _borrow(Redis.bitpos)
    bitop = _borrow(Redis.bitop)
    bitfield_ro = _borrow(Redis.bitfield_ro)
    pfadd = _borrow(Redis.pfadd)
    pfcount = _borrow(Redis.pfcount)
    pfmerge = _borrow(Redis.pfmerge)
    geoadd = _borrow(Redis.geoadd)
    geopos = _borrow(Redis.geopos)
    geohash = _borrow(Redis.geohash)
    geodist = _borrow(Redis.geodist)
    geosearch = _borrow(Redis.geosearch)
    geosearchstore = _borrow(Redis.geosearchstore)
    georadius = _borrow(Redis.georadius)
    georadius_ro = _borrow(Redis.georadius, "GEORADIUS_RO")
    georadiusbymember = _borrow(Redis.georadiusbymember)
    georadiusbymember_ro = _borrow(Redis.georadiusbymember, "GEORADIUSBYMEMBER_RO")
    sort = _borrow(Redis.sort)
    sort_ro = _borrow(Redis.sort_ro)
    memory_usage = _borrow(Redis.memory_usage)
    object = _borrow(Redis.object)
