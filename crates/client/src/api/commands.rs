//! The common commands, with Rust types. [`Session::command`] runs any other.

use std::time::Duration;

use tidemark_store::Reply;

use super::{Error, Session};

impl Session {
    /// `GET`.
    pub async fn get(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.typed(&[b"GET", key.as_ref()]).await
    }

    /// `SET`.
    pub async fn set(
        &mut self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<(), Error> {
        self.typed(&[b"SET", key.as_ref(), value.as_ref()]).await
    }

    /// `SET` with a time to live, in whole milliseconds.
    pub async fn set_for(
        &mut self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        ttl: Duration,
    ) -> Result<(), Error> {
        self.typed(&[b"SET", key.as_ref(), value.as_ref(), b"PX", &text(ttl.as_millis())]).await
    }

    /// `INCRBY`. Returns the new value.
    pub async fn incr_by(&mut self, key: impl AsRef<[u8]>, by: i64) -> Result<i64, Error> {
        self.typed(&[b"INCRBY", key.as_ref(), &text(by)]).await
    }

    /// Subtracts and returns the new balance, or fails with [`Error::Insufficient`].
    pub async fn debit(&mut self, key: impl AsRef<[u8]>, amount: u64) -> Result<i64, Error> {
        self.typed(&[b"DEBIT", key.as_ref(), &text(amount)]).await
    }

    /// `DEL`. Returns whether the key existed.
    pub async fn del(&mut self, key: impl AsRef<[u8]>) -> Result<bool, Error> {
        self.typed(&[b"DEL", key.as_ref()]).await
    }

    /// `PEXPIRE`. Returns whether the key existed.
    pub async fn expire(&mut self, key: impl AsRef<[u8]>, ttl: Duration) -> Result<bool, Error> {
        self.typed(&[b"PEXPIRE", key.as_ref(), &text(ttl.as_millis())]).await
    }

    /// `HGET`.
    pub async fn hget(
        &mut self,
        key: impl AsRef<[u8]>,
        field: impl AsRef<[u8]>,
    ) -> Result<Option<Vec<u8>>, Error> {
        self.typed(&[b"HGET", key.as_ref(), field.as_ref()]).await
    }

    /// `HSET`. Returns whether the field is new.
    pub async fn hset(
        &mut self,
        key: impl AsRef<[u8]>,
        field: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<bool, Error> {
        self.typed(&[b"HSET", key.as_ref(), field.as_ref(), value.as_ref()]).await
    }

    /// `HINCRBY`. Returns the new value.
    pub async fn hincr_by(
        &mut self,
        key: impl AsRef<[u8]>,
        field: impl AsRef<[u8]>,
        by: i64,
    ) -> Result<i64, Error> {
        self.typed(&[b"HINCRBY", key.as_ref(), field.as_ref(), &text(by)]).await
    }

    /// As [`debit`](Self::debit), for a field of a hash.
    pub async fn hdebit(
        &mut self,
        key: impl AsRef<[u8]>,
        field: impl AsRef<[u8]>,
        amount: u64,
    ) -> Result<i64, Error> {
        self.typed(&[b"HDEBIT", key.as_ref(), field.as_ref(), &text(amount)]).await
    }

    /// `HGETALL`: each field with its value.
    pub async fn hgetall(
        &mut self,
        key: impl AsRef<[u8]>,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Error> {
        self.typed(&[b"HGETALL", key.as_ref()]).await
    }

    /// `ZADD`. Returns whether the member is new.
    pub async fn zadd(
        &mut self,
        key: impl AsRef<[u8]>,
        score: f64,
        member: impl AsRef<[u8]>,
    ) -> Result<bool, Error> {
        self.typed(&[b"ZADD", key.as_ref(), &text(score), member.as_ref()]).await
    }

    /// `ZINCRBY`. Returns the new score.
    pub async fn zincr_by(
        &mut self,
        key: impl AsRef<[u8]>,
        by: f64,
        member: impl AsRef<[u8]>,
    ) -> Result<f64, Error> {
        self.typed(&[b"ZINCRBY", key.as_ref(), &text(by), member.as_ref()]).await
    }

    /// `ZSCORE`.
    pub async fn zscore(
        &mut self,
        key: impl AsRef<[u8]>,
        member: impl AsRef<[u8]>,
    ) -> Result<Option<f64>, Error> {
        self.typed(&[b"ZSCORE", key.as_ref(), member.as_ref()]).await
    }

    /// `ZREVRANK`. The highest score has rank 0.
    pub async fn zrevrank(
        &mut self,
        key: impl AsRef<[u8]>,
        member: impl AsRef<[u8]>,
    ) -> Result<Option<i64>, Error> {
        self.typed(&[b"ZREVRANK", key.as_ref(), member.as_ref()]).await
    }

    /// `ZREVRANGE … WITHSCORES`: ranks `start..=stop`, highest score first.
    pub async fn zrevrange(
        &mut self,
        key: impl AsRef<[u8]>,
        start: i64,
        stop: i64,
    ) -> Result<Vec<(Vec<u8>, f64)>, Error> {
        self.typed(&[b"ZREVRANGE", key.as_ref(), &text(start), &text(stop), b"WITHSCORES"]).await
    }

    /// `ZPOPMIN`: removes and returns up to `count` members, lowest score first.
    pub async fn zpopmin(
        &mut self,
        key: impl AsRef<[u8]>,
        count: u64,
    ) -> Result<Vec<(Vec<u8>, f64)>, Error> {
        self.typed(&[b"ZPOPMIN", key.as_ref(), &text(count)]).await
    }

    /// `RPUSH`. Returns the list's new length.
    pub async fn rpush(
        &mut self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<i64, Error> {
        self.typed(&[b"RPUSH", key.as_ref(), value.as_ref()]).await
    }

    /// `LRANGE`. A negative index counts from the end.
    pub async fn lrange(
        &mut self,
        key: impl AsRef<[u8]>,
        start: i64,
        stop: i64,
    ) -> Result<Vec<Vec<u8>>, Error> {
        self.typed(&[b"LRANGE", key.as_ref(), &text(start), &text(stop)]).await
    }

    /// `LLEN`.
    pub async fn llen(&mut self, key: impl AsRef<[u8]>) -> Result<i64, Error> {
        self.typed(&[b"LLEN", key.as_ref()]).await
    }

    async fn typed<R: FromReply>(&mut self, args: &[&[u8]]) -> Result<R, Error> {
        R::from_reply(self.command(args).await?).map_err(Error::Unexpected)
    }
}

fn text(number: impl ToString) -> Vec<u8> {
    number.to_string().into_bytes()
}

trait FromReply: Sized {
    /// Gives back the part of the reply that has the wrong shape.
    fn from_reply(reply: Reply) -> Result<Self, Reply>;
}

macro_rules! from_reply {
    ($(impl$(<$($generic:ident),+>)? for $type:ty { $($shape:pat $(if $guard:expr)? => $value:expr),+ })+) => {$(
        impl$(<$($generic: FromReply),+>)? FromReply for $type {
            fn from_reply(reply: Reply) -> Result<Self, Reply> {
                match reply {
                    $($shape $(if $guard)? => Ok($value),)+
                    other => Err(other),
                }
            }
        }
    )+};
}

from_reply! {
    impl for () { Reply::Status(_) => () }
    impl for bool { Reply::Int(count) => count > 0 }
    impl for i64 { Reply::Int(number) => number }
    impl for f64 { Reply::Double(score) => score }
    impl for Vec<u8> { Reply::Bulk(bytes) => bytes }
    impl for Vec<Vec<u8>> {
        Reply::Array(values) => values.into_iter().map(Vec::from_reply).collect::<Result<_, _>>()?
    }
    impl<A, B> for Vec<(A, B)> {
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            let pair = |(a, b)| Ok::<_, Reply>((A::from_reply(a)?, B::from_reply(b)?));
            pairs.into_iter().map(pair).collect::<Result<_, _>>()?
        },
        Reply::Array(values) if values.is_empty() => Vec::new()
    }
}

impl<R: FromReply> FromReply for Option<R> {
    fn from_reply(reply: Reply) -> Result<Self, Reply> {
        if reply == Reply::Nil { Ok(None) } else { R::from_reply(reply).map(Some) }
    }
}
