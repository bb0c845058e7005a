//! Random commands. Few keys and members, so that commands meet each other's data, of the right
//! type and the wrong one; and now and then an argument is dropped, added or spoilt.

use rand::Rng;
use rand::seq::IndexedRandom;

/// A capital letter stands for a random argument; see `fill`. `a|b` is a choice, `,` joins
/// arguments within one, a leading `?` makes it optional and `*` repeats it. A template that starts
/// with `!` is never spoilt: only there are ranges by name defined, and binary fractions exact.
pub const TEMPLATES: &str = "\
get K; set K V ?nx|xx ?get ?ex,T|px,T|exat,T|pxat,T|keepttl; set K V; setnx K V; setex K T V
psetex K T V; getset K V; getdel K; getex K ?ex,T|pxat,T|persist; mget K *K; mset K V *K,V
msetnx K V ?K,V; strlen K; append K V; getrange K I I; substr K I I; setrange K I V; incr K; decr K
incrby K B; decrby K B; !incrbyfloat float N|x; !hincrbyfloat floats M N|x; !del float floats
hset K M V *M,V; hset K M V *M,V; hmset K M V; hsetnx K M V; hget K M; hmget K M *M; hgetall K
hkeys K; hvals K; hlen K; hexists K M; hstrlen K M; hdel K M *M; hincrby K M B
hrandfield K ?I|I,withvalues; hscan K 0 count 1000 ?match,P
lpush K M *M; rpush K M *M; rpush K M *M; lpushx K M; rpushx K M; lpop K ?I; rpop K ?I
lmpop 1,K|2,K,K left|right ?count,I; lmove K K left|right left|right; rpoplpush K K; llen K
lrange K I I; lindex K I; lpos K M ?rank,I ?count,I ?maxlen,I; lset K I M; ltrim K I I
linsert K before|after M M; lrem K I M
blpop K ?K 0|0.5|-1; brpop K ?K 1; blmpop 0|x 1,K|2,K,K left|right ?count,I; brpoplpush K K 0
blmove K K left|right left|right 0|-2; bzpopmin K ?K 0; bzpopmax K 1e3; bzmpop 0 1,K|2,K,K min|max
sadd K M *M; sadd K M *M; srem K M *M; scard K; sismember K M; smismember K M *M; smembers K
spop K ?I; srandmember K ?I; smove K K M; sinter K ?K; sunion K *K; sdiff K ?K; sinterstore K K ?K
sunionstore K K *K; sdiffstore K K ?K; sintercard 1,K|2,K,K ?limit,I; sscan K 0 count 1000 ?match,P
zadd K N M *N,M; zadd K N M *N,M; zadd K ?nx|xx ?gt|lt ?ch ?incr N M ?N,M; zincrby K N M
zrem K M *M; zcard K; zscore K M; zmscore K M *M; zrank K M; zrevrank K M; zpopmin K ?I
zpopmax K ?I; zmpop 1,K|2,K,K min|max ?count,I; zrandmember K ?I|I,withscores
zscan K 0 count 1000 ?match,P; zrange K I I ?rev ?withscores; zrevrange K I I ?withscores
zrange K S S byscore ?rev ?limit,I,I ?withscores; zrangebyscore K S S ?withscores ?limit,I,I
zrevrangebyscore K S S ?withscores ?limit,I,I; zrangestore K K I,I|S,S,byscore ?rev ?limit,I,I
zcount K S S; zremrangebyrank K I I; zremrangebyscore K S S; !zadd names 0 M *0,M
zrange names L L bylex ?rev ?limit,I,I ?withscores; zrangebylex names L L ?limit,I,I
zrevrangebylex names L L ?limit,I,I; zlexcount names L L; zremrangebylex names L L
zunion 2 K K ?weights,N,N ?aggregate,min|aggregate,max ?withscores; zdiff 2 K K ?withscores
zinter 2 K K ?weights,N,N ?aggregate,min|aggregate,sum ?withscores; zdiffstore K 2 K K
zunionstore K 1,K|2,K,K ?weights,N,N; zinterstore K 2 K K ?aggregate,max; zintercard 2 K K ?limit,I
expire K T ?nx|xx ?gt|lt; pexpire K T; expireat K T ?gt|lt; pexpireat K T; persist K; ttl K; pttl K
expiretime K; pexpiretime K; del K ?K; unlink K; exists K *K; touch K; type K; rename K K
renamenx K K; copy K K ?replace; dbsize; keys P; scan 0 count 1000 ?match,P ?type,zset|type,list
randomkey; ping ?V; echo V
lcs K K ?len|idx ?minmatchlen,I ?withmatchlen; setbit K O 0|1; getbit K O
bitcount K ?I,I|I,I,bit|I,O,bit|I,I,byte; bitpos K 0|1 ?I|I,I|I,O,bit; bitop and|or|xor|not K K ?K
bitfield K *get,W,O|set,W,O,I|incrby,W,#2,B|incrby,W,O,I|overflow,sat|overflow,fail|overflow,wrap
bitfield_ro K *get,W,O; !pfadd P *M *U; !pfadd P *U *U *U *U; !pfcount P ?P; !pfmerge P *P; pfcount K
!rpush numbers I *I|N; !sadd digits I *I; !del numbers digits; !mset w1 N w2 I|x w3 I; !hset w4 f I
sort numbers|digits|k0 ?by,w*|by,w*->f ?limit,I,I ?asc|desc ?get,# ?get,w* ?get,w*->f ?store,K
sort_ro numbers|digits alpha ?limit,I,I ?desc; !sort numbers|names by none ?desc ?limit,I,I
geoadd places ?nx|xx ?ch G M *G,M; geopos places *M; geohash places *M; geodist places M M ?km|ft|mi
geosearch places frommember,M|fromlonlat,G byradius,D,km|bybox,D,D,mi ?asc|desc|count,2 ?withdist
geosearchstore found places fromlonlat G byradius,D,km|bybox,D,D,km ?count,3; !zrange found 0 -1
georadius places G D km ?desc ?withcoord ?withhash ?store,found; georadius_ro places G D m asc
georadiusbymember places M D km ?count,I ?withdist; georadiusbymember_ro places M D ft
xadd K ?nomkstream ?maxlen,I|minid,X|maxlen,=,O A M V *M,V; xadd K A M V; xadd K A M V; xlen K
xtrim K maxlen,I|minid,X ?limit,I; xdel K X *X; xrange K R R ?count,I; xrevrange K R R ?count,I
xread ?count,I streams K,X|K,$|K,K,X,X; xsetid K X ?entriesadded,O ?maxdeletedid,X
xgroup create K C X|$|0 ?mkstream ?entriesread,I; xgroup setid K C X|$ ?entriesread,I
xgroup destroy,K,C|createconsumer,K,C,C|delconsumer,K,C,C; xack K C X *X
xreadgroup group C C ?count,I ?noack streams K,>|K,>|K,X|K,K,>,0; xreadgroup group C C streams K >
xpending K C ?R,R,I|-,+,9,C|idle,0,R,R,9|idle,99999999,-,+,9
!xclaim K C C 0|99999999 X *X ?force ?justid ?retrycount,I ?lastid,X ?idle,I ?x
!xautoclaim K C C 0|99999999|x R ?count,I ?justid; xinfo groups,K|consumers,K,C
xinfo stream K ?full|full,count,I";

