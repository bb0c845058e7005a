//! Dividing one shard's redo among the shards of a cluster of another shape.
//!
//! Each effect is for one key, and goes where that key does. A rename stays within one slot.

use bumpalo::Bump;
use tidemark_command::Database;

use crate::effect::{Corrupt, Effect, Reader, Writer};

/// Appends each effect to the part that `part_of` chooses for its key, if any. It is given no key for
/// an effect that empties a database. Every part can be joined to any other effects.
pub fn divide_effects(
    effects: &[u8],
    parts: &mut [Vec<u8>],
    mut part_of: impl FnMut(Database, Option<&[u8]>) -> Option<usize>,
) -> Result<(), Corrupt> {
    let (names, mut database) = (Bump::new(), Database::SHARDED);
    let mut reader = Reader::with_names(effects, &names);
    // The key and the part of the effects that are being written.
    let mut run: Option<(&[u8], usize)> = None;
    let select =
        |out: &mut _, database| Writer::default().write(out, &[], Effect::Select(database));
    loop {
        let offset = reader.offset();
        let next = reader.next().transpose()?;
        let is_for_key =
            |effect| !matches!(effect, Effect::Clear | Effect::Select(_) | Effect::Restore);
        if let (Some((key, part)), Some((name, effect))) = (run, next)
            && std::ptr::eq(key, name)
            && is_for_key(effect)
        {
            Writer::continue_key(&mut parts[part], effect);
            continue;
        }
        if let Some((_, part)) = run.take().filter(|_| !database.is_sharded()) {
            select(&mut parts[part], Database::SHARDED);
        }
        match next {
            None => return Ok(()),
            Some((_, Effect::Restore)) => return Err(Corrupt { offset }),
            Some((_, Effect::Select(selected))) => database = selected,
            Some((name, effect)) => {
                let Some(part) = part_of(database, is_for_key(effect).then_some(name)) else {
                    continue;
                };
                if !database.is_sharded() {
                    select(&mut parts[part], database);
                }
                Writer::default().write(&mut parts[part], name, effect);
                run = Some((name, part));
            }
        }
    }
}
