//! A small filesystem, which only root can mount.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::skip;

pub struct SmallDisk(pub PathBuf);

impl SmallDisk {
    pub fn mount(at: PathBuf) -> Option<SmallDisk> {
        fs::create_dir_all(&at).unwrap();
        let mount =
            Command::new("mount").args(["-t", "tmpfs", "-osize=32m", "small"]).arg(&at).output();
        let is_mounted = mount.is_ok_and(|output| output.status.success());
        if !is_mounted {
            skip("mounting a small disk needs root");
        }
        is_mounted.then(|| SmallDisk(at))
    }

    pub fn fill(&self) {
        fs::write(self.0.join("ballast"), vec![1; 32 << 20]).unwrap_err();
    }

    /// Leaves enough that shards do not yet refuse writes.
    pub fn fill_all_but_2_mib(&self) {
        let disk = rustix::fs::statvfs(&self.0).unwrap();
        let bytes = disk.f_bavail * disk.f_frsize - (2 << 20);
        fs::write(self.0.join("ballast"), vec![1; bytes as usize]).unwrap();
    }

    pub fn empty(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}
