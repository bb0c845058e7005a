//! A child's side: it takes the credentials that its supervisor gives it, and reads no file.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Mutex, mpsc};

use tidemark_gateway::{Shared, UserFile};
use tidemark_runtime::TlsFiles;

use super::{
    Credentials, MAX_WAITING_EDITS, ToChild, ToSupervisor, receive, send, spawn, tls_sets,
};
use crate::Cluster;

/// What all the gateways' state machines in this process share.
pub(crate) static SHARED: LazyLock<Arc<Shared>> = LazyLock::new(Arc::default);

/// Call it once in each child, before it listens or dials.
pub(crate) fn subscribe(
    cluster: &Cluster,
    first: &Credentials,
    socket: UnixStream,
) -> io::Result<()> {
    let tls = tls_sets(cluster);
    take(first, &tls);
    // An event loop must not wait for a supervisor that is paused.
    let ((outbox, unsent), writer) = (mpsc::channel(), socket.try_clone()?);
    spawn("access-out", move || _ = unsent.iter().try_for_each(|it| send(&writer, &it)))?;
    let waiting = Arc::new(Mutex::new(BTreeMap::new()));
    if cluster.acl_file().is_some() {
        let (outbox, waiting, edits) = (outbox.clone(), waiting.clone(), AtomicU64::new(0));
        SHARED.users.set_editor(move |edit, outcome| {
            let (mut waiting, number) = (waiting.lock().unwrap(), edits.fetch_add(1, Relaxed));
            let has_room = waiting.len() < MAX_WAITING_EDITS;
            waiting.extend(has_room.then_some((number, outcome)));
            has_room && outbox.send(ToSupervisor::Edit(number, edit)).is_ok()
        });
    }
    spawn("access-in", move || {
        for message in receive(socket) {
            match message {
                ToChild::Credentials(credentials) => {
                    take(&credentials, &tls);
                    _ = outbox.send(ToSupervisor::Taken(credentials.revision));
                }
                ToChild::Mistake(text) => tracing::error!("{text}"),
                ToChild::Edited(number, edited) => {
                    waiting.lock().unwrap().remove(&number).map(|outcome| outcome.set(edited));
                }
            }
        }
    })
}

fn take(credentials: &Credentials, tls: &[Option<TlsFiles>]) {
    let Credentials { passwords, users, users_since, certificates, .. } = credentials;
    tidemark_runtime::admit_passwords(passwords);
    SHARED.users.set_passwords(passwords.clone());
    let users = UserFile::parse(users).expect("the supervisor has checked it");
    SHARED.users.load(users, users_since.clone());
    for set in tls.iter().zip(certificates) {
        if let (Some(files), Some(pems)) = set {
            files.stand_in(pems.clone());
        }
    }
}
