//! The kernel's accounts of threads and cores. Without `/proc` there are none, and nothing is pinned.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use super::{CoreId, Loops, slice};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Thread {
    process: u32,
    id: u32,
}

/// Running totals.
#[derive(Clone, Copy, Default)]
pub(super) struct ThreadTimes {
    pub ran: Duration,
    /// It was ready to run, and had no core.
    pub waited: Duration,
}

impl Thread {
    pub fn all_of(process: u32) -> impl Iterator<Item = Thread> {
        let tasks = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
        let ids = tasks.filter_map(|task| task.file_name().to_str()?.parse().ok());
        ids.map(move |id| Thread { process, id })
    }

    pub fn loops_of(process: u32, loops: Loops) -> Vec<Thread> {
        let Loops::Named(prefixes) = loops else { return vec![Thread { process, id: process }] };
        let is_loop = |name: String| prefixes.iter().any(|prefix| name.starts_with(prefix));
        Thread::all_of(process).filter(|thread| thread.read("comm").is_some_and(is_loop)).collect()
    }

    /// Its process, if it is that one's main thread.
    pub fn as_main(&self) -> Option<u32> {
        (self.id == self.process).then_some(self.process)
    }

    pub fn exists(&self) -> bool {
        self.read("comm").is_some()
    }

    pub fn times(&self) -> Option<ThreadTimes> {
        let text = self.read("schedstat")?;
        let mut times = text.split(' ').filter_map(|it| it.parse().ok()).map(Duration::from_nanos);
        Some(ThreadTimes { ran: times.next()?, waited: times.next()? })
    }

    pub fn last_core(&self) -> Option<CoreId> {
        const PLACE_AFTER_THE_NAME: usize = 36;
        self.read("stat")?.rsplit_once(") ")?.1.split(' ').nth(PLACE_AFTER_THE_NAME)?.parse().ok()
    }

    pub fn is_background(&self) -> bool {
        slice::is_background(self.id)
    }

    pub fn is_brief(&self) -> bool {
        slice::is_brief(self.id)
    }

    /// The thread may have ended, and a refusal only costs time.
    pub fn set_affinity(&self, cores: &CpuSet) {
        if let Some(id) = Pid::from_raw(self.id as i32) {
            let _ = sched_setaffinity(Some(id), cores);
        }
    }

    pub fn read(&self, file: &str) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/task/{}/{file}", self.process, self.id)).ok()
    }
}

/// The processor time that all of a process's threads have used.
pub(super) fn process_time(process: u32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both pointers are to locals, which outlive the calls.
    let is_read = unsafe {
        libc::clock_getcpuclockid(process as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// How long each core has been idle in all.
pub(super) struct CoreTimes(BTreeMap<CoreId, Duration>);

impl CoreTimes {
    pub fn read() -> CoreTimes {
        CoreTimes::parse(&fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn parse(text: &str) -> CoreTimes {
        const TICK: Duration = Duration::from_millis(10);
        let core = |line: &str| {
            let mut fields = line.strip_prefix("cpu")?.split(' ').map(|it| it.parse::<u64>().ok());
            let (id, idle, iowait) = (fields.next()??, fields.nth(3)??, fields.next()??);
            Some((id as CoreId, TICK.mul_f64((idle + iowait) as f64)))
        };
        CoreTimes(text.lines().filter_map(core).collect())
    }

    pub fn idle(&self, core: CoreId) -> Duration {
        self.0.get(&core).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::{gettid, sched_getaffinity};

    use super::super::set_of;
    use super::*;

    #[test]
    fn a_core_is_idle_while_it_waits_for_a_disk_too() {
        let times =
            CoreTimes::parse("cpu  9 9 9 9 9 9\ncpu3 1 2 3 400 100 6\nintr 1 2 3 4 5 6 7\n");
        assert_eq!(Vec::from_iter(times.0), [(3, Duration::from_secs(5))]);
    }

    #[test]
    fn a_loop_is_found_by_its_name_and_on_the_core_that_it_is_pinned_to() {
        let allowed = sched_getaffinity(None).unwrap();
        let last = (0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap();
        let story = move || {
            let found = Thread::loops_of(std::process::id(), Loops::Named(&["sought-"]));
            assert_eq!(
                Vec::from_iter(found.iter().map(|it| it.id as i32)),
                [gettid().as_raw_pid()]
            );
            found[0].set_affinity(&set_of([last]));
            assert!(!found[0].is_background());
            slice::mark_as_background();
            assert!(found[0].is_background());
            found[0].last_core()
        };
        let thread = std::thread::Builder::new().name("sought-1".to_owned()).spawn(story);
        assert_eq!(thread.unwrap().join().unwrap(), Some(last));
    }
}
