//! Hashes and sets. A set is a hash whose values nobody reads.

use super::{
    Bucket, Collection, Deadline, Entry, Packed, Region, Scalar, Table, Timers, Value, Walk,
};

/// What a hash's index of deadlines takes besides its alarms: mostly its tree's first node.
const TIMERS_BYTES: usize = size_of::<Timers>() + 176;

pub type Field<'a> = (&'a [u8], Scalar<'a>);

/// A large hash or set: an [`Entry`] for each field.
pub struct FieldTable {
    table: Table<Entry>,
    entry_bytes: usize,
    /// Only while a field has a deadline. Each alarm is at its deadline.
    timers: Option<Box<Timers>>,
}

impl FieldTable {
    pub fn new(seed: u64, region: &Region) -> Self {
        FieldTable { table: Table::new(seed, region), entry_bytes: 0, timers: None }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let timer_bytes = self.timers.as_ref().map_or(0, |it| TIMERS_BYTES + it.memory_bytes());
        self.table.memory_bytes() + self.entry_bytes + timer_bytes
    }

    /// Those that are chosen among the first `count` of [`Table::iter_from`].
    pub fn choose_from(
        &self,
        random: u64,
        count: usize,
        mut is_chosen: impl FnMut() -> bool,
    ) -> Vec<Field<'_>> {
        self.table.iter_from(random).take(count).filter(|_| is_chosen()).map(field).collect()
    }

    /// See [`Table::walk`].
    pub fn walk<'a>(
        &'a self,
        walk: &mut Walk,
        mut visit: impl FnMut(Field<'a>, Option<Deadline>) -> bool,
    ) {
        self.table.walk(walk, Bucket::prefetch, |entry| visit(field(entry), entry.deadline()));
    }

    #[inline]
    pub fn deadline(&self, name: &[u8]) -> Option<Deadline> {
        self.timers.as_ref().and_then(|_| self.table.get(self.table.key(name))?.deadline())
    }

    /// No field expires before this.
    #[inline]
    pub fn first_alarm(&self) -> Option<i64> {
        self.timers.as_ref()?.first().map(|(alarm, _)| alarm)
    }

    /// The alarms that are due, each with the hash of its field's name.
    pub fn alarms_by(&self, now_ms: i64) -> impl Iterator<Item = (i64, u64)> {
        self.timers.iter().flat_map(|it| it.iter()).take_while(move |&(at, _)| at <= now_ms)
    }

    /// The names of the fields whose deadlines have passed, earliest first.
    pub fn expired(&self, now_ms: i64) -> impl Iterator<Item = &[u8]> {
        self.alarms_by(now_ms).filter_map(move |(alarm, hash)| {
            let (_, entry) = self.table.ringing(alarm, hash);
            (entry.deadline() <= Some(now_ms)).then(|| entry.key())
        })
    }

    /// Returns how many bytes were copied, or `None` if there is no such field.
    pub fn set_deadline(&mut self, name: &[u8], new: Option<Deadline>) -> Option<usize> {
        let key = self.table.key(name);
        let (place, old) = self.table.find(key)?;
        let timer = self.timers.get_or_insert_default().reset(key.hash, old.timer(), new);
        self.timers.take_if(|timers| timers.count() == 0);
        if let Some(timer) = old.timer().and(timer) {
            self.table.at(place).renew_timer(timer);
            return Some(0);
        }
        let new = Entry::holding(key.tag(), name, timer, old.value());
        self.entry_bytes = self.entry_bytes + new.memory_bytes() - old.memory_bytes();
        Some(std::mem::replace(self.table.at(place), new).memory_bytes())
    }

    /// Sets or removes a field, first showing `replacing` what it was. One that is set keeps its
    /// deadline, and one that is removed must have none.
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
                let entry = self.table.at(place);
                *entry = Entry::holding(key.tag(), name, entry.timer(), value);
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

impl Entry {
    #[inline(always)]
    pub fn field_table(&self) -> Option<&FieldTable> {
        if let Collection::Fields(_, fields) = self.collection()? { Some(fields) } else { None }
    }

    /// The earliest alarm among its fields, if it holds a hash.
    #[inline(always)]
    pub fn field_alarm(&self) -> Option<i64> {
        self.field_table()?.first_alarm()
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

    #[inline]
    pub fn deadline(self, name: &[u8]) -> Option<Deadline> {
        if let Fields::Large(fields) = self { fields.deadline(name) } else { None }
    }

    #[inline]
    pub fn has_deadlines(self) -> bool {
        matches!(self, Fields::Large(FieldTable { timers: Some(_), .. }))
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
