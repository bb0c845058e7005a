//! The names that this library had before it took those of the other languages.

use super::{Arg, Client, Error, Session};
use crate::Reply;

impl Client {
    #[deprecated = "use `resume`"]
    pub async fn import(&self, token: &str) -> Result<Session, Error> {
        self.resume(token).await
    }
}

impl Error {
    #[deprecated = "use `Unresolved`"]
    #[allow(non_upper_case_globals)]
    pub const Unsettled: Error = Error::Unresolved;
}

impl Session {
    #[deprecated = "use `execute`"]
    pub async fn command(&mut self, args: &[&[u8]]) -> Result<Reply, Error> {
        self.execute(args).await
    }

    #[deprecated = "use `resolve`"]
    pub async fn settle(&mut self) -> Option<Result<Reply, Error>> {
        self.resolve().await
    }

    #[deprecated = "use `wait_committed`"]
    pub async fn committed(&mut self) -> Result<(), Error> {
        self.wait_committed().await
    }

    #[deprecated = "use `token`"]
    pub async fn export(&mut self) -> Result<String, Error> {
        self.token().await
    }

    #[deprecated = "use `incrby`"]
    pub async fn incr_by(&mut self, key: impl Arg, by: i64) -> Result<i64, Error> {
        self.incrby(key, by).await
    }

    #[deprecated = "use `hincrby`"]
    pub async fn hincr_by(
        &mut self,
        key: impl Arg,
        field: impl Arg,
        by: i64,
    ) -> Result<i64, Error> {
        self.hincrby(key, field, by).await
    }

    #[deprecated = "use `zincrby`"]
    pub async fn zincr_by(
        &mut self,
        key: impl Arg,
        by: f64,
        member: impl Arg,
    ) -> Result<f64, Error> {
        self.zincrby(key, by, member).await
    }
}
