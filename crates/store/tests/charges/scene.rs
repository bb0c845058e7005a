//! A store with a key of each type, and the ways to stretch a [row](crate::rows).

use tidemark_command::{Command, WATCH_ID_MARK, encode_command};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Execution, Hint, Limits, Store};

const KEYS: &str = "SCHLEZXPGK";
const FILLING: &str = "set S V; set C 5; hset H (V#,V); rpush L (V#); sadd E (V#); zadd Z (#,V#); \
    geoadd G (1.#,2.#,V#); pfadd P (#)";
/// A part that is this long is repeated only a few times.
const LONG_BYTES: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    pub key_bytes: usize,
    pub value_bytes: usize,
    pub number: &'static str,
    pub repeats: usize,
    /// In each collection. As many absent keys are watched.
    pub elements: usize,
}

pub const PLAIN: Stretch =
    Stretch { key_bytes: 1, value_bytes: 1, number: "1.5", repeats: 1, elements: 3 };
const MANY: Stretch = Stretch { repeats: 2000, elements: 2000, ..PLAIN };

pub const STRETCHES: [Stretch; 6] = [
    PLAIN,
    MANY,
    Stretch { elements: 30_000, ..PLAIN },
    Stretch { key_bytes: 1 << 20, ..MANY },
    // With its key, such a string fills its block exactly.
    Stretch { value_bytes: (1 << 20) - 12, ..PLAIN },
    // It lies almost halfway between two doubles.
    Stretch { number: "7.4109846876186981626485318e-324", ..MANY },
];

impl Stretch {
    /// `tag` ends every key.
    pub fn encode(self, row: &str, tag: &str) -> Vec<u8> {
        let group = |word| str::strip_prefix(word, '(')?.strip_suffix(')');
        let parts = row.split(' ').filter_map(group).flat_map(|it| it.split(','));
        let round_bytes: usize = parts.map(|it| self.fill(it, 1, tag).len()).sum();
        let repeats = if round_bytes < LONG_BYTES { self.repeats } else { self.repeats.min(3) };
        let mut words = Vec::new();
        for word in row.split(' ') {
            for round in 1..=group(word).map_or(1, |_| repeats) {
                let parts = group(word).unwrap_or(word).split(',');
                words.extend(parts.map(|it| Stretch { repeats, ..self }.fill(it, round, tag)));
            }
        }
        let mut encoded = Vec::new();
        encode_command(&mut encoded, &words.iter().map(Vec::as_slice).collect::<Vec<_>>());
        encoded
    }

    fn fill(self, word: &str, round: usize, tag: &str) -> Vec<u8> {
        let pieces = word.bytes().map(|byte| match byte {
            b'#' => round.to_string().into(),
            b'N' => self.repeats.to_string().into(),
            b'F' => self.number.into(),
            b'V' => vec![b'v'; self.value_bytes],
            b'W' => WATCH_ID_MARK.into(),
            _ if KEYS.contains(byte as char) => [vec![byte; self.key_bytes], tag.into()].concat(),
            _ => vec![byte],
        });
        pieces.collect::<Vec<_>>().concat()
    }
}

pub struct Scene {
    pub store: Store,
    pub changes: Changes,
    pub reply: Vec<u8>,
}

impl Scene {
    pub const TAG: &str = "{t}";

    pub fn empty() -> Scene {
        Scene { store: Store::new(0), changes: Changes::default(), reply: Vec::new() }
    }

    pub fn new(stretch: Stretch) -> Scene {
        let (mut scene, filling) =
            (Scene::empty(), Stretch { key_bytes: 1, repeats: stretch.elements, ..stretch });
        let mut say =
            |stretch: Stretch, row: &str| scene.run(&stretch.encode(row, Scene::TAG), Limits::NONE);
        FILLING.split("; ").for_each(|row| _ = say(filling, row));
        (1..=stretch.elements).for_each(|id| _ = say(filling, &format!("xadd X {id}-1 f V")));
        for row in [
            "xgroup create X new 0",
            "xgroup create X read 0",
            "xreadgroup group read c streams X >",
        ] {
            say(filling, row);
        }
        say(filling, "watch (absent#,W)");
        say(filling, "eval return(1) 0");
        for key in KEYS.chars() {
            say(filling, &format!("rename {key} moving"));
            say(stretch, &format!("rename moving {key}"));
        }
        scene.changes.seal();
        scene
    }

    pub fn run(&mut self, encoded: &[u8], limits: Limits) -> Execution {
        let (command, _) = Command::parse(encoded).unwrap();
        let Scene { store, changes, reply } = self;
        reply.clear();
        store.execute_within((command, []), &Hint::NONE, WallTime(1), changes, reply, limits)
    }

    pub fn undo(&mut self) {
        self.store.undo(self.changes.seal().1);
        while self.store.take_garbage().is_some() {}
    }
}
