//! With an archive, a file that a copy removes is moved to one directory of its node, and is deleted
//! only once it has been archived. Until then it can be read as if it were still in the copy.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use tidemark_dpr::{ClusterId, ShardId};

use crate::format::{FileKind, FileName};
use crate::fs::{Fs, ReadFile, Stat, Volume, WriteFile};
use crate::replica::Replica;

pub const UNARCHIVED_DIR: &str = "unarchived";

/// The name in [`UNARCHIVED_DIR`] for one of a shard's files, if it is a segment or a snapshot. A copy
/// that is made again uses its numbers again, so the name has the inode too.
pub fn unarchived_name(shard: ShardId, name: &str, inode: u64) -> Option<String> {
    FileName::parse(name).map(|_| format!("{shard}-{inode}-{name}"))
}

/// The shard of a file in [`UNARCHIVED_DIR`].
pub fn unarchived_shard(name: &str) -> Option<ShardId> {
    Some(parse(name)?.0)
}

pub fn is_unarchived_snapshot(name: &str) -> bool {
    parse(name).is_some_and(|(.., name)| name.kind == FileKind::Snapshot)
}

fn parse(name: &str) -> Option<(ShardId, u64, FileName)> {
    let mut parts = name.split('-');
    let (shard, inode) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some((ShardId(shard), inode, FileName::parse(parts.next()?)?))
}

/// A segment or snapshot that is in its copy's directory, or has been moved from there.
#[derive(Clone, Copy)]
pub(crate) struct Listed {
    pub name: FileName,
    pub inode: u64,
    pub stat: Stat,
    pub is_moved: bool,
}

impl Listed {
    pub fn in_copy(files: &[(String, Stat)]) -> impl Iterator<Item = Listed> {
        files.iter().filter_map(|&(ref name, stat)| {
            Some(Listed {
                name: FileName::parse(name)?,
                inode: stat.stamp.inode,
                stat,
                is_moved: false,
            })
        })
    }

    /// A file only ever moves one way, so list a copy first and then these.
    pub fn moved(volume: &dyn Volume) -> io::Result<BTreeMap<ShardId, Vec<Listed>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (name, stat) in volume.dir(UNARCHIVED_DIR).list()? {
            let Some((shard, inode, name)) = parse(&name) else { continue };
            all.entry(shard).or_default().push(Listed { name, inode, stat, is_moved: true });
        }
        Ok(all)
    }

    /// Opens it, even if it has been moved since it was listed.
    pub fn peek(&self, volume: &dyn Volume, shard: ShardId) -> io::Result<Box<dyn ReadFile>> {
        let name = self.name.to_string();
        if !self.is_moved
            && let Ok(file) = volume.shard(shard).peek(&name)
        {
            return Ok(file);
        }
        let moved = unarchived_name(shard, &name, self.inode).expect("it is a log's file");
        volume.dir(UNARCHIVED_DIR).peek(&moved)
    }
}

/// A copy as it is now, without its shared logs. With `has_moved`, it has its unarchived files too.
pub(crate) fn view_of_copy(
    volume: &Arc<dyn Volume>,
    cluster: ClusterId,
    shard: ShardId,
    has_moved: bool,
) -> Replica {
    let fs = WithMoved { volume: volume.clone(), shard, has_moved, files: BTreeMap::new() };
    Replica::new(Box::new(fs), cluster, shard)
}

/// A copy's directory, only for reading, from which nothing goes that has been listed.
struct WithMoved {
    volume: Arc<dyn Volume>,
    shard: ShardId,
    /// Whether it also lists the files that went before.
    has_moved: bool,
    files: BTreeMap<FileName, Listed>,
}

impl Fs for WithMoved {
    fn location(&self) -> String {
        self.volume.shard(self.shard).location()
    }

    fn list(&mut self) -> io::Result<Vec<(String, Stat)>> {
        let mut all = self.volume.shard(self.shard).list()?;
        self.files = Listed::in_copy(&all).map(|it| (it.name, it)).collect();
        let mut moved =
            if self.has_moved { Listed::moved(&*self.volume)? } else { BTreeMap::new() };
        for file in moved.remove(&self.shard).into_iter().flatten() {
            self.files.entry(file.name).or_insert_with(|| {
                all.push((file.name.to_string(), file.stat));
                file
            });
        }
        Ok(all)
    }

    /// A file that has been archived and deleted meanwhile is given as empty, since the rest may do.
    fn open(&mut self, name: &str) -> io::Result<Box<dyn ReadFile>> {
        let file = FileName::parse(name).and_then(|it| self.files.get(&it));
        match file.ok_or(ErrorKind::NotFound)?.peek(&*self.volume, self.shard) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Box::new(Empty)),
            opened => opened,
        }
    }

    fn create(&mut self, _: &str) -> io::Result<Box<dyn WriteFile>> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&mut self, _: &str) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_dir(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn remove_dir(&mut self) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        None
    }
}

struct Empty;

impl ReadFile for Empty {
    fn size(&self) -> u64 {
        0
    }

    fn read_at(&mut self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(ErrorKind::UnexpectedEof.into())
    }
}
