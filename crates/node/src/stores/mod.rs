//! The coordinator's store on a real disk. It is [`embedded`] for a coordinator that has it to
//! itself, and in [`etcd`] for several.

pub mod embedded;
pub mod etcd;
mod reserve;

use std::error::Error;
use std::panic::{set_hook, take_hook};
use std::path::Path;

use tidemark_coordinator::CoordinatorStore;

use self::embedded::{EmbeddedError, EmbeddedStore};
use self::etcd::{EtcdOptions, EtcdStore};
use crate::{Cluster, Machine};

/// The store as a coordinator on `machine` uses it.
pub(crate) fn open(
    cluster: &Cluster,
    machine: &Machine,
) -> Result<Box<dyn CoordinatorStore>, Box<dyn Error + Send + Sync>> {
    let config = &cluster.config;
    if config.etcd.is_empty() {
        return Ok(Box::new(open_embedded(&machine.store_dir())?));
    }
    Ok(Box::new(EtcdStore::new(&EtcdOptions {
        urls: config.etcd.clone(),
        cluster_name: config.name.clone(),
        source_ip: machine.source_ip(),
        tls: config.etcd_tls.as_ref().map(Into::into).or(cluster.security().tls),
    })?))
}

/// redb panics on some damaged files, such as one cut short at the wrong page. A release build
/// cannot catch a panic, so a hook says what it means.
fn open_embedded(dir: &Path) -> Result<EmbeddedStore, EmbeddedError> {
    let (usual_hook, named) = (take_hook(), dir.to_owned());
    set_hook(Box::new(move |panic| {
        let why = format!("redb panicked on reading it ({})", panic.to_string().replace('\n', " "));
        eprintln!("error: {}", EmbeddedError::Damaged { dir: named.clone(), why });
        std::process::exit(1);
    }));
    let store = EmbeddedStore::open(dir);
    set_hook(usual_hook);
    store
}
