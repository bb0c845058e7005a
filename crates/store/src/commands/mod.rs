//! The command table.

mod table;

pub use table::find;

use crate::command::{Access, Keys, Spec};

pub struct Family {
    pub commands: &'static [Spec],
}

const fn spec(name: &'static str, arity: i32, access: Access, keys: Keys) -> Spec {
    Spec { name, arity, access, keys, syntax: "", summary: "" }
}

pub const FAMILIES: &[Family] = &[Family {
    commands: &[
        spec("get", 2, Access::Read, Keys::First(1)),
        spec("set", -3, Access::Grow, Keys::First(1)),
        spec("incrby", 3, Access::Grow, Keys::First(1)),
        spec("decrby", 3, Access::Grow, Keys::First(1)),
        spec("debit", 3, Access::Write, Keys::First(1)),
        spec("append", 3, Access::Grow, Keys::First(1)),
        spec("hdebit", 4, Access::Write, Keys::First(1)),
        spec("hset", -4, Access::Grow, Keys::First(1)),
        spec("hget", 3, Access::Read, Keys::First(1)),
        spec("hincrby", 4, Access::Grow, Keys::First(1)),
        spec("hgetall", 2, Access::Read, Keys::First(1)),
        spec("zadd", -4, Access::Grow, Keys::First(1)),
        spec("zincrby", 4, Access::Grow, Keys::First(1)),
        spec("zscore", 3, Access::Read, Keys::First(1)),
        spec("zcard", 2, Access::Read, Keys::First(1)),
        spec("zrevrank", 3, Access::Read, Keys::First(1)),
        spec("zrevrange", -4, Access::Read, Keys::First(1)),
        spec("zrange", -4, Access::Read, Keys::First(1)),
        spec("zpopmin", -2, Access::Write, Keys::First(1)),
        spec("rpush", -3, Access::Grow, Keys::First(1)),
        spec("lrange", 4, Access::Read, Keys::First(1)),
        spec("llen", 2, Access::Read, Keys::First(1)),
        spec("del", -2, Access::Write, Keys::Every(1)),
        spec("exec", -1, Access::Grow, Keys::Nested),
    ],
}];
