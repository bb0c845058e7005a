//! Transactions, and the watches that make one conditional.
//!
//! A gateway gives each `WATCH` an id, and sends it as `WATCH key id [key id …]`. It then puts an
//! `UNWATCH` with the same arguments first in the transaction, which runs only if all of those watches
//! still stand. `WATCH` counts as a write so that it has a receipt: a late second attempt would
//! otherwise renew a watch that a change had ended.
//!
//! Either command may end with a [`Watcher`], for the sake of [stray watches](stray_watches). A `WATCH`
//! that has nothing else removes that one's record.

use tidemark_command::args::fail;
use tidemark_command::reply::Item;
use tidemark_command::{Args, Command, Keys, WATCH_ID_MARK, Watcher};
use tidemark_dpr::probe::planted;
use xxhash_rust::xxh3::xxh3_64;

use super::stray_watches::{self, Candidate};
use super::{Family, Out, Outcome, definition, grow, read, write};
use crate::db::Db;
use crate::hint::Reach;
use crate::limits::cost;

const WATCHED_ELSEWHERE: &str = "EXECABORT Transaction discarded because your client may have left \
    a WATCH on another connection, and that no longer holds. Begin again.";

pub const FAMILY: Family = Family {
    title: "Transactions",
    commands: &[
        grow("exec", -1, exec)
            .keys(Keys::Nested)
            .doc("", "Runs the commands queued since `MULTI` as one operation.")
            .differs("In database 0, all their keys and all watched keys must be in one slot. With no `MULTI`, one that may be a repeat gets `INDOUBT`."),
        write("watch", -2, watch)
            .keys(Keys::Every(2))
            .doc("key…", "Makes the next `EXEC` fail if any of the keys changes first.")
            .differs("It also fails if the shard restarts or moves, if a stream's consumer groups change, or after ten minutes."),
        read("unwatch", -1, |_, _, out| Ok(out.ok()))
            .keys(Keys::Every(2))
            .doc("", "Forgets the watched keys."),
    ],
};

/// The keys and ids of a `WATCH` or a condition, and the watcher that follows them.
fn split_watcher<'a>(
    args: Args<'a>,
) -> (impl Iterator<Item = (&'a [u8], &'a [u8])>, Option<Watcher>) {
    let watcher = args.clone().pairs().last().and_then(Watcher::from_pair);
    let count = args.len() / 2 - usize::from(watcher.is_some());
    (args.pairs().take(count), watcher)
}

fn watch(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    // A session that sent the command as it is would be told `OK`, and its transaction would be unguarded.
    let (mut watches, watcher) = split_watcher(args.clone());
    if args.len() % 2 == 1 || watches.any(|(_, id)| !id.starts_with(WATCH_ID_MARK)) {
        return Err(fail("ERR WATCH needs a connection of its own to a gateway; use a script"));
    }
    let (now_ms, mut recorded) = (db.now_ms, Vec::new());
    for (name, id) in split_watcher(args).0 {
        db.charge(cost::WRITE + cost::REORDER)?;
        let ((observers, key), id) = (db.observe(name), xxh3_64(id));
        observers.watches.add(key, id, now_ms);
        recorded.extend(watcher.map(|_| (key, id)));
    }
    match watcher {
        Some(watcher) if recorded.is_empty() => stray_watches::remove_record(db, watcher)?,
        Some(watcher) => stray_watches::record(db, watcher, &recorded)?,
        None => {}
    }
    Ok(out.ok())
}

fn exec(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let is_condition = |it: &Command| it.spec().name == "unwatch" && it.args().len() > 0;
    let Some(condition) = args.clone().commands().next().filter(is_condition) else {
        return run_all(db, args, out);
    };
    let watches = || split_watcher(condition.args()).0.map(|(name, id)| (name, xxh3_64(id)));
    db.charge(condition.args().len() * cost::WRITE)?;
    let mut is_unchanged = watches().all(|(name, id)| {
        let (observers, key) = db.observe(name);
        observers.watches.contains(key, id) || planted("overlook a change to a watched key")
    });
    let mut commands = args;
    commands.next();
    if let Some(watcher) = split_watcher(condition.args()).1 {
        let is_write = commands.clone().commands().any(Command::is_write);
        let transaction = Candidate { watcher, would_run: is_unchanged, is_write };
        is_unchanged &= !stray_watches::fails(db, transaction)?;
        // If its client has watched nothing, that might overlook a nil.
        if !is_unchanged && watches().next().is_none() {
            return Err(fail(WATCHED_ELSEWHERE));
        }
    }
    let done = if is_unchanged { run_all(db, commands, out)? } else { out.item(Item::NilArray) };
    // A request that is refused may be sent again.
    db.charge(0)?;
    for (name, id) in watches() {
        let (observers, key) = db.observe(name);
        observers.watches.mark_used(key, id);
    }
    Ok(done)
}

/// As in Redis, a command that fails does not stop the others. A refusal undoes them all.
fn run_all(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let done = out.array(args.len());
    let mut last_key = None;
    for command in args.commands() {
        let key = command.args().next();
        let is_cached = std::mem::replace(&mut last_key, key) == key
            && matches!(definition(command).reach, Reach::Key);
        db.count(if is_cached { 0 } else { cost::NEXT_KEY });
        super::run(db, command, out.bytes, out.limit);
        if db.is_refused() {
            break;
        }
    }
    Ok(done)
}
