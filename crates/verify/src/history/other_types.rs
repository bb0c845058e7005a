//! Twins of another type than their key, so that the rarer commands also meet every fault.
//!
//! | Key | Its twin |
//! | --- | --- |
//! | Register | A field of a hash, with a deadline of its own |
//! | Wallet | 63 bits of a bitmap |
//! | List | A set of places, which each push renames twice, and a HyperLogLog |
//!
//! Every operation is a transaction on both. The checker judges the key, and the twin must agree.

use tidemark_command::Reply;

use super::workload::{Action, Kind, Value};

/// Four of a list's 24 values share registers of its estimate less than once in 100 million lists.
const MAX_UNDERCOUNT: u64 = 3;

/// What to run after the key's own command. `expiry` is empty, or options that end with a space.
pub(super) fn commands(action: Action, key: &str, value: i64, expiry: &str) -> String {
    let twin = format!("{key}:twin");
    let set = || format!("HSETEX {twin} {expiry}FIELDS 1 f {value}");
    let read_all = || format!("SORT_RO {key} ; SORT_RO {twin} ; PFCOUNT {key}:count");
    match action {
        Action::Chain => unreachable!("the keys of chains have no twins"),
        Action::Set => set(),
        Action::Swap => format!("HGETEX {twin} FIELDS 1 f ; {}", set()),
        Action::Take => format!("HGETDEL {twin} FIELDS 1 f"),
        Action::Get => format!("HGET {twin} f"),
        Action::Credit(amount) => format!("BITFIELD {twin} INCRBY u63 5 {amount}"),
        Action::Debit(amount) => format!("BITFIELD {twin} OVERFLOW FAIL INCRBY u63 5 -{amount}"),
        Action::Balance => format!("BITFIELD_RO {twin} GET u63 5"),
        Action::Push => format!(
            "GEOADD {twin} {} 0 {value} ; RENAME {twin} {key}:moved ; RENAME {key}:moved {twin} ; \
             PFADD {key}:count {value} ; {}",
            value % 179,
            read_all()
        ),
        Action::Length | Action::Last => read_all(),
    }
}

/// Whether the replies to those commands agree with the key's own.
pub(super) fn agree(kind: Kind, own: &Reply, others: &[Reply]) -> bool {
    match (kind, others) {
        (Kind::List, [.., Reply::Array(list), Reply::Array(places), Reply::Int(estimate)]) => {
            // A write that was applied twice is for the checker to find.
            let mut values = list.clone();
            values.dedup();
            values == *places && estimate.abs_diff(values.len() as i64) <= MAX_UNDERCOUNT
        }
        (Kind::List, _) | (_, []) => false,
        (_, [twin, ..]) => match (kind, Value::from(own), Value::from(twin)) {
            (Kind::Register, Value::Ok, twin) => twin == Value::Int(1),
            (Kind::Wallet, Value::Nil, twin) => twin == Value::Int(0),
            (Kind::Wallet, Value::Insufficient, twin) => twin == Value::Nil,
            (_, own, twin) => own == twin,
        },
    }
}
