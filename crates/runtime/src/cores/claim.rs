//! A claim on a core is a name that only one socket can have, and that the kernel frees if its
//! process dies. Claims are not seen across network namespaces. Another container's loops look like
//! any other program, and are avoided because their cores are busy.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use super::CoreId;

pub(super) struct Claim {
    _socket: UnixDatagram,
}

impl Claim {
    pub fn make(core: CoreId) -> Option<Claim> {
        UnixDatagram::bind_addr(&name(core).ok()?).ok().map(|_socket| Claim { _socket })
    }
}

/// Those of `cores` that are claimed.
pub(super) fn held_among<'a>(cores: impl Iterator<Item = &'a CoreId>) -> Vec<CoreId> {
    let Ok(probe) = UnixDatagram::unbound() else { return Vec::new() };
    cores
        .copied()
        .filter(|&core| name(core).and_then(|it| probe.connect_addr(&it)).is_ok())
        .collect()
}

fn name(core: CoreId) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("tidemark/core/{core}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_has_one_claim_at_a_time_and_others_can_see_it() {
        // No real core has these numbers.
        let core = 1_000_000 + 2 * std::process::id() as usize;
        let _first = Claim::make(core).unwrap();
        assert!(Claim::make(core).is_none());
        assert_eq!(held_among([core, core + 1].iter()), [core]);
    }
}
