//! The C library: the Rust client behind handles. Every exported function is in this file, but for
//! `tidemark_message`. `clients/c` has the header that is generated from it, and the manual.
//!
//! C's names are used as they are, so that one search finds both sides. A caller promises only that
//! each pointer is null or points to what its type and length say.

#![allow(non_camel_case_types, clippy::missing_safety_doc)]

mod handles;
mod queue;
mod session;
mod status;
mod values;

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::ptr::null;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ::tidemark_client::{ActionLog, Client, Config, Security, TlsFiles};
use pollster::block_on;
use queue::{Finished, Queue, with_queue};
use session::{Call, Lease, Slot, keep_for_thread, lease};
use status::tidemark_status::{self, *};
use status::{Checked, explain, fail, status_of};
use values::{
    copy_chain, optional_text, output, text, tidemark_bytes, tidemark_command, tidemark_reply,
};

/// A connection to a whole cluster, which mends itself. Threads may share it.
#[repr(C)]
pub struct tidemark_client {
    pub id: u64,
}

/// One player's commands, in order. It runs one call at a time, from any thread.
#[repr(C)]
pub struct tidemark_session {
    pub id: u64,
}

/// Keeps many sessions' calls in flight for one thread.
#[repr(C)]
pub struct tidemark_queue {
    pub id: u64,
}

/// Zero or null is the default for each.
#[repr(C)]
pub struct tidemark_options {
    // This admits the client to a cluster that has a password (journal/18-links-over-tcp.md). No
    // gain was measured. It is off because it must match the cluster's. Set it if there is one.
    pub password: *const c_char,
    // This lets sessions pass between this client and gateways (journal/50-adoption-gaps.md). No
    // gain was measured. It is off because the secret gives a peer's powers. Set it only if
    // sessions must pass.
    /// With it the client is trusted as a gateway is, and shares the gateways' tokens.
    pub peer_secret: *const c_char,
    // TLS keeps links from being read or taken over (journal/18-links-over-tcp.md). That gain has
    // no figure, and an early build peaked at 6.9M operations a second with it, against 9.8M
    // (journal/39-the-first-measurements.md). It is off because it must match the cluster. Set it
    // if that has TLS.
    /// The PEM file of the cluster's authority. It turns TLS on.
    pub tls_ca_file: *const c_char,
    // A timeout bounds how long a call waits (journal/88-futures-that-do-their-own-io.md). No gain
    // was measured. It is off because a command that times out is in doubt, and must be resolved.
    // Set it if the caller cannot wait out an outage.
    /// How long a command or a wait may take. The default is to wait for as long as it takes.
    pub timeout_ms: u32,
    /// The default is 10 seconds.
    pub connect_timeout_ms: u32,
}

/// Operations 1 to `kept` are committed, and those after them are undone.
#[repr(C)]
pub struct tidemark_rollback {
    pub worldline: u64,
    pub kept: u64,
    /// An array of the lost commands, from number `kept + 1`. Each is an array of its name and
    /// arguments, or nil if it ran before the session was resumed. It is good until the session is
    /// freed, or is asked for its rollback again.
    pub lost: *const tidemark_reply,
}

/// What a started call would have returned, had it blocked.
#[repr(C)]
pub struct tidemark_completion {
    pub tag: u64,
    pub session: tidemark_session,
    pub status: tidemark_status,
    /// Null for a wait, and unless the status is `TIDEMARK_OK`. If the session has been freed, it
    /// is good until the queue's next completion is taken.
    pub reply: *const tidemark_reply,
}

struct Connection {
    client: Client,
    timeout: Option<Duration>,
}

fn duration(ms: u32) -> Option<Duration> {
    (ms > 0).then(|| Duration::from_millis(ms.into()))
}

