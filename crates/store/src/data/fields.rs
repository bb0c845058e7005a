//! Hashes and sets. A set is a hash whose values nobody reads.

use super::{Bucket, Entry, Packed, Region, Scalar, Table, Value, Walk};

pub type Field<'a> = (&'a [u8], Scalar<'a>);

/// A large hash or set: an [`Entry`] for each field.
pub struct FieldTable {
    table: Table<Entry>,
    entry_bytes: usize,
}

impl FieldTable {
    pub fn new(seed: u64, region: &Region) -> Self {
        FieldTable { table: Table::new(seed, region), entry_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + self.entry_bytes
    }

    /// See [`Table::walk`].
    pub fn walk<'a>(&'a self, walk: &mut Walk, mut visit: impl FnMut(Field<'a>) -> bool) {
        self.table.walk(walk, Bucket::prefetch, |entry| visit(field(entry)));
    }

    /// Sets or removes a field, first showing `replacing` what it was.
    pub fn assign(
        &mut self,
        name: &[u8],
        value: Option<Scalar>,
        replacing: impl FnOnce(Option<Scalar>),
    ) {
        let key = self.table.key(name);
        let found = self.table.find(key);
        replacing(found.map(|(_, entry)| field(entry).1));
        self.entry_bytes -= found.map_or(0, |(_, entry)| entry.memory_bytes());
        let place = match (found.map(|(place, _)| place), value.map(Value::String)) {
            (Some(place), Some(value)) => {
                *self.table.at(place) = Entry::holding(key.tag(), name, None, value);
                place
            }
            (None, Some(value)) => {
                self.table.insert(key.hash, Entry::holding(key.tag(), name, None, value))
            }
            (Some(place), None) => return drop(self.table.remove(place)),
            (None, None) => return,
        };
        self.entry_bytes += self.table.at(place).memory_bytes();
    }
}

fn field(entry: &Entry) -> Field<'_> {
    let Value::String(value) = entry.value() else { panic!("a field holds a string") };
    (entry.key(), value)
}

/// A hash or set of either size, to read.
#[derive(Clone, Copy)]
pub enum Fields<'a> {
    Small(Packed<'a>),
    Large(&'a FieldTable),
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn len(self) -> usize {
        match self {
            Fields::Small(packed) => packed.len(),
            Fields::Large(fields) => fields.len(),
        }
    }

    /// See [`Table::spread`].
    #[inline]
    pub fn spread(self) -> usize {
        match self {
            Fields::Small(_) => 1,
            Fields::Large(fields) => fields.table.spread(),
        }
    }

    /// See [`Table::tries_per_sample`].
    pub fn tries_per_sample(self) -> usize {
        match self {
            Fields::Small(_) => 1,
            Fields::Large(fields) => fields.table.tries_per_sample(),
        }
    }

    /// How many fields a look-up passes, other than by their hashes.
    #[inline]
    pub fn searched(self) -> usize {
        match self {
            Fields::Small(packed) => packed.len(),
            Fields::Large(_) => 0,
        }
    }

    #[inline]
    pub fn get(self, name: &[u8]) -> Option<Scalar<'a>> {
        match self {
            Fields::Small(packed) => packed.find(name).map(|found| found.value),
            Fields::Large(FieldTable { table, .. }) => {
                table.get(table.key(name)).map(|e| field(e).1)
            }
        }
    }

    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(Field<'a>)) {
        self.scan(
            0,
            || (),
            |field| {
                visit(field);
                true
            },
        );
    }

    /// Visits every field, unless `visit` fails.
    #[inline(always)]
    pub fn try_for_each<E>(
        self,
        mut visit: impl FnMut(Field<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut result = Ok(());
        self.scan(
            0,
            || (),
            |field| {
                if result.is_ok() {
                    result = visit(field);
                }
                result.is_ok()
            },
        );
        result
    }

    /// See [`Table::scan`]. A small value is visited whole.
    #[inline(always)]
    pub fn scan(
        self,
        cursor: u64,
        pass_empty: impl Fn(),
        mut visit: impl FnMut(Field<'a>) -> bool,
    ) -> Option<u64> {
        match self {
            Fields::Small(packed) => {
                packed.iter().for_each(|field| _ = visit(field));
                None
            }
            Fields::Large(fields) => {
                fields.table.scan(cursor, pass_empty, |entry| visit(field(entry)))
            }
        }
    }

    pub fn sample(self, mut random: impl FnMut() -> u64) -> Option<Field<'a>> {
        match self {
            Fields::Small(packed) => packed.iter().nth(random() as usize % packed.len().max(1)),
            Fields::Large(fields) => fields.table.sample(random).map(field),
        }
    }
}