/// What Valkey 9.1 has and Redis 7.0 lacks. `F` is a count of fields with their names, and `H` with
/// their values too.
pub const NEWER_TEMPLATES: &str = "\
hexpire K T ?nx|xx ?gt|lt fields F; hpexpire K T fields F; hexpireat K T ?gt|lt fields F
hpexpireat K T ?nx|xx|gt|lt fields F; hpersist K fields F; httl K fields F; hpttl K fields F
hexpiretime K fields F; hpexpiretime K fields F; hpexpiretime K fields F; hgetdel K fields F
hgetex K ?ex,T|px,T|exat,T|pxat,T|persist ?pxat,T|persist|keepttl fields F
hgetex K ?ex,T|pxat,T|persist fields F; hsetex K ex,T|pxat,T fields H
hsetex K ?nx|xx ?fnx|fxx ?ex,T|px,T|exat,T|pxat,T|keepttl fields H
hsetex K ?fnx|xx|pxat,T ?fnx|fxx|nx|get|pxat,T|keepttl fields H
delifeq K V; set K V ifeq V ?get ?nx|keepttl|pxat,T; !bitcount K I; zrank K M ?withscore
zrevrank K M ?withscore; msetex 1,K,V|2,K,V,K,V ?nx|xx ?ex,T|pxat,T|keepttl|get
!hscan K 0 count 1000 ?novalues|noscores; !zscan K 0 count 1000 novalues|noscores
!lpos K M rank B";

/// The rest of the arguments are a command for it to call.
pub const CALLING_SCRIPT: [&str; 3] = ["eval", "return redis.pcall(unpack(ARGV))", "0"];

/// Rare, or nothing would live long.
pub const FLUSHES: &str = "!flushall ?async; !flushdb ?sync";

const JUNK: [&str; 9] = ["", "x", "-1", "0", "2", "1.5", "nan", "count", "99999999999999999999"];

pub struct Generator {
    pub keys: usize,
    pub members: usize,
    /// Draws the argument of `EX` and its like.
    pub time: fn(&mut dyn rand::RngCore) -> i64,
    pub templates: Vec<&'static str>,
}