/// Connects to the cluster that has a gateway at `host:port`. `options` may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_connect(
    gateway: *const c_char,
    options: Option<&tidemark_options>,
    client: Option<&mut MaybeUninit<tidemark_client>>,
) -> tidemark_status {
    status_of(|| {
        let handle = output(client, tidemark_client { id: 0 })?;
        // SAFETY: the caller's promise, here and below.
        let (gateway, mut config) = (unsafe { text(gateway) }?, Config::default());
        if let Some(options) = options {
            // SAFETY: as above.
            let owned = |pointer| unsafe { optional_text(pointer) }.map(|it| it.map(String::from));
            config.security = Security {
                password: owned(options.password)?,
                peer_secret: owned(options.peer_secret)?,
                tls: owned(options.tls_ca_file)?.map(TlsFiles::trusting),
            };
            config.connect_timeout =
                duration(options.connect_timeout_ms).unwrap_or(config.connect_timeout);
        }
        let client = block_on(Client::connect_with(gateway, config));
        let client = client.map_err(|error| fail(TIDEMARK_CANNOT_CONNECT, error))?;
        let timeout = options.and_then(|options| duration(options.timeout_ms));
        handle.id = handles::insert(Arc::new(Connection { client, timeout }));
        Ok(())
    })
}

/// Its sessions go on working. The connections close when the last of them is freed.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_client_free(client: tidemark_client) -> tidemark_status {
    status_of(|| handles::remove::<Connection>(client.id))
}

/// Starts a session. That sends nothing, and costs the cluster nothing.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_session_new(
    client: tidemark_client,
    session: Option<&mut MaybeUninit<tidemark_session>>,
) -> tidemark_status {
    tidemark_session_in(client, 0, session)
}

/// Starts a session in a numbered database, from 0 to 15. It stays there, also once it is resumed.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_session_in(
    client: tidemark_client,
    database: u32,
    session: Option<&mut MaybeUninit<tidemark_session>>,
) -> tidemark_status {
    status_of(|| {
        let handle = output(session, tidemark_session { id: 0 })?;
        let connection = handles::get::<Connection>(client.id)?;
        let opened = connection.client.session_in(database).map_err(explain)?;
        handle.id = session::open(opened, connection.timeout);
        Ok(())
    })
}

/// Takes over a session by the token that its last holder gave. It does not wait. If only the
/// cluster can tell that the token is bad, the session's commands and waits get
/// `TIDEMARK_BAD_TOKEN` instead, and none of them runs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_resume(
    client: tidemark_client,
    token: *const c_char,
    session: Option<&mut MaybeUninit<tidemark_session>>,
) -> tidemark_status {
    status_of(|| {
        let handle = output(session, tidemark_session { id: 0 })?;
        let connection = handles::get::<Connection>(client.id)?;
        // SAFETY: the caller's promise.
        let resumed = connection.client.resume_at_once(unsafe { text(token) }?);
        handle.id = session::open(resumed.map_err(explain)?, connection.timeout);
        Ok(())
    })
}

/// A call that is under way goes on, and its completion still comes.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_session_free(session: tidemark_session) -> tidemark_status {
    status_of(|| handles::remove::<Slot>(session.id))
}

// This is `tidemark_options.timeout_ms` for one session, and is off unless that is set. See there
// for when to set it (journal/88-futures-that-do-their-own-io.md).
/// How long each of its commands and waits may take from now on. Zero is no limit.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_set_timeout(
    session: tidemark_session,
    timeout_ms: u32,
) -> tidemark_status {
    status_of(|| lease(session.id).map(|mut lease| lease.timeout = duration(timeout_ms)))
}

/// Runs a command exactly once: its name, then its arguments. The reply is not yet committed.
/// `reply` may be null if it is not wanted. Unless the status is `TIDEMARK_OK`, it is set to null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_execute(
    session: tidemark_session,
    args: *const tidemark_bytes,
    count: usize,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    block(unsafe { with_command(session, args, count) }, Call::Execute, reply)
}

/// Runs up to 64 writes on any shards, whole or not at all, and returns once that is committed. The
/// reply has each command's. Any `DEBIT`s and `HDEBIT`s must come first. If one of them fails, those
/// before it are paid back, and the status is `TIDEMARK_COMMAND_ERROR`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_chain(
    session: tidemark_session,
    commands: *const tidemark_command,
    count: usize,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    block(unsafe { with_chain(session, None, commands, count) }, Call::Chain, reply)
}

