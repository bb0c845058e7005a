//! `tidemark import`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_import::{ClientCertificate, ConnectionInfo, Options, Pass};
use tidemark_node::admin::roll_call;
use tidemark_node::read_password;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A Redis server, or any node of a Redis Cluster: HOST:PORT, or a redis:// or rediss:// URL
    source: String,
    /// A file with the source's password
    #[arg(long, value_name = "FILE")]
    source_password_file: Option<PathBuf>,
    /// A certificate in PEM, for a source or a master that asks its clients for one
    #[arg(long, value_name = "FILE", requires = "source_key")]
    source_cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "source_cert")]
    source_key: Option<PathBuf>,
    /// Where the source's database 0 goes. Choose 1 for an application that expects one server
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = 0..16)]
    database: i64,
    /// Run even if the cluster has keys, as to catch up. Those that the source lacks are deleted
    #[arg(long)]
    overwrite: bool,
    /// A database of the cluster whose keys are not from this source. Repeat it for others
    #[arg(long, value_name = "N")]
    unrelated: Vec<u32>,
    /// Give up after this many passes, if the source keeps changing
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = 2..)]
    passes: i64,
    /// The URL of a gateway's durable port, in place of --dir or --config. TLS needs this
    #[arg(long, value_name = "URL", conflicts_with_all = ["dir", "config"])]
    to: Option<String>,
    /// A file with the password for --to
    #[arg(long, value_name = "FILE", requires = "to")]
    to_password_file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let options = Options {
        source: server(&args.source, args.source_password_file.as_deref())?,
        source_certificate: (args.source_cert.as_deref().zip(args.source_key.as_deref()))
            .map(|(cert, key)| ClientCertificate::read(cert, key))
            .transpose()?,
        target: match &args.to {
            Some(url) => server(url, args.to_password_file.as_deref())?,
            None => durable_port(&args.target)?,
        },
        database: args.database as u8,
        may_overwrite: args.overwrite,
        unrelated: args.unrelated,
        max_passes: args.passes as usize,
    };
    let style = ProgressStyle::with_template("{msg} {bar:40} {human_pos}/{human_len} keys");
    let bar = ProgressBar::new(0).with_style(style.expect("it is valid"));
    let last = tidemark_import::import(&options, |pass| {
        let doing = if pass.number == 1 { "copying" } else { "verifying" };
        let message = format!("pass {}: {doing}", pass.number);
        if bar.is_hidden() && bar.message() != message {
            eprintln!("{message} about {} keys", pass.expected_keys);
        }
        bar.set_message(message);
        bar.set_length(pass.expected_keys);
        bar.set_position(pass.seen_keys);
    });
    bar.finish_and_clear();
    report(&last?)
}

fn server(url: &str, password_file: Option<&Path>) -> anyhow::Result<ConnectionInfo> {
    let mut server = address(url)?;
    if let Some(path) = password_file {
        ensure!(server.redis.password.is_none(), "give a password in a file or a URL, not in both");
        server.redis.password = Some(read_password(path)?);
    }
    Ok(server)
}

fn address(text: &str) -> anyhow::Result<ConnectionInfo> {
    let url = if text.contains("://") { text.to_owned() } else { format!("redis://{text}") };
    url.parse().context("give HOST:PORT, or a URL such as redis://user:password@host:6379")
}

fn durable_port(target: &Target) -> anyhow::Result<ConnectionInfo> {
    let cluster = target.cluster()?;
    ensure!(
        cluster.config.tls.is_none(),
        "the cluster uses TLS. Give --to a rediss:// URL with a name that its certificate has, and \
         put its authority in SSL_CERT_FILE"
    );
    let mut gateways = Vec::new();
    for machine in cluster.machines.values() {
        let port = SocketAddr::new(machine.ip, machine.gateway_ports.durable);
        let mut gateway = address(&port.to_string())?;
        gateway.redis.password = cluster.security().password;
        gateways.push(gateway);
    }
    tidemark_import::first_to_serve(gateways, &roll_call::identify(&cluster)?.to_string())
        .context("no gateway of the cluster answers; see `tidemark status`")
}

fn report(
    Pass { number, seen_keys, changed, examples, failures, .. }: &Pass,
) -> anyhow::Result<()> {
    for (name, why) in failures {
        println!("not copied: {name}: {why}");
    }
    if *changed > 0 {
        bail!(
            "the copy is not verified: {changed} keys still differed in pass {number}, such as {}. \
             Stop writing to the source, and run this again with --overwrite",
            examples.join(", ")
        );
    }
    ensure!(failures.is_empty(), "{} could not be copied; the rest are verified", failures.len());
    println!("imported {seen_keys} keys; all are committed, and verified against the source");
    Ok(())
}
