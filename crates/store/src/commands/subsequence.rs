//! `LCS`: the longest common subsequence of two strings.

use tidemark_command::Args;
use tidemark_command::reply::Item;

use super::{Out, Outcome, SYNTAX, fail};
use crate::data::Scalar;
use crate::db::Db;

pub fn lcs(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let keys = [db.key(args.bytes()), db.key(args.bytes())];
    let [a, b] = keys.map(|key| {
        let value = db
            .string(key)
            .map_err(|_| fail("ERR The specified keys must contain string values"))?;
        Ok::<_, super::Fail>(
            value.unwrap_or(Scalar::Bytes(&[])).with_bytes(|bytes| db.copy(bytes))?,
        )
    });
    let (a, b) = (a?, b?);
    let ([mut wants_len, mut wants_runs, mut with_run_len], mut least_run) = ([false; 3], 0);
    while let Some(word) = args.word() {
        match word.get() {
            b"len" => wants_len = true,
            b"idx" => wants_runs = true,
            b"withmatchlen" => with_run_len = true,
            b"minmatchlen" => least_run = args.int()?.max(0) as usize,
            _ => return Err(SYNTAX),
        }
    }
    if wants_len && wants_runs {
        return Err(fail("ERR If you want both the length and indexes, please just use IDX."));
    }
    db.charge((a.len() + 1) * (b.len() + 1) * 5)?;
    let pairs = common(&a, &b);
    if wants_len {
        return Ok(out.count(pairs.len()));
    } else if !wants_runs {
        return Ok(out.bulk(&pairs.iter().rev().map(|&(at, _)| a[at]).collect::<Vec<_>>()));
    }
    let runs = pairs.chunk_by(|later, earlier| *later == (earlier.0 + 1, earlier.1 + 1));
    let runs: Vec<_> = runs.filter(|run| run.len() >= least_run).collect();
    out.item(Item::Map(2));
    out.field("matches").array(runs.len());
    for run in runs {
        out.array(2 + usize::from(with_run_len));
        for last in [run[0].0, run[0].1] {
            out.array(2);
            out.count(last + 1 - run.len());
            out.count(last);
        }
        with_run_len.then(|| out.count(run.len()));
    }
    Ok(out.field("len").count(pairs.len()))
}

/// Where each byte of the subsequence is in the two strings, last first.
fn common(a: &[u8], b: &[u8]) -> Vec<(usize, usize)> {
    // The length for each pair of prefixes. The bound on work keeps the shorter string under 2¹⁶.
    let at = |i: usize, j: usize| i * (b.len() + 1) + j;
    let mut lengths = vec![0u16; at(a.len() + 1, 0)];
    for (i, j) in (0..a.len()).flat_map(|i| (0..b.len()).map(move |j| (i, j))) {
        lengths[at(i + 1, j + 1)] = match a[i] == b[j] {
            true => lengths[at(i, j)].saturating_add(1),
            false => lengths[at(i, j + 1)].max(lengths[at(i + 1, j)]),
        };
    }
    let (mut i, mut j, mut pairs) = (a.len(), b.len(), Vec::new());
    while i > 0 && j > 0 {
        if a[i - 1] == b[j - 1] {
            (i, j) = (i - 1, j - 1);
            pairs.push((i, j));
        } else if lengths[at(i - 1, j)] > lengths[at(i, j - 1)] {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    pairs
}