/// Like `tidemark_chain`, but it happens once, whichever sessions send it. Its outcome is kept in `key` for
/// so many seconds. Until then the same commands get that outcome and change nothing, and others get the
/// command error `CONFLICT`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_chain_once(
    session: tidemark_session,
    key: tidemark_bytes,
    seconds: u64,
    commands: *const tidemark_command,
    count: usize,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    block(unsafe { with_chain(session, Some((key, seconds)), commands, count) }, Call::Chain, reply)
}

/// Runs commands whose keys share a slot as one operation, like `MULTI` and `EXEC`. The reply has each
/// command's. A command's own error is among them as a `TIDEMARK_ERROR`, and does not stop the others.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_transaction(
    session: tidemark_session,
    commands: *const tidemark_command,
    count: usize,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    block(unsafe { with_transaction(session, commands, count) }, Call::Execute, reply)
}

/// Begins an action: commands that are seen through to their commit, whatever a rollback takes.
/// Until it ends, commands and chains wait out outages, whatever the timeout. Every command that the
/// session is given meanwhile is the action's, so keep other code from it. `tidemark_acknowledge` and
/// `tidemark_token` get `TIDEMARK_BUSY`.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_begin_action(session: tidemark_session) -> tidemark_status {
    status_of(|| {
        let state = &mut *lease(session.id)?;
        if state.action.is_some() {
            return Err(fail(TIDEMARK_BUSY, "a session runs one action at a time"));
        }
        state.action = Some(ActionLog::new(&state.session));
        Ok(())
    })
}

/// Waits until the action is committed, and ends it. `TIDEMARK_AGAIN` means that a rollback took some
/// of it, and has been acknowledged: send its commands again from the first, and then call this again.
/// Those that were kept give their earlier replies, and do not run twice. So the action must send the
/// same commands whenever it gets the same replies. A rollback that took earlier work too is
/// `TIDEMARK_ROLLBACK`. Nobody finishes an action whose process dies, so make a trade a chain.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_end_action(session: tidemark_session) -> tidemark_status {
    block(lease(session.id), Call::EndAction, None)
}

/// Gives up the action, if there is one, even during a call. It does not wait, and undoes nothing.
/// If a rollback took commands that the action has not done again, the session's next calls get
/// `TIDEMARK_ROLLBACK` for those.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_abandon_action(session: tidemark_session) -> tidemark_status {
    status_of(|| handles::get::<Slot>(session.id).map(|slot| slot.abandon_action()))
}

/// For a wrapper that has itself refused one of an action's calls, since another was under way.
/// Such an action is not replayed, and ends with `TIDEMARK_ROLLBACK` instead. A call that gets
/// `TIDEMARK_BUSY` from this library has the same effect. It may be called during a call.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_note_overlap(session: tidemark_session) -> tidemark_status {
    status_of(|| handles::get::<Slot>(session.id).map(|slot| slot.note_overlap()))
}

/// Waits until every command so far is committed, and so will survive any failure.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_wait_committed(session: tidemark_session) -> tidemark_status {
    block(lease(session.id), Call::WaitCommitted, None)
}

/// Finishes the command that is in doubt, as `tidemark_execute` would have. It has no timeout.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_resolve(
    session: tidemark_session,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    block(lease(session.id), Call::Resolve, reply)
}

/// Describes the loss that `TIDEMARK_ROLLBACK` told of, or returns `TIDEMARK_NOTHING`.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_get_rollback(
    session: tidemark_session,
    rollback: Option<&mut MaybeUninit<tidemark_rollback>>,
) -> tidemark_status {
    status_of(|| {
        let out = output(rollback, tidemark_rollback { worldline: 0, kept: 0, lost: null() })?;
        let mut lease = lease(session.id)?;
        let told = lease.rollback.clone();
        let told =
            told.ok_or_else(|| fail(TIDEMARK_NOTHING, "no rollback awaits acknowledgement"))?;
        let (worldline, lost) = (told.worldline.0.into(), lease.list_lost(&told));
        *out = tidemark_rollback { worldline, kept: told.kept, lost };
        Ok(())
    })
}

