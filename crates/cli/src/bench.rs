//! `tidemark bench`, and the credentials that it presents.

use std::path::PathBuf;

use tidemark_node::{read_password, up};
use tidemark_runtime::{Security, TlsFiles};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    bench: tidemark_bench::Args,
    // These two let the generator into a cluster that has a password or TLS
    // (journal/18-links-over-tcp.md), and have no gain to measure. They are off because they must
    // match the cluster. Give them if it asks for them and you do not use `--dir`.
    /// The file that holds the clients' password. With --dir, the cluster's own is used
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    password_file: Option<PathBuf>,
    /// Use TLS, trusting this authority (PEM). With --dir, the cluster's own is used
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "redis"])]
    tls_ca: Option<PathBuf>,
}

pub fn run(Args { bench, password_file, tls_ca }: Args) -> anyhow::Result<()> {
    let Security { password, tls, .. } = match bench.dir() {
        Some(dir) => up::open(dir)?.security(),
        None => Security {
            password: password_file.as_deref().map(read_password).transpose()?,
            tls: tls_ca.map(TlsFiles::trusting),
            peer_secret: None,
        },
    };
    tidemark_bench::run(&bench, Security { password, tls, peer_secret: None })
}
