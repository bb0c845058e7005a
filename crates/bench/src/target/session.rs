//! What the generator needs to know of a session, whichever client holds it.

use smallvec::SmallVec;
use tidemark_dpr::cache::prefetch_bytes;
use tidemark_dpr::{Rollback, Session, SessionId, Time, WorldLine};

use crate::memory::prefetch;
use crate::model::Effect;

pub trait PlayerSession: Send {
    /// What an actor holds while its session is away.
    fn vacant() -> Self;
    fn issued(&self) -> u64;
    /// The world-line in which its last operation ran.
    fn worldline(&self) -> WorldLine;
    /// Whether it is known to have nothing left to lose.
    fn is_committed(&self) -> bool;
    /// `None` if the client shows the cut, so that the lane can keep one record for all.
    fn history(&mut self) -> Option<&mut History>;
    /// Starts to fetch whatever it points to.
    fn prefetch(&self) {}
}

impl PlayerSession for Session {
    #[inline]
    fn vacant() -> Session {
        Session::new(SessionId(0))
    }

    #[inline]
    fn issued(&self) -> u64 {
        self.issued()
    }

    #[inline]
    fn worldline(&self) -> WorldLine {
        self.worldline()
    }

    fn is_committed(&self) -> bool {
        self.after().is_none()
    }

    #[inline]
    fn history(&mut self) -> Option<&mut History> {
        None
    }
}

/// What an application can know of its session: how many operations it has made, and which of
/// them it might still be told to undo.
#[derive(Default)]
pub struct History {
    pub issued: u64,
    pub committed: u64,
    pub worldline: WorldLine,
    /// Oldest first.
    effects: SmallVec<[Noted; 3]>,
}

struct Noted {
    effect: Effect,
    /// The low bits of the operation's number.
    number: u32,
    /// Rounded up.
    replied_ms: u32,
}

impl Noted {
    #[inline]
    fn number(&self, issued: u64) -> u64 {
        issued - u64::from((issued as u32).wrapping_sub(self.number))
    }
}

impl History {
    /// Notes the newest operation. By promise 5, whatever was answered before `safe_before` cannot
    /// be lost together with it, and so by promise 2 cannot be lost at all.
    #[inline]
    pub fn record(&mut self, effect: Option<Effect>, now: Time, safe_before: Time) {
        let is_safe = |noted: &&Noted| {
            noted.number(self.issued) <= self.committed
                || u64::from(noted.replied_ms) * 1_000_000 < safe_before.0
        };
        match self.effects.iter().take_while(is_safe).count() {
            safe if safe == self.effects.len() => self.effects.clear(),
            0 => {}
            safe => drop(self.effects.drain(..safe)),
        }
        if let Some(effect) = effect {
            let replied_ms = now.0.div_ceil(1_000_000) as u32;
            self.effects.push(Noted { effect, number: self.issued as u32, replied_ms });
        }
    }

    /// Starts to fetch what [`record`](Self::record) will touch.
    #[inline]
    pub fn prefetch(&self) {
        if self.effects.spilled() {
            prefetch_bytes(self.effects.as_ptr(), size_of_val(&self.effects[..]) + 1);
        }
    }

    /// Accepts a loss, and gives the lost effects, oldest first.
    pub fn roll_back(&mut self, Rollback { kept, .. }: Rollback) -> Vec<Effect> {
        let issued = std::mem::replace(&mut self.issued, kept);
        self.committed = kept;
        let lost = self.effects.drain(..).filter(|noted| noted.number(issued) > kept);
        lost.map(|noted| noted.effect).collect()
    }
}

/// An application's own handle on a session, with its history. Only a pointer moves about.
pub struct Tracked<S>(Option<Box<(History, S)>>);

impl<S> Tracked<S> {
    pub fn new(handle: S) -> Tracked<S> {
        Tracked(Some(Box::new((History::default(), handle))))
    }

    #[inline]
    pub fn parts(&mut self) -> &mut (History, S) {
        self.0.as_mut().expect("a vacant actor is not used")
    }

    #[inline]
    fn known(&self) -> &History {
        &self.0.as_ref().expect("a vacant actor is not used").0
    }
}

impl<S: Send> PlayerSession for Tracked<S> {
    #[inline]
    fn vacant() -> Self {
        Tracked(None)
    }

    #[inline]
    fn issued(&self) -> u64 {
        self.known().issued
    }

    #[inline]
    fn worldline(&self) -> WorldLine {
        self.known().worldline
    }

    fn is_committed(&self) -> bool {
        self.known().committed == self.known().issued
    }

    #[inline]
    fn history(&mut self) -> Option<&mut History> {
        Some(&mut self.parts().0)
    }

    #[inline]
    fn prefetch(&self) {
        self.0.as_deref().map(prefetch);
    }
}