/// Accepts that loss, if there is one. Numbering goes on from what was kept. It does not wait.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_acknowledge(session: tidemark_session) -> tidemark_status {
    status_of(|| {
        let state = &mut *lease(session.id)?;
        state.check_no_action()?;
        if let Some(rollback) = &state.rollback {
            block_on(state.session.acknowledge(rollback)).map_err(explain)?;
            state.rollback = None;
        }
        Ok(())
    })
}

/// Ends the session here, and gives what `tidemark_resume` needs to go on with it elsewhere.
/// The string is good until the session is freed. It does not wait.
/// `UNAVAILABLE` means that the cluster has been silent for over its session TTL. The session stays.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_token(
    session: tidemark_session,
    token: Option<&mut MaybeUninit<*const c_char>>,
) -> tidemark_status {
    status_of(|| {
        let out = output(token, null())?;
        let mut lease = lease(session.id)?;
        lease.check_no_action()?;
        lease.check_seen().map_err(explain)?;
        let token = block_on(lease.session.token()).map_err(|error| lease.tell(error))?;
        let token = lease.token.insert(Arc::new(CString::new(token).expect("a token is base64")));
        *out = token.as_ptr();
        keep_for_thread(Some(token.clone()));
        Ok(())
    })
}

/// The number of the last command that was answered. The first is 1.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_issued(
    session: tidemark_session,
    number: Option<&mut MaybeUninit<u64>>,
) -> tidemark_status {
    status_of(|| {
        let out = output(number, 0)?;
        lease(session.id).map(|lease| *out = lease.session.issued())
    })
}

/// How many commands were known to be committed at the session's last call. More may be.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_committed(
    session: tidemark_session,
    number: Option<&mut MaybeUninit<u64>>,
) -> tidemark_status {
    status_of(|| {
        let out = output(number, 0)?;
        lease(session.id).map(|lease| *out = lease.session.known_committed())
    })
}

/// A queue serves sessions of any client.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_queue_new(
    queue: Option<&mut MaybeUninit<tidemark_queue>>,
) -> tidemark_status {
    status_of(|| {
        let handle = output(queue, tidemark_queue { id: 0 })?;
        handle.id = handles::insert(Arc::new(Mutex::new(Queue::default())));
        Ok(())
    })
}

/// A command whose completion has not been taken is left in doubt, unless it had no effect.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_queue_free(queue: tidemark_queue) -> tidemark_status {
    status_of(|| handles::remove::<Mutex<Queue>>(queue.id))
}

/// Starts `tidemark_execute`, and copies the arguments. If this returns `TIDEMARK_OK`, exactly one
/// completion will carry `tag`, and the session is busy until that has been taken.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_start_execute(
    queue: tidemark_queue,
    session: tidemark_session,
    args: *const tidemark_bytes,
    count: usize,
    tag: u64,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    start(queue, unsafe { with_command(session, args, count) }, Call::Execute, tag)
}

/// Starts `tidemark_chain`, in the same way.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_start_chain(
    queue: tidemark_queue,
    session: tidemark_session,
    commands: *const tidemark_command,
    count: usize,
    tag: u64,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    start(queue, unsafe { with_chain(session, None, commands, count) }, Call::Chain, tag)
}

/// Starts `tidemark_chain_once`, in the same way.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_start_chain_once(
    queue: tidemark_queue,
    session: tidemark_session,
    key: tidemark_bytes,
    seconds: u64,
    commands: *const tidemark_command,
    count: usize,
    tag: u64,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    let lease = unsafe { with_chain(session, Some((key, seconds)), commands, count) };
    start(queue, lease, Call::Chain, tag)
}

/// Starts `tidemark_transaction`, in the same way.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidemark_start_transaction(
    queue: tidemark_queue,
    session: tidemark_session,
    commands: *const tidemark_command,
    count: usize,
    tag: u64,
) -> tidemark_status {
    // SAFETY: the caller's promise.
    start(queue, unsafe { with_transaction(session, commands, count) }, Call::Execute, tag)
}

