//! Watches how much memory the machine has to spare, which is all that followers may take.
//!
//! The machine, each control group around this process, and its limit on address space all set a bound.
//! A quarter of each is left for served data to grow into, for loads, and for other programs.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use rustix::process::{Resource, getrlimit};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RESERVE_DIVISOR: i64 = 4;
const NO_NEWS: i64 = i64::MIN;
/// For each version of control groups: its mount, its files of the limit and of the use, and the count of cached files.
const GROUPS: [(&str, [&str; 3]); 2] = [
    ("/sys/fs/cgroup", ["memory.max", "memory.current", "inactive_file "]),
    (
        "/sys/fs/cgroup/memory",
        ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file "],
    ),
];

pub struct MachineMemory {
    news: Arc<AtomicI64>,
    /// Of this process, at the last look. It is 0 if that is unknown.
    resident_bytes: Arc<AtomicU64>,
}

impl MachineMemory {
    /// The kernel may take milliseconds to add up a group, so a thread asks it.
    pub fn watch(node_workers: u16) -> io::Result<MachineMemory> {
        let news = Arc::new(AtomicI64::new(NO_NEWS));
        let resident_bytes = Arc::<AtomicU64>::default();
        let watcher = MachineMemory { news: news.clone(), resident_bytes: resident_bytes.clone() };
        thread::Builder::new().name("memory".into()).spawn(move || {
            tidemark_runtime::cores::mark_as_background();
            loop {
                let shared = machine().into_iter().chain(groups()).min();
                let share = shared.map(|bytes| bytes / i64::from(node_workers.max(1)));
                let least = share.into_iter().chain(address_space()).min();
                let resident_kib = own_kib("VmRSS:").unwrap_or(0);
                resident_bytes.store(resident_kib as u64 * 1024, Ordering::Relaxed);
                news.store(least.unwrap_or(NO_NEWS), Ordering::Relaxed);
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(watcher)
    }

    /// This worker's share of what is spare, once for each look. It is negative if too much is in use.
    #[inline]
    pub fn take_spare_bytes(&self) -> Option<i64> {
        (self.news.load(Ordering::Relaxed) != NO_NEWS)
            .then(|| self.news.swap(NO_NEWS, Ordering::Relaxed))
            .filter(|&bytes| bytes != NO_NEWS)
    }

    pub fn resident_bytes(&self) -> Option<u64> {
        Some(self.resident_bytes.load(Ordering::Relaxed)).filter(|&bytes| bytes > 0)
    }
}

fn spare(limit_bytes: i64, used_bytes: i64) -> i64 {
    limit_bytes - limit_bytes / RESERVE_DIVISOR - used_bytes
}

fn number_after(text: &str, label: &str) -> Option<i64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

fn machine() -> Option<i64> {
    let info = read_to_string("/proc/meminfo").ok()?;
    let total_kib = number_after(&info, "MemTotal:")?;
    Some(spare(total_kib, total_kib - number_after(&info, "MemAvailable:")?) * 1024)
}

fn groups() -> Option<i64> {
    let memberships = read_to_string("/proc/self/cgroup").ok()?;
    let paths =
        memberships.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
            ("", path) => Some((GROUPS[0], path)),
            ("memory", path) => Some((GROUPS[1], path)),
            _ => None,
        });
    let around = paths.flat_map(|((mount, names), path)| {
        Path::new(path).ancestors().filter_map(move |it| group(&Path::new(mount).join(it), names))
    });
    around.min()
}

/// `None` if it has no limit.
fn group(dir: &Path, [limit, used, cached]: [&str; 3]) -> Option<i64> {
    let number = |name, label| number_after(&read_to_string(dir.join(name)).ok()?, label);
    let limit_bytes = number(limit, "")?;
    Some(spare(limit_bytes, number(used, "")? - number("memory.stat", cached).unwrap_or(0)))
}

fn address_space() -> Option<i64> {
    let limit_bytes = i64::try_from(getrlimit(Resource::As).current?).ok()?;
    Some(spare(limit_bytes, own_kib("VmSize:")? * 1024))
}

fn own_kib(label: &str) -> Option<i64> {
    number_after(&read_to_string("/proc/self/status").ok()?, label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_spares_what_leaves_a_quarter_of_its_limit_free_of_all_but_cached_files() {
        let dir = tempfile::tempdir().unwrap();
        let spare_with = |limit: &str, used: &str| {
            let stat = "anon 5\ninactive_file 100\nactive_file 7\n";
            for (name, text) in [("max", limit), ("current", used), ("stat", stat)] {
                std::fs::write(dir.path().join(format!("memory.{name}")), text).unwrap();
            }
            group(dir.path(), GROUPS[0].1)
        };
        assert_eq!(spare_with("1000\n", "500\n"), Some(350));
        assert_eq!(spare_with("1000\n", "900\n"), Some(-50));
        assert_eq!(spare_with("max\n", "900\n"), None);
    }
}
