//! `tidemark up`: a whole cluster on this machine.

use std::path::PathBuf;
use std::time::Duration;

use tidemark_archive::Url;
use tidemark_node::up::{self, Protection, UpOptions};
use tidemark_node::{DEFAULT_PORT, Knobs, TlsPaths, parse_span};

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its files. Run again on the same one, it recovers
    #[arg(long, value_name = "D", default_value = up::DEFAULT_DIR)]
    dir: PathBuf,
    /// The gateways' session port. The fast port is P+4 and the durable port P+5. All other ports
    /// lie in the 999 above it
    #[arg(long, value_name = "P", default_value_t = DEFAULT_PORT)]
    port: u16,
    /// Fixed when the cluster is made [default: 128]
    #[arg(long, value_name = "N")]
    shards: Option<usize>,
    /// Stand-ins for machines, from 127.0.0.10 up [default: 1, or 3 with --copies 2]
    #[arg(long, value_name = "M")]
    nodes: Option<usize>,
    // Zones are off as they are in a config (journal/211-zones-and-two-machines.md). Set this to
    // rehearse the loss of one.
    /// Node i of M is in zone i*Z/M, and a shard's copies lie in different zones [default: as it was
    /// last time, or none]
    #[arg(long, value_name = "Z")]
    zones: Option<usize>,
    /// Shard-serving processes in all [default: as it was last time, or one for every two cores]
    #[arg(long, value_name = "W")]
    workers: Option<usize>,
    // A second copy outlives a lost or stalled disk: through a stall of 3 s, reply p99 was 16 ms
    // against 1.9 s (five machines, journal/38-a-stalled-disk.md). It is off because it needs three
    // nodes, which here share one machine. Turn it on if each node has its own disk, or to preload
    // a real cluster.
    /// How many nodes' disks hold a version before it counts as persisted: 1 or 2 [default: 1]
    #[arg(long, value_name = "K")]
    copies: Option<usize>,
    // With standbys, a killed leader held a write and its commit for 486 to 523 ms, with no
    // rollback (journal/25-coordinator-stores.md). It is off because you must run an etcd first.
    // Turn it on to preload a real cluster's failover.
    /// Keep the coordinator's store in this etcd, and run standby coordinators
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    // This lets any second be restored. It is off because it needs a store, which takes all that is
    // logged (journal/970-writing-the-archive.md). Set it wherever the data matters.
    /// Copy the log to this directory or s3://bucket/prefix, so that any second can be restored
    /// [default: as it was last time, or none]
    #[arg(long, value_name = "URL")]
    archive: Option<Url>,
    /// How far back the archive reaches: seconds, or a span such as 90m [default: as it was last
    /// time, or 1day]
    #[arg(long, value_name = "T", value_parser = parse_span)]
    archive_keep: Option<Duration>,
    /// Stop adding to the archive of the last run
    #[arg(long, conflicts_with = "archive")]
    no_archive: bool,
    #[command(flatten)]
    tuning: Knobs,
    #[command(flatten)]
    security: SecurityArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
struct SecurityArgs {
    // A password keeps out strangers (journal/18-links-over-tcp.md). No gain was measured. It is
    // off because `up` listens only on loopback. Set it if you do not trust the machine's other
    // users.
    /// Clients must give the password in this file [default: as it was last time, or none]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Stop asking for the password of the last run
    #[arg(long, conflicts_with = "password_file")]
    no_password: bool,
    /// Named users with limited rights, in the format of Redis's `aclfile` [default: as it was
    /// last time, or D/users.acl]
    #[arg(long, value_name = "FILE")]
    acl_file: Option<PathBuf>,
    /// Go back from the --acl-file of the last run to D/users.acl
    #[arg(long, conflicts_with = "acl_file")]
    no_acl_file: bool,
    // These three turn on TLS, so that links cannot be read or taken over
    // (journal/18-links-over-tcp.md). That gain has no figure. It is off because it needs
    // certificates, and an early build peaked at 6.9M operations a second with it, against 9.8M
    // (journal/39-the-first-measurements.md). Turn it on to preload a cluster on a network that
    // you do not trust.
    /// Use TLS everywhere, trusting this authority (PEM) [default: as it was last time, or no TLS]
    #[arg(long, value_name = "FILE", requires_all = ["tls_cert", "tls_key"])]
    tls_ca: Option<PathBuf>,
    /// A certificate that has the DNS name `tidemark`
    #[arg(long, value_name = "FILE", requires = "tls_ca")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_ca")]
    tls_key: Option<PathBuf>,
    /// Stop using the TLS of the last run
    #[arg(long, conflicts_with = "tls_ca")]
    no_tls: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { dir, port, shards, nodes, zones, workers, copies, etcd, tuning, security, .. } =
        args;
    let SecurityArgs { password_file, acl_file, tls_ca, tls_cert, tls_key, .. } = security;
    let tls = tls_ca.zip(tls_cert.zip(tls_key)).map(|(ca, (cert, key))| TlsPaths { ca, cert, key });
    let options = UpOptions {
        dir,
        port,
        shards,
        nodes,
        zones,
        workers,
        copies,
        etcd,
        password_file: protection(password_file, security.no_password),
        acl_file: protection(acl_file, security.no_acl_file),
        tls: protection(tls, security.no_tls),
        archive: protection(args.archive, args.no_archive),
        archive_keep: args.archive_keep,
        tuning,
    };
    Ok(up::up(&options)?)
}

fn protection<T>(given: Option<T>, is_dropped: bool) -> Protection<T> {
    given.map_or(if is_dropped { Protection::Off } else { Protection::AsBefore }, Protection::On)
}