/// Starts `tidemark_wait_committed`, in the same way.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_start_wait_committed(
    queue: tidemark_queue,
    session: tidemark_session,
    tag: u64,
) -> tidemark_status {
    start(queue, lease(session.id), Call::WaitCommitted, tag)
}

/// Starts `tidemark_end_action`, in the same way. If its completion is never taken, the action is
/// abandoned.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_start_end_action(
    queue: tidemark_queue,
    session: tidemark_session,
    tag: u64,
) -> tidemark_status {
    start(queue, lease(session.id), Call::EndAction, tag)
}

/// Starts `tidemark_resolve`, in the same way.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_start_resolve(
    queue: tidemark_queue,
    session: tidemark_session,
    tag: u64,
) -> tidemark_status {
    start(queue, lease(session.id), Call::Resolve, tag)
}

/// Sends what has been started and reads what has come. If no call has finished and some are under
/// way, it waits up to `timeout_ms` for one. `ready`, which may be null, is how many can be taken.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_poll(
    queue: tidemark_queue,
    timeout_ms: u32,
    ready: Option<&mut MaybeUninit<usize>>,
) -> tidemark_status {
    let count = with_queue(queue.id, |it| Ok(it.poll(duration(timeout_ms).unwrap_or_default())));
    ready.map(|ready| ready.write(count.unwrap_or(0)));
    status_of(|| count.map(drop))
}

/// Takes a finished call, or returns `TIDEMARK_NOTHING`. It does no I/O. If the completion's status
/// is an error, `tidemark_message` describes that.
#[unsafe(no_mangle)]
pub extern "C" fn tidemark_next(
    queue: tidemark_queue,
    completion: Option<&mut MaybeUninit<tidemark_completion>>,
) -> tidemark_status {
    status_of(|| {
        let session = tidemark_session { id: 0 };
        let empty =
            tidemark_completion { tag: 0, session, status: TIDEMARK_NOTHING, reply: null() };
        let out = output(completion, empty)?;
        let finished = with_queue(queue.id, |queue| Ok(queue.collect()))?;
        let Finished { tag, mut lease, outcome } =
            finished.ok_or_else(|| fail(TIDEMARK_NOTHING, "no call has finished"))?;
        (out.tag, out.session.id) = (tag, lease.id);
        out.status = status_of(|| lease.deliver(outcome).map(|reply| out.reply = reply));
        Ok(())
    })
}

unsafe fn with_command(
    session: tidemark_session,
    args: *const tidemark_bytes,
    count: usize,
) -> Checked<Lease> {
    let mut lease = lease(session.id)?;
    // SAFETY: the caller's promise.
    unsafe { lease.command.copy(args, count) }?;
    Ok(lease)
}

unsafe fn with_transaction(
    session: tidemark_session,
    commands: *const tidemark_command,
    count: usize,
) -> Checked<Lease> {
    let mut lease = lease(session.id)?;
    // SAFETY: the caller's promise.
    unsafe { lease.command.copy_transaction(commands, count) }?;
    Ok(lease)
}

unsafe fn with_chain(
    session: tidemark_session,
    name: Option<(tidemark_bytes, u64)>,
    commands: *const tidemark_command,
    count: usize,
) -> Checked<Lease> {
    let mut lease = lease(session.id)?;
    // SAFETY: the caller's promise.
    lease.chain = Some(unsafe { copy_chain(name, commands, count) }?);
    Ok(lease)
}

fn block(
    lease: Checked<Lease>,
    call: Call,
    reply: Option<&mut MaybeUninit<*const tidemark_reply>>,
) -> tidemark_status {
    let result = lease.and_then(|mut lease| {
        let outcome = block_on(lease.perform(call));
        // First, so that the session can use the reply's buffers again.
        keep_for_thread(None);
        lease.deliver(outcome).inspect(|_| keep_for_thread(Some(lease.reply.clone())))
    });
    reply.map(|reply| reply.write(result.unwrap_or(null())));
    status_of(|| result.map(drop))
}

fn start(queue: tidemark_queue, lease: Checked<Lease>, call: Call, tag: u64) -> tidemark_status {
    status_of(|| with_queue(queue.id, |queue| lease.map(|lease| queue.start(lease, call, tag))))
}