pub fn templates(list: &'static str) -> Vec<&'static str> {
    list.split([';', '\n']).map(str::trim).collect()
}

/// Near another, and often near an edge of the map.
fn position(rng: &mut impl Rng) -> [String; 2] {
    let centre = [[0.0, 0.0], [177.0, 40.0], [-177.0, 40.0], [20.0, 82.0]].choose(rng).unwrap();
    centre.map(|degrees: f64| (degrees + rng.random_range(-3.1..3.1)).to_string())
}

impl Generator {
    pub fn command(&self, rng: &mut impl Rng) -> Vec<String> {
        let list = if rng.random_ratio(1, 2000) { &templates(FLUSHES) } else { &self.templates };
        let template = list.choose(rng).unwrap();
        let mut args = self.expand(template.trim_start_matches('!'), rng);
        if !template.starts_with('!') && rng.random_ratio(1, 10) {
            let (at, junk) = (rng.random_range(1..=args.len()), JUNK.choose(rng).unwrap());
            let end = args.len().min(at + rng.random_range(0..2));
            args.splice(at..end, rng.random_bool(0.7).then(|| junk.to_string()));
        }
        args
    }

    pub fn expand(&self, template: &str, rng: &mut impl Rng) -> Vec<String> {
        let mut args = Vec::new();
        for part in template.split(' ') {
            let most = [('?', 1), ('*', 6)].iter().find(|(mark, _)| part.starts_with(*mark));
            for _ in 0..most.map_or(1, |&(_, most)| rng.random_range(0..=most)) {
                let choices: Vec<_> = part.trim_start_matches(['?', '*']).split('|').collect();
                for word in choices.choose(rng).unwrap().split(',') {
                    match word {
                        "F" | "H" => {
                            let (count, field) =
                                (rng.random_range(1..4), if word == "F" { "M" } else { "M,V" });
                            args.push(count.to_string());
                            args.extend(self.expand(&vec![field; count].join(" "), rng));
                        }
                        "G" => args.extend(position(rng)),
                        _ => args.push(self.fill(word, template, rng)),
                    }
                }
            }
        }
        args
    }

    fn fill(&self, word: &str, template: &str, rng: &mut impl Rng) -> String {
        let mut one_of = |list: &str| {
            list.split(' ').collect::<Vec<_>>().choose(rng).map(|word| word.to_string()).unwrap()
        };
        match word {
            "K" => {
                // Mostly a key that this family of commands has to itself.
                let family = match template.as_bytes() {
                    _ if rng.random_ratio(1, 8) => *b"hlsxzk".choose(rng).unwrap(),
                    [b's', b'e' | b't' | b'u', b't' | b'r' | b'b', ..] => b'k',
                    [b's', b'o', ..] => *b"lsz".choose(rng).unwrap(),
                    [b'r', b'p', ..] => b'l',
                    [b'l', b'c', ..] => b'k',
                    [first @ (b'h' | b'l' | b's' | b'x' | b'z'), ..] => *first,
                    _ => b'k',
                };
                // Only a longer key is logged by its pattern.
                let number = rng.random_range(0..self.keys);
                format!("{}{number}{}", family as char, ["", ":longer", ":longer"][number % 3])
            }
            "M" => match rng.random_range(0..self.members) {
                0 => String::new(),
                n if n % 13 == 12 => format!("{n:-<70}"),
                n if n % 3 == 0 => format!("player:{n:0>width$}", width = 6 + n % 4),
                n if n % 5 == 0 => format!("{}\0", n - 1),
                n => n.to_string(),
            },
            "V" => match one_of("I B text long 007 -0").as_str() {
                "long" => "v".repeat(rng.random_range(0..300)),
                other => self.fill(other, template, rng),
            },
            "B" => one_of("0 1 -1 5 127 -129 70000 9223372036854775807 -9223372036854775808"),
            "N" if template.contains("float") => one_of("0 1 -2 0.5 -1.25 1e3 +3 inf"),
            "N" => one_of("0 0 1 1 2 3 -1 0.5 -2.75 0.1 1e21 1e-7 inf -inf 9007199254740993"),
            "E" => format!("{}e{}", rng.random_range(-9999..9999), rng.random_range(-12..13)),
            "S" => one_of("-inf -inf +inf +inf 0 (0 1 (1 2.5 (3 -1 (inf"),
            "L" => match one_of("- + [ [ ( (").as_str() {
                mark @ ("[" | "(") => format!("{mark}{}", self.fill("M", template, rng)),
                end => end.into(),
            },
            // Offsets and widths of bits.
            "O" => rng.random_range(0..70).to_string(),
            "W" => one_of("i1 u1 i5 u8 i8 u13 i32 u63 i64"),
            "P" if template.starts_with("pf") => one_of("visitors players guests"),
            "U" => rng.next_u32().to_string(),
            // Streams' ids: to add, to name, and to bound a range. Then groups and consumers.
            "A" => one_of("1-* 2-* 2-* 2-* 2-* 2-* 1-3 2 0-0 0-*"),
            "X" => format!("{}-{}", one_of("1 2 2 2"), rng.random_range(0..8)),
            "R" => match one_of("- + - + 1 2 X X (").as_str() {
                "(" => format!("({}", self.fill("X", template, rng)),
                other => self.fill(other, template, rng),
            },
            "C" => one_of("a a b"),
            "D" => one_of("0 30 300 1000 4000 9000 30000"),
            "P" => one_of("* ?1* *1 [hz]* [^a-k]? *e*:*1* \\k? [0-3] ??* *[1\\-]"),
            "I" => rng.random_range(-5..9).to_string(),
            "T" => (self.time)(rng).to_string(),
            _ => word.into(),
        }
    }
}
