//! The typed commands, their arguments and their replies.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use pollster::block_on;
use tidemark_client::{End, Error, Place, Reply, Scores, Session};
use tidemark_command::Keys;

use crate::Cluster;

/// Runs each call, and compares its result as `Debug` prints it, with bytes shown as text.
macro_rules! expect {
    ($session:ident: $($method:ident($($arg:expr),*) => $expected:expr;)+) => {$(
        let reply = $session.$method($($arg),*).await?;
        let (got, expected) = (format!("{reply:?}"), stringify!($expected));
        assert_eq!(as_text(&got), as_text(expected), "{}", stringify!($method));
    )+};
}

/// Every value in these tests is one letter, which prints as `[97]` to `[122]`.
fn as_text(printed: &str) -> String {
    let replace = |text: String, c: char| text.replace(&format!("[{}]", c as u8), &c.to_string());
    ('a'..='z').fold(printed.replace('"', ""), replace)
}

async fn use_every_method(session: &mut Session) -> Result<(), Error> {
    let hour = Duration::from_secs(3600);
    let [a, b, c] = ["{k}a", "{k}b", "{k}c"];
    expect! { session:
        get(a) => None;
        set(a, "x") => ();
        set_for(a, b"y", hour) => ();
        set_if_eq(a, "z", "x") => false;
        set_with(a, "z", ("XX", "KEEPTTL")) => true;
        setnx(a, "x") => false;
        setex(b, 9, "x") => ();
        ttl(b) => 9;
        psetex(b, 8, "y") => ();
        pttl(b) => 8;
        getset(b, "x") => Some("y");
        getex(b, ("PX", 7)) => Some("x");
        persist(b) => true;
        getdel(b) => Some("x");
        mget([a, b]) => [Some("z"), None];
        msetnx([(a, "x"), (b, "x")]) => false;
        mset(BTreeMap::from([(a, "x"), (b, "y")])) => ();
        append(a, "yz") => 3;
        setrange(a, 1, "q") => 3;
        strlen(a) => 3;
        getrange(a, 1, 1) => "q";
        substr(a, 2, 2) => "z";
        incr(c) => 1;
        incrby(c, 9) => 10;
        decr(c) => 9;
        decrby(c, 2) => 7;
        debit(c, 3) => 4;
        incrbyfloat(c, 0.5) => 4.5;
        expire(c, hour) => true;
        expire_with(c, 5, "GT") => false;
        pexpire(c, 5) => true;
        expireat(c, 7) => true;
        pexpiretime(c) => 7000;
        pexpireat(c, 8000) => true;
        expiretime(c) => 8;
        copy(b, c, false) => false;
        copy(b, c, true) => true;
        renamenx(b, c) => false;
        rename(b, c) => ();
        r#type(c) => "string";
        exists(b) => false;
        exists_many([a, b, c]) => 2;
        touch(a) => 1;
        unlink((a, b)) => 1;
        del(c) => true;
        ping() => ();
        echo("x") => "x";
        publish("c", "x") => 0;
        spublish("c", "x") => 0;

        hset(a, "f", "x") => true;
        hsetnx(a, "f", "y") => false;
        hgetall(a) => [("f", "x")];
        hkeys(a) => ["f"];
        hvals(a) => ["x"];
        hrandfield(a) => Some("f");
        hrandfield_count(a, -2) => [("f", "x"), ("f", "x")];
        hscan(a, 0, ()) => (0, [("f", "x")]);
        hset_many(a, [("f", 1), ("g", 2)]) => 1;
        hmset(a, ("h", "y")) => ();
        hget(a, "h") => Some("y");
        hmget(a, ["h", "i"]) => [Some("y"), None];
        hincrby(a, "g", 5) => 7;
        hdebit(a, "g", 1) => 6;
        hincrbyfloat(a, "g", 0.25) => 6.25;
        hstrlen(a, "g") => 4;
        hexists(a, "g") => true;
        hlen(a) => 3;
        hdel(a, ["f", "g", "h"]) => 3;

        lpushx(a, "x") => 0;
        rpush(a, ["c", "d", "e", "f", "g", "h"]) => 6;
        lpush(a, "b") => 7;
        rpushx(a, "b") => 8;
        lpos(a, "c") => Some(1);
        lpos_count(a, "b", 0, ("RANK", -1)) => [7, 0];
        lrem(a, -1, "b") => 1;
        linsert(a, Place::Before, "b", "x") => 8;
        lset(a, 0, "a") => ();
        lindex(a, 0) => Some("a");
        lpop(a) => Some("a");
        rpop(a) => Some("h");
        lpop_count(a, 1) => ["b"];
        rpop_count(b, 1) => [];
        lmove(a, b, End::Left, End::Right) => Some("c");
        rpoplpush(a, b) => Some("g");
        ltrim(a, 1, -1) => ();
        llen(a) => 2;
        lrange(b, 0, -1) => ["g", "c"];
        lmpop(c, End::Left, 1) => None;
        rpush("l", ["x", "y"]) => 2;
        lmpop("l", End::Right, 5) => Some(("l", ["y", "x"]));
        del_many([a, b]) => 2;

        sadd(a, ["x", "y"]) => 2;
        smove(a, b, "y") => true;
        scard(a) => 1;
        sismember(a, "x") => true;
        smismember(a, ["x", "y"]) => [true, false];
        smembers(b) => ["y"];
        srandmember(a) => Some("x");
        srandmember_count(a, -2) => ["x", "x"];
        sscan(a, 0, ("MATCH", "x")) => (0, ["x"]);
        sinter([a, b]) => [];
        sunion([a, c]) => ["x"];
        sdiff([b, a]) => ["y"];
        sinterstore(c, [a, b]) => 0;
        sdiffstore(c, [a, b]) => 1;
        sunionstore(c, [a, b]) => 2;
        sintercard([a, c], 0) => 1;
        spop(a) => Some("x");
        spop_count(b, 2) => ["y"];
        srem(c, ["x", "y"]) => 2;

        zadd(a, 1.5, "x") => true;
        zadd_many(a, [(2, "y"), (3, "z")]) => 2;
        zadd_with(a, ("GT", "CH"), (1, "z")) => 0;
        zincrby(b, 4.0, "y") => 4.0;
        zcard(a) => 3;
        zscore(a, "x") => Some(1.5);
        zmscore(a, ["y", "q"]) => [Some(2.0), None];
        zrank(a, "x") => Some(0);
        zrevrank(a, "x") => Some(2);
        zrandmember(b) => Some("y");
        zrandmember_count(b, 2) => [("y", 4.0)];
        zscan(b, 0, ()) => (0, [("y", 4.0)]);
        zrange(a, 0, 0) => [("x", 1.5)];
        zrange_with(a, 9, 0, ("BYSCORE", "REV", "LIMIT", 1, 1)) => [("y", 2.0)];
        zrevrange(a, 0, 0) => [("z", 3.0)];
        zrangebyscore(a, f64::NEG_INFINITY, "(2") => [("x", 1.5)];
        zrevrangebyscore(a, 1e300, 2) => [("z", 3.0), ("y", 2.0)];
        zrangebylex(b, "-", "+") => ["y"];
        zrevrangebylex(b, "+", "(y") => [];
        zcount(a, 2, 3) => 2;
        zlexcount(b, "[y", "+") => 1;
        zunion([b, c], ("WEIGHTS", [2, 1])) => [("y", 8.0)];
        zinter([a, b], ()) => [("y", 6.0)];
        zdiff([b, a]) => [];
        zintercard([a, b], 0) => 1;
        zinterstore(c, [a, b], ()) => 1;
        zdiffstore(c, [a, b]) => 2;
        zrangestore(c, a, 0, 0, ()) => 1;
        zunionstore(c, [a, b], ("AGGREGATE", "MAX")) => 3;
        zremrangebyrank(c, 0, 0) => 1;
        zremrangebyscore(c, 4, 4) => 1;
        zremrangebylex(c, "-", "+") => 1;
        zpopmin(a, 1) => [("x", 1.5)];
        zpopmax(a, 1) => [("z", 3.0)];
        zrem(a, "y") => 1;
        zadd("z", 1.0, "x") => true;
        zmpop("z", Scores::Highest, 2) => Some(("z", [("x", 1.0)]));
    }
    use_newer_types(session).await?;
    let both = session.transaction(&[&[b"INCRBY", b"a{t}", b"1"], &[b"GET", b"b{t}"]]).await?;
    assert_eq!(both, [Reply::Int(1), Reply::Nil]);
    Ok(())
}

