//! A workload file, as `workloads/README.md` describes it.

use std::collections::BTreeMap;

use serde::Deserialize;

/// Players are numbered in 31 bits, which leaves a bit to mark a session as busy.
const MAX_PLAYERS: u32 = 1 << 31;
/// A value and its command must fit in one request.
const MAX_STATE_BYTES: usize = tidemark_proto::MAX_REQUEST_BYTES / 2;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{0}")]
    Setting(String),
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub sessions: u32,
    pub players: u32,
    /// Operations a second outside bursts. 0 is as fast as the cluster goes.
    pub rate: f64,
    pub churn_per_s: f64,
    pub world: Shape,
    pub skew: Skew,
    pub burst: Burst,
    pub mix: BTreeMap<Action, f64>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    pub boards: u32,
    pub queues: u32,
    pub items: u32,
    pub state_bytes: [usize; 2],
    // Above 0, states expire, which tests expiry under load. It is off because the main job has
    // none. Set it as short-expiries.toml does. It has no gain to measure;
    // journal/39-the-first-measurements.md has a run.
    pub state_ttl_s: u32,
    // With 16 realms, only one lost work when a worker was killed
    // (journal/39-the-first-measurements.md), or four on a later build (journal 266c). It is
    // off, at 1, because the main job's players all interact. Raise it to measure how well failures
    // are confined.
    pub realms: u32,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Skew {
    pub actor: f64,
    pub other: f64,
    pub board: f64,
    pub queue: f64,
    // Above 0, the hot keys move. It is off because the main job's stay put. Set it, as
    // hot-keys.toml does, to test a moving load. It has no gain to measure;
    // journal/39-the-first-measurements.md has a run.
    pub drift_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Burst {
    // Above 0, the load comes in bursts. It is off because the main job is steady. Set it, as
    // login-waves.toml does, to test bursts. It has no gain to measure;
    // journal/39-the-first-measurements.md has a run.
    pub every_s: f64,
    pub for_s: f64,
    pub times: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Trade,
    ReadState,
    WriteState,
    Peek,
    // This writes other players' states, so that they have several writers. It is off because the
    // main job's mix lacks it. Give it a weight, as hot-keys.toml does, to test such keys. No
    // journal entry covers it, and no gain was measured.
    Poke,
    Inventory,
    Loot,
    Rank,
    Top,
    Matchmake,
    Purchase,
    Sale,
    Order,
}

impl Default for Workload {
    fn default() -> Workload {
        let mix = [
            (Action::Trade, 20.0),
            (Action::ReadState, 25.0),
            (Action::WriteState, 20.0),
            (Action::Peek, 10.0),
            (Action::Inventory, 5.0),
            (Action::Loot, 10.0),
            (Action::Rank, 4.0),
            (Action::Top, 1.0),
            (Action::Matchmake, 5.0),
            (Action::Purchase, 0.1),
        ];
        Workload {
            sessions: 3_000_000,
            players: 12_000_000,
            rate: 6e6,
            churn_per_s: 2_000.0,
            world: Shape::default(),
            skew: Skew::default(),
            burst: Burst::default(),
            mix: mix.into(),
        }
    }
}

impl Shape {
    /// Whether a worker may defer the write of a state, as it does from 1 KiB.
    #[inline]
    pub fn has_large_states(&self) -> bool {
        self.state_bytes[1] >= 1 << 10
    }
}

impl Default for Shape {
    fn default() -> Shape {
        let state_bytes = [64, 256];
        Shape { boards: 1_000, queues: 256, items: 16, state_bytes, state_ttl_s: 0, realms: 1 }
    }
}

impl Default for Skew {
    fn default() -> Skew {
        Skew { actor: 0.3, other: 0.99, board: 0.99, queue: 0.99, drift_s: 0.0 }
    }
}

impl Default for Burst {
    fn default() -> Burst {
        Burst { every_s: 0.0, for_s: 0.0, times: 1.0 }
    }
}

impl Workload {
    pub fn parse(text: &str) -> Result<Workload, WorkloadError> {
        let workload: Workload = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    /// Sets the number of sessions, and keeps the number of players to each.
    pub fn scale_to(&mut self, sessions: u32) {
        let players = u64::from(self.players) * u64::from(sessions) / u64::from(self.sessions);
        self.players = u32::try_from(players).unwrap_or(u32::MAX);
        self.sessions = sessions;
    }

    pub fn validate(&self) -> Result<(), WorkloadError> {
        let Workload { sessions, players, world, skew, burst, .. } = self;
        let require = |holds: bool, rule: String| match holds {
            true => Ok(()),
            false => Err(WorkloadError::Setting(rule)),
        };
        let has = |action| self.share(action) > 0.0;
        for (name, count, is_used) in [
            ("sessions", *sessions, true),
            ("world.boards", world.boards, true),
            ("world.queues", world.queues, has(Action::Matchmake)),
            ("world.items", world.items, has(Action::Loot) || has(Action::Purchase)),
            ("world.realms", world.realms, true),
        ] {
            require(count > 0 || !is_used, format!("`{name}` must be at least 1"))?;
        }
        let numbers = [
            ("rate", self.rate),
            ("churn_per_s", self.churn_per_s),
            ("skew.actor", skew.actor),
            ("skew.other", skew.other),
            ("skew.board", skew.board),
            ("skew.queue", skew.queue),
            ("skew.drift_s", skew.drift_s),
            ("burst.every_s", burst.every_s),
            ("burst.for_s", burst.for_s),
            ("burst.times", burst.times),
        ];
        for (name, x) in numbers.into_iter().chain(self.mix.values().map(|&x| ("mix", x))) {
            require(x.is_finite() && x >= 0.0, format!("`{name}` has {x}; use 0 or more"))?;
        }
        let [least, most] = world.state_bytes;
        require(
            least <= most && most <= MAX_STATE_BYTES,
            format!("`world.state_bytes` must be [least, most], up to {MAX_STATE_BYTES}"),
        )?;
        require(
            players >= sessions && *players >= world.realms,
            format!(
                "`players` ({players}) must be at least `sessions` ({sessions}) and `world.realms`"
            ),
        )?;
        require(*players < MAX_PLAYERS, format!("`players` must be under {MAX_PLAYERS}"))?;
        require(
            burst.every_s == 0.0 || burst.for_s <= burst.every_s,
            "`burst.for_s` must not be longer than `burst.every_s`".into(),
        )?;
        require(self.mix.values().any(|&x| x > 0.0), "`[mix]` needs an action with a weight".into())
    }

    /// The share of actions that are `action`.
    pub fn share(&self, action: Action) -> f64 {
        self.mix.get(&action).map_or(0.0, |weight| weight / self.mix.values().sum::<f64>())
    }

    /// The mean number of operations in an action, if `debits_working` of debits work.
    pub fn operations_per_action(&self, debits_working: f64) -> f64 {
        1.0 + 2.0 * debits_working * self.share(Action::Trade) + 0.1 * self.share(Action::Matchmake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

    #[test]
    fn a_setting_left_out_has_its_value_in_tidewater() {
        let tidewater = std::fs::read_to_string(format!("{WORKLOADS}/tidewater.toml")).unwrap();
        let mut expected = Workload::parse(&tidewater).unwrap();
        assert_eq!(Workload::parse("").unwrap(), expected);
        expected.world.items = 3;
        assert_eq!(Workload::parse("[world]\nitems = 3").unwrap(), expected);
    }

    #[test]
    fn a_mix_replaces_the_whole_mix() {
        let workload = Workload::parse("[mix]\npoke = 1\ntrade = 3").unwrap();
        assert_eq!(workload.share(Action::ReadState), 0.0);
        assert_eq!(workload.operations_per_action(1.0), 2.5);
    }

    #[test]
    fn every_workload_that_we_ship_is_valid() {
        let paths = std::fs::read_dir(WORKLOADS).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|end| end == "toml")) {
            let parsed = Workload::parse(&std::fs::read_to_string(&path).unwrap());
            assert!(parsed.is_ok(), "{path:?}: {parsed:?}");
        }
    }

    #[test]
    fn a_bad_file_is_refused_by_the_name_of_its_setting() {
        for (text, name) in [
            ("sesions = 5", "sesions"),
            ("players = 5", "`players` (5)"),
            ("[mix]\ndance = 1", "dance"),
            ("[mix]\ntrade = 0", "[mix]"),
            ("[world]\nqueues = 0", "world.queues"),
            ("[world]\nitems = 0\n[mix]\npurchase = 1", "world.items"),
            ("[skew]\nother = -1", "skew.other"),
            ("[world]\nstate_bytes = [9, 3]", "state_bytes"),
            ("[burst]\nevery_s = 1\nfor_s = 2", "for_s"),
        ] {
            let error = Workload::parse(text).unwrap_err().to_string();
            assert!(error.contains(name), "{error}");
        }
    }

    #[test]
    fn scaling_keeps_the_players_to_a_session() {
        let mut workload = Workload::default();
        workload.scale_to(1_000);
        assert_eq!((workload.sessions, workload.players), (1_000, 4_000));
    }
}
