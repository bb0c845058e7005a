//! How commands keep [loans](crate::loan), and do to them what they would have done to the elements.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidemark_command::Database;
use tidemark_command::popped::ClaimTerms;
use tidemark_dpr::WorldLine;

use super::{Db, as_fields};
use crate::data::{Deadline, Fields, Key, Kind, Scalar};
use crate::effect::Effect;
use crate::limits::{Refusal, cost};
use crate::loan::{LIFE_MS, Lent, Loan, PopId, Withheld, hash_of, ledger_name, to_bytes};

impl Db<'_> {
    pub fn next_pop(&mut self) -> PopId {
        self.keyspace.observers.last_pop.advance(self.now_ms)
    }

    /// Records what was taken from a key that had this deadline.
    pub fn lend(
        &mut self,
        key: Key,
        deadline: Option<Deadline>,
        loans: &[Loan],
    ) -> Result<(), Refusal> {
        let name = ledger_name(self.database(), key.name);
        self.in_database(Database::LOANS, |db| {
            let ledger = db.key(&name);
            loans.iter().try_for_each(|loan| db.enter(ledger, loan))?;
            if db.deadline(ledger) != deadline {
                db.write(ledger, Effect::Expire(deadline))?;
            }
            Ok(())
        })
    }

    /// Records a pop whose reply waits for its commit, with the `push` that undoes it. It is not charged, since
    /// that could refuse a pop whose reply has been paid for.
    pub fn withhold(&mut self, pop: PopId, terms: ClaimTerms, push: &[u8]) {
        let uptime = self.keyspace.observers.uptime.unwrap_or_default();
        let (worldline, extra_time) = (WorldLine(terms.worldline), terms.extra_time());
        let (name, value) =
            (pop.withheld_name(), Withheld { worldline, uptime, extra_time, push }.encode());
        self.in_database(Database::LOANS, |db| {
            let at = db.keyspace.locate(db.hash(&name));
            db.changes.make(db.keyspace, at, Effect::Put(Scalar::Bytes(&value), None));
        });
    }

    pub fn is_disk_full(&self) -> bool {
        self.limits.is_disk_full
    }

    pub fn is_withheld(&self, pop: PopId) -> bool {
        self.has_entry_in(Database::LOANS, &pop.withheld_name())
    }

    pub fn stop_withholding(&mut self, pop: PopId) -> Result<(), Refusal> {
        if !self.is_withheld(pop) {
            return Ok(());
        }
        self.in_database(Database::LOANS, |db| {
            db.write(db.hash(&pop.withheld_name()), Effect::Delete)
        })
    }

    /// Gives `action` the key's ledger, if it has one.
    #[inline(always)]
    pub fn with_ledger<R: Default>(
        &mut self,
        key: Key,
        action: impl FnOnce(&mut Self, Key) -> Result<R, Refusal>,
    ) -> Result<R, Refusal> {
        match self.keyspace.has_loans() {
            true => self.visit_ledger(key, action),
            false => Ok(R::default()),
        }
    }

    #[cold]
    fn visit_ledger<R: Default>(
        &mut self,
        key: Key,
        action: impl FnOnce(&mut Self, Key) -> Result<R, Refusal>,
    ) -> Result<R, Refusal> {
        let name = ledger_name(self.database(), key.name);
        self.count(cost::long_name(&name));
        if self.keyspace.loans().is_none_or(|table| table.get(table.key(&name)).is_none()) {
            return Ok(R::default());
        }
        self.in_database(Database::LOANS, |db| {
            let ledger = db.key(&name);
            action(db, ledger)
        })
    }

    fn fields_of(&self, ledger: Key) -> Fields<'_> {
        as_fields(self.entry(ledger), Kind::Hash).expect("a ledger is a hash")
    }

    pub fn loan_in(&self, ledger: Key, field: &[u8]) -> Option<Loan> {
        self.fields_of(ledger).get(field)?.with_bytes(|value| Loan::decode(field, value))
    }

    /// In the order of their pops.
    pub fn loans_in(&self, ledger: Key) -> Result<Vec<Loan>, Refusal> {
        let mut loans = Vec::new();
        self.fields_of(ledger).try_for_each(|(field, value)| {
            value.with_bytes(|value| {
                loans.extend(Loan::decode(field, value));
                self.charge(cost::SORT + cost::VISIT + value.len())
            })
        })?;
        loans.sort_by_key(|loan| loan.pop);
        Ok(loans)
    }

    pub fn enter(&mut self, ledger: Key, loan: &Loan) -> Result<(), Refusal> {
        let (field, value) = (loan.field(), loan.value());
        self.write(ledger, Effect::Field(Kind::Hash, &field, Some(Scalar::Bytes(&value))))?;
        self.write(ledger, Effect::FieldDeadline(&field, Some(self.now_ms + LIFE_MS)))
    }

    pub fn strike(&mut self, ledger: Key, loan: &Loan) -> Result<(), Refusal> {
        self.write(ledger, Effect::Field(Kind::Hash, &loan.field(), None))?;
        self.delete_if_empty(ledger)
    }

    /// Deletes the key's ledger, or moves its deadline.
    #[inline(always)]
    pub fn change_loans(&mut self, key: Key, effect: Effect) -> Result<(), Refusal> {
        self.with_ledger(key, |db, ledger| db.write(ledger, effect))
    }

    #[inline(always)]
    pub fn cancel_lent_member(&mut self, key: Key, member: &[u8]) -> Result<(), Refusal> {
        self.with_ledger(key, |db, ledger| {
            let loan = db.loan_in(ledger, &to_bytes([hash_of(member)]));
            loan.map_or(Ok(()), |loan| db.strike(ledger, &loan))
        })
    }

    pub fn cancel_lent_scores(
        &mut self,
        key: Key,
        scores: RangeInclusive<f64>,
    ) -> Result<(), Refusal> {
        self.with_ledger(key, |db, ledger| {
            let mut loans = db.loans_in(ledger)?;
            loans.retain(
                |it| matches!(it.lent, Lent::Member { score, .. } if scores.contains(&score)),
            );
            loans.iter().try_for_each(|loan| db.strike(ledger, loan))
        })
    }

    /// Cancels up to `most` that are equal to this one.
    pub fn cancel_lent_elements(
        &mut self,
        key: Key,
        element: &[u8],
        mut most: usize,
    ) -> Result<(), Refusal> {
        self.with_ledger(key, |db, ledger| {
            let hash = hash_of(element);
            for mut loan in if most > 0 { db.loans_in(ledger)? } else { Vec::new() } {
                let Lent::Elements(all) = &mut loan.lent else { continue };
                let removed = all.extract_if(.., |it| *it == hash).take(most).count();
                if removed > 0 {
                    most -= removed;
                    db.enter(ledger, &loan)?;
                }
            }
            Ok(())
        })
    }

    /// Of one database, or of all.
    pub fn flush_loans(&mut self, only: Option<Database>) -> Result<(), Refusal> {
        let names = self.keyspace.loans().into_iter().flat_map(|it| it.iter()).map(|it| it.key());
        let names = names.filter(|name| PopId::of_withheld_name(name).is_none());
        let names = names.filter(|name| only.is_none_or(|it| name[0] == it.number()));
        let names = names.map(|name| self.copy(name)).collect::<Result<Vec<_>, _>>()?;
        names.iter().try_for_each(|name| {
            self.in_database(Database::LOANS, |db| db.write(db.hash(name), Effect::Delete))
        })
    }

    /// `to` has no loans.
    pub(super) fn rename_loans(&mut self, from: Key, to: Key) -> Result<(), Refusal> {
        let database = self.database();
        self.with_ledger(from, |db, ledger| {
            let (loans, deadline) = (db.loans_in(ledger)?, db.deadline(ledger));
            for pop in loans.iter().map(|loan| loan.pop).collect::<BTreeSet<_>>() {
                let forwarding = Effect::Put(Scalar::Bytes(to.name), Some(db.now_ms + LIFE_MS));
                db.write(db.hash(&pop.forwarding_name()), forwarding)?;
            }
            db.write(ledger, Effect::Delete)?;
            db.in_database(database, |db| db.lend(to, deadline, &loans))
        })
    }

    /// The present name of the key that a pop took from. It can be asked for only once.
    pub fn take_name_of(&mut self, pop: PopId, old_name: &[u8]) -> Result<Vec<u8>, Refusal> {
        let forwarding = pop.forwarding_name();
        self.in_database(Database::LOANS, |db| {
            let key = db.key(&forwarding);
            let Ok(Some(name)) = db.string(key) else { return db.copy(old_name) };
            let name = name.with_bytes(|name| db.copy(name))?;
            db.write(key, Effect::Delete).map(|()| name)
        })
    }
}
