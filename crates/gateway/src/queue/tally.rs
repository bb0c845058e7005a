//! Joins the shards' accounts of their activity into the cluster's.

use std::collections::BTreeMap;

use tidemark_command::reply::{Item, Malformed, Reader};

use crate::command::integer;

/// The most that `SLOWLOG GET` or `HOTKEYS` gives.
const MAX_ENTRIES: usize = 1024;
const USUAL_ENTRIES: usize = 10;

pub enum Tally {
    /// Entries that each begin with a number, highest first.
    Highest { limit: usize, entries: Vec<(i64, Vec<u8>)> },
    /// By command.
    Calls(BTreeMap<String, i64>),
}

impl Tally {
    /// A count that is wrong gets its error from the shards.
    pub fn highest(count: Option<&&[u8]>) -> Tally {
        let given = |count: &&[u8]| integer(count).unwrap_or(usize::MAX);
        let limit = count.map_or(USUAL_ENTRIES, given).min(MAX_ENTRIES);
        Tally::Highest { limit, entries: Vec::new() }
    }

    /// Takes the elements of one shard's array.
    pub fn add(&mut self, count: usize, reader: &mut Reader) -> Result<(), Malformed> {
        for _ in 0..count {
            let entry = reader.skip_value()?;
            let mut fields = Reader::new(entry);
            let (Item::Array(_), Item::Int(number)) = (fields.next()?, fields.next()?) else {
                return Err(Malformed);
            };
            match self {
                Tally::Highest { entries, .. } => entries.push((number, entry.to_vec())),
                Tally::Calls(calls) => {
                    let Item::Bulk(name) = fields.next()? else { return Err(Malformed) };
                    *calls.entry(String::from_utf8_lossy(name).into()).or_default() += number;
                }
            }
        }
        if let Tally::Highest { limit, entries } = self {
            entries.sort_by_key(|&(number, _)| std::cmp::Reverse(number));
            entries.truncate(*limit);
        }
        Ok(())
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Tally::Highest { entries, .. } => {
                Item::Array(entries.len()).encode(out);
                entries.iter().for_each(|(_, entry)| out.extend_from_slice(entry));
            }
            Tally::Calls(calls) => {
                let line = |(name, calls)| format!("cmdstat_{name}:calls={calls}\r\n");
                let lines: String = calls.iter().map(line).collect();
                Item::Bulk(format!("# Commandstats\r\n{lines}").as_bytes()).encode(out);
            }
        }
    }
}
