//! Asking the coordinators to found a cluster.

use std::time::{Duration, Instant};

use tidemark_proto::problems::all_blank;
use tidemark_proto::{ClusterStatus, OperatorToCoordinator};

use super::{Admin, AdminError};

/// How long nodes that have just been started may take to answer.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const FOUND_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
pub enum FoundError {
    #[error("nothing was founded, since this cluster exists already")]
    Exists,
    #[error("nothing was founded, since {0}")]
    NotAllBlank(AdminError),
    #[error("it is not known whether a cluster was founded, so see `tidemark status`; {0}")]
    Unfinished(AdminError),
}

/// It asks only once every node and the store answer and are blank. The coordinators check that again.
pub fn found(admin: &Admin) -> Result<ClusterStatus, FoundError> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        match admin.status() {
            Ok(_) => return Err(FoundError::Exists),
            Err(AdminError::Refused(why)) if why == all_blank() => break,
            Err(AdminError::Refused(_) | AdminError::NoAnswer(_)) if Instant::now() < deadline => {}
            Err(error) => return Err(FoundError::NotAllBlank(error)),
        }
    }
    admin.ask(&OperatorToCoordinator::Found, FOUND_TIMEOUT).map_err(FoundError::Unfinished)
}
