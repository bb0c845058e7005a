//! A real S3 server, with one bucket.

use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::{Ports, eventually, http, skip_even_in_ci};

pub struct Minio {
    server: Child,
    ports: Ports,
    dir: TempDir,
}

impl Minio {
    pub const URL: &str = "s3://game";
    pub const KEY_ID: &str = "the-key-id";
    pub const SECRET: &str = "the-secret-key";

    /// `None`, having said so, if it is not installed.
    pub fn start() -> Option<Minio> {
        let (ports, dir) = (Ports::reserve(), tempfile::tempdir().unwrap());
        std::fs::create_dir_all(dir.path().join("data/game")).unwrap();
        let address = format!("127.0.0.1:{}", ports.first);
        let mut minio = Command::new("minio");
        minio.args(["server", "--quiet", "--address", &address]).arg(dir.path().join("data"));
        minio.envs([("MINIO_ROOT_USER", Minio::KEY_ID), ("MINIO_ROOT_PASSWORD", Minio::SECRET)]);
        minio.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).env("HOME", dir.path());
        let Ok(server) = minio.stdout(Stdio::null()).spawn() else {
            skip_even_in_ci("minio is not installed; on conda-forge it is `minio-server`");
            return None;
        };
        let minio = Minio { server, ports, dir };
        let request = "GET /minio/health/cluster HTTP/1.0\r\nHost: minio\r\n\r\n";
        eventually("minio", || http(&address, request).is_ok_and(|it| it.contains("200 OK")));
        Some(minio)
    }

    /// What a command needs in its environment, so that it talks to this server and to no other.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.ports.first);
        vec![
            ("AWS_ENDPOINT_URL_S3", endpoint),
            ("AWS_ACCESS_KEY_ID", Minio::KEY_ID.into()),
            ("AWS_SECRET_ACCESS_KEY", Minio::SECRET.into()),
        ]
    }

    pub fn pid(&self) -> u32 {
        self.server.id()
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}
