//! Any damage to a copy's log and snapshot files: it loads exactly what was written or nothing, and
//! a new owner can still write to it.

#![no_main]

#[path = "../../crates/log/tests/common/mod.rs"]
mod common;

use common::{DIR, Rig, load, recover, replica};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use tidemark_dpr::Epoch;
use tidemark_log::{Limits, MemDisk, SECTOR_BYTES};

#[derive(Arbitrary, Debug)]
enum Damage<'a> {
    Overwrite {
        sector: u8,
        at: u8,
        with: &'a [u8],
    },
    Insert {
        sector: u8,
        at: u8,
        bytes: &'a [u8],
    },
    Truncate {
        sector: u8,
        at: u8,
    },
    /// A write that landed in the wrong place.
    Misdirect {
        to: u8,
        file: u8,
        sector: u8,
    },
    Rename {
        number: u64,
        is_snapshot: bool,
    },
    Remove,
}

fn read(disk: &MemDisk, pick: u8) -> Option<(String, Vec<u8>)> {
    let files = disk.fs(DIR).list().unwrap();
    let (name, stat) = files.get(usize::from(pick).checked_rem(files.len())?)?.clone();
    let mut bytes = vec![0; stat.size as usize];
    disk.fs(DIR).open(&name).unwrap().read_at(0, &mut bytes).unwrap();
    Some((name, bytes))
}

fn inflict(disk: &MemDisk, file: u8, damage: Damage) -> Option<()> {
    let (mut name, mut bytes) = read(disk, file)?;
    let place = |bytes: &[u8], sector: u8, at: u8| {
        (usize::from(sector) * SECTOR_BYTES + usize::from(at)).checked_rem(bytes.len())
    };
    let overwrite =
        |bytes: &mut [u8], with: &[u8]| bytes.iter_mut().zip(with).for_each(|(a, b)| *a = *b);
    let old_name = name.clone();
    match damage {
        Damage::Overwrite { sector, at, with } => {
            let at = place(&bytes, sector, at)?;
            overwrite(&mut bytes[at..], with);
        }
        Damage::Insert { sector, at, bytes: extra } => {
            let at = place(&bytes, sector, at)?;
            bytes.splice(at..at, extra.iter().copied());
        }
        Damage::Truncate { sector, at } => bytes.truncate(place(&bytes, sector, at)?),
        Damage::Misdirect { to, file, sector } => {
            let (other, to) = (read(disk, file)?.1, place(&bytes, to, 0)?);
            let stray = other[place(&other, sector, 0)?..].chunks(SECTOR_BYTES).next()?;
            overwrite(&mut bytes[to..], stray);
        }
        Damage::Rename { number, is_snapshot } => {
            name = format!("{number:012}.{}", if is_snapshot { "snap" } else { "log" });
        }
        Damage::Remove => return disk.fs(DIR).remove(&name).ok(),
    }
    let mut fs = disk.fs(DIR);
    fs.remove(&old_name).and(fs.remove(&name)).unwrap();
    let mut file = fs.create(&name).unwrap();
    file.append(&[&bytes]).and(file.sync()).and(fs.sync_dir()).ok()
}

fuzz_target!(|damages: Vec<(u8, Damage)>| {
    let (mut rig, [disk]) = Rig::in_memory(1);
    rig.commit("a");
    rig.write("b");
    rig.snapshot(&["one", "two"]);
    rig.write("c");
    let end = rig.write("d");
    for (file, damage) in damages {
        inflict(&disk, file, damage);
    }
    if let Ok(loaded) = load(&mut replica(disk.fs(DIR)), end) {
        assert!(loaded == ["one", "two", "c", "d"] || loaded == ["a", "b", "c", "d"], "{loaded:?}");
    }
    rig.replicas[0] = replica(disk.fs(DIR));
    rig.take_over(Epoch(2), end, Limits::default());
    if rig.writer.needs_refill() {
        rig.snapshot(&["all"]);
    }
    let end = rig.write("e");
    if rig.writer.is_persisted(end) {
        assert_eq!(recover(&disk, end).unwrap().last().unwrap(), "e");
    }
});
