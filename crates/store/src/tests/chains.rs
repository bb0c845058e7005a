//! A chain's check of arguments, against what random commands do to random data.

use rand::SeedableRng;
use rand::rngs::StdRng;
use tidemark_command::chain::Rules;
use tidemark_command::{Command, Database, Reply};
use tidemark_dpr::WallTime;

use super::generate::{Generator, TEMPLATES, templates};
use super::{Shard, encode};
use crate::StepRunner;

const DEPEND_ON_DATA: &[&str] = &[
    "WRONGTYPE",
    "INSUFFICIENT",
    "NOGROUP",
    "BUSYGROUP",
    "INVALIDOBJ",
    "would overflow",
    "not an integer",
    "could not decode",
    "index out of range",
    "no such key",
    "than the target stream",
    "requires the key to exist",
    "resulting score",
    "scores can't be converted",
];

#[test]
fn a_command_is_refused_if_and_only_if_its_arguments_are_wrong_whatever_the_data() {
    let (mut runner, mut refused) = (StepRunner::default(), 0);
    for seed in 0..100 {
        let (mut shard, rng) = (Shard::new(seed), &mut StdRng::seed_from_u64(seed));
        let templates = templates(TEMPLATES);
        let generator = Generator { keys: 3, members: 3, time: |_| 1000, templates };
        for _ in 0..1000 {
            let words = generator.command(rng);
            let (encoded, effects) = (encode(&words), shard.changes.effects());
            let reply = shard.execute(&encoded);
            let Ok((command, _)) = Command::parse(&encoded) else { continue };
            if Rules::default().admit(command, Database::SHARDED).is_err() {
                continue;
            }
            if let Err(error) = runner.check_arguments(command, WallTime(shard.now_ms)) {
                assert_eq!(shard.changes.effects(), effects, "{words:?}: {error}");
                refused += 1;
            } else if let Reply::Error(error) = reply {
                let is_known = DEPEND_ON_DATA.iter().any(|words| error.contains(words));
                // A pattern of `SORT` takes its keys from the data.
                let is_pattern = error.starts_with("CROSSSLOT") && encoded.contains(&b'*');
                assert!(is_known || is_pattern, "{words:?} passed: {error}");
            }
        }
    }
    assert!(refused > 1000, "{refused}");
}