async fn use_newer_types(session: &mut Session) -> Result<(), Error> {
    let [a, b, c] = ["{n}a", "{n}b", "{n}c"];
    let (script, sha) = ("return 1", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db");
    let nearby = ("FROMMEMBER", "x", "BYRADIUS", 2, "KM");
    expect! { session:
        eval("return #KEYS + ARGV[1]", [a, b], 5) => Int(7);
        eval_ro(script, a, ()) => Int(1);
        evalsha(sha, a, ()) => Int(1);
        evalsha_ro(sha, a, ()) => Int(1);
        xgroup_create(a, "g", "$") => ();
        xadd_with(a, ("MAXLEN", 9), 1, ("f", "v")) => Some("1-0");
        xlen(a) => 1;
        xrange(a, "-", "+", 9) => [("1-0", [("f", "v")])];
        xrevrange(a, "+", "(1", 9) => [];
        xread([a], [1], 0) => [];
        xgroup_create("s", "g", 0) => ();
        xadd_with("s", (), 2, ("f", "v")) => Some("2-0");
        xreadgroup("g", "c", "s", ">", 0) => [("s", [("2-0", [("f", "v")])])];
        xpending("s", "g", "-", "+", 9) => [("2-0", "c", 0, 1)];
        xclaim("s", "g", "d", Duration::ZERO, 2) => [("2-0", [("f", "v")])];
        xautoclaim("s", "g", "c", Duration::MAX / u32::MAX, 0) => ("0-0", [], []);
        xack("s", "g", 2) => 1;
        xdel("s", 2) => 1;
        xgroup_setid("s", "g", 0) => ();
        xgroup_create("s", "h", 0) => ();
        xgroup_createconsumer("s", "h", "c") => true;
        xgroup_delconsumer("s", "h", "c") => 0;
        xinfo_consumers("s", "h") => [];
        xgroup_destroy("s", "h") => true;
        xgroup_destroy("s", "g") => true;
        xinfo_groups("s") => [];
        xsetid(a, 5) => ();
        xtrim(a, ("MAXLEN", 0)) => 1;
        object_encoding(a) => Some("stream");
        memory_usage(b) => None;
        setbit(b, 1, true) => false;
        getbit(b, 1) => true;
        bitcount(b, ()) => 1;
        bitpos(b, false, (1, 7, "BIT")) => 2;
        bitfield(b, ("INCRBY", "u8", 0, 33)) => [Some(97)];
        bitfield_ro(b, ("GET", "u4", 4)) => [1];
        bitop("OR", c, b) => 1;
        lcs(b, c) => "a";
        del_many([a, b, c]) => 3;
        pfadd(a, ["x", "y"]) => true;
        pfmerge(b, a) => ();
        pfcount([a, b]) => 2;
        geoadd(c, 0.0, 0.0, "x") => true;
        geopos(c, "y") => [None];
        geohash(c, "x") => [Some("s0000000000")];
        geodist(c, "x", "x") => Some(0.0);
        geosearch(c, nearby) => ["x"];
        geosearchstore(a, c, nearby) => 1;
        georadius(c, (0, 0, 1, "KM")) => ["x"];
        georadius_ro(c, (0, 0, 1, "KM")) => ["x"];
        georadiusbymember(c, "x", (1, "KM")) => ["x"];
        georadiusbymember_ro(c, "x", (1, "KM")) => ["x"];
        sort(a, "ALPHA") => [Some("x")];
        sort_ro(a, ("BY", "none")) => [Some("x")];
        zadd("laps", 61.3, "kart") => true;
        zrank_withscore("laps", "kart") => Some((0, 61.3));
        zrevrank_withscore("laps", "none") => None;
        msetex([(a, 1), (b, 2)], ("EX", 60)) => true;
        delifeq(a, 1) => true;
        hsetex(a, ("EX", 60), [("f", "v"), ("g", "w")]) => true;
        hexpire(a, 9, "GT", ["f", "none"]) => [0, -2];
        hpexpire(a, 90_000, (), "f") => [1];
        hexpireat(a, 9_000_000_000, (), "f") => [1];
        hpexpiretime(a, "f") => [9000000000000];
        hpexpireat(a, 8_000_000_000_000, "LT", "f") => [1];
        hexpiretime(a, "f") => [8000000000];
        hpersist(a, "f") => [1];
        hgetex(a, "PERSIST", "g") => [Some("w")];
        httl(a, "g") => [-1];
        hgetdel(a, "g") => [Some("w")];
        hpttl(a, "g") => [-2];
    }
    assert!(session.time().await?.1 < 1_000_000);
    assert!(session.fcall("none", a, ()).await.is_err());
    assert!(session.fcall_ro("none", a, ()).await.is_err());
    Ok(())
}

#[test]
fn every_command_that_a_session_can_run_has_a_method_that_reads_its_reply() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    drop(client);
    block_on(use_every_method(&mut session)).unwrap();

    // A rollback names all that was sent.
    cluster.roll_back();
    let Err(Error::Rollback(rollback)) = block_on(session.wait_committed()) else { panic!() };
    let sent: HashSet<_> = rollback.lost.iter().map(|operation| operation.args()[0]).collect();
    let table = tidemark_command::SPECS
        .iter()
        .filter(|spec| !spec.needs_own_connection())
        .filter(|spec| !matches!(spec.keys, Keys::Shard | Keys::Everything));
    let names = table.map(|spec| spec.name);
    assert_eq!(names.filter(|name| !sent.contains(name.as_bytes())).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_reply_becomes_the_callers_type_only_if_nothing_is_lost() {
    let (_cluster, client) = Cluster::with_client();
    let mut session = client.session();
    let is_unexpected = |error| matches!(error, Error::Unexpected(_));
    block_on(async {
        let items = HashMap::from([("épée".to_owned(), 1u16), ("arrow".to_owned(), 40)]);
        session.hset_many("inv", &items).await?;
        assert_eq!(session.hgetall("inv").to::<HashMap<_, _>>().await?, items);
        assert_eq!(session.hmget("inv", ["arrow", "no"]).to().await, Ok((40u32, None::<u32>)));
        assert!(session.hmget("inv", "arrow").to::<(u32, u32)>().await.is_err_and(is_unexpected));
        assert!(session.get("none").to::<i64>().await.is_err_and(is_unexpected));
        assert!(session.decr("debt").to::<u64>().await.is_err_and(is_unexpected));
        assert_eq!((session.get("debt").to().await, session.issued()), (Ok(-1i8), 7));

        session.set("save", b"\xff").await?;
        assert!(session.get("save").to::<String>().await.is_err_and(is_unexpected));
        session.zadd("board", 0.5, 7).await?;
        assert!(session.zscore("board", 7).to::<i64>().await.is_err_and(is_unexpected));
        for x in [f64::MIN, -f64::MIN_POSITIVE, -1.2345678901234567e-5, 0.1, 1e17] {
            session.set("x", x).await?;
            assert_eq!(session.get("x").to::<f64>().await?, x);
        }

        // From 128 arguments up, their count takes two bytes.
        let many: BTreeSet<u32> = (0..200).collect();
        session.sadd("many", &many).await?;
        assert_eq!(session.smembers("many").to::<BTreeSet<u32>>().await?, many);
        Ok::<_, Error>(())
    })
    .unwrap();
}
