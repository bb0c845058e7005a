//! The short forms of keys in redo.

use bumpalo::Bump;
use proptest::prelude::{Strategy, any, prop_oneof, proptest};
use proptest::{collection, string};

use super::{Shard, load};
use crate::data::{Kind, Scalar};
use crate::effect::{CompactWriter, Effect, Reader};
use crate::{Loader, Store};

/// Many share a pattern, and many are at some limit: of length, of digits, or of what is a digit.
fn name() -> impl Strategy<Value = Vec<u8>> {
    let like = |regex| string::bytes_regex(regex).unwrap();
    prop_oneof![
        like("[019]{0,21}"),
        like("[019]{1,9}:player"),
        like("gold:\\{[09]{0,20}\\}"),
        like("(?-u)[09/:\\xb0\\xb9]{4,9}"),
        like("(a[09]){3,5}"),
        like("a{7,9}[ab09]{1,2}a{7,9}"),
        like("a{55,57}[09]{8}"),
    ]
}

proptest! {
    #[test]
    fn every_name_is_read_back_as_it_was_written(
        writes in collection::vec((name(), name(), 0..4u8, 0..200u8), 0..400),
    ) {
        let (mut writer, mut bytes, mut written) = (CompactWriter::default(), Vec::new(), Vec::new());
        for (key, name, kind, luck) in &writes {
            let effect = match kind {
                0 => Effect::Delete,
                1 => Effect::Score(name, None),
                _ => Effect::Field(Kind::Hash, name, Some(Scalar::Int(7))),
            };
            if *luck == 0 {
                writer.restart();
            }
            for _ in 0..=luck % 3 {
                writer.write(&mut bytes, key, effect);
                written.push(format!("{:?}", (key, effect)));
            }
        }
        let names = Bump::new();
        let read = Reader::with_names(&bytes, &names).map(|it| format!("{:?}", it.unwrap()));
        assert_eq!(read.collect::<Vec<_>>(), written);
    }

    #[test]
    fn no_damage_to_short_forms_makes_a_reader_panic(at in any::<usize>(), byte in any::<u8>()) {
        let mut redo = players(3).changes.seal().0;
        let at = at % redo.len();
        redo[at] = byte;
        _ = Store::new(0).apply(&redo);
    }
}

fn players(count: usize) -> Shard {
    let mut shard = Shard::new(0);
    for player in (1_000_000..).take(count) {
        shard.say(&format!("set gold:{{{player}}} 100"));
        shard.say(&format!("zadd board:{{7}} 5 {player}"));
    }
    shard
}

#[test]
fn a_key_that_holds_a_number_takes_little_more_than_the_number_and_a_load_counts_the_rest() {
    let mut shard = players(1000);
    let (omitted_bytes, redo) = (shard.changes.omitted_bytes() as u64, shard.changes.seal().0);
    assert!(redo.len() < 1000 * 19 && omitted_bytes > 1000 * 20, "{} bytes", redo.len());
    let (mut loader, mut applied) = (Loader::new(1), Store::new(2));
    assert_eq!((loader.apply(&redo), applied.apply(&redo)), (Ok(()), Ok(())));
    for store in [loader.finish(), applied] {
        assert_eq!((store.digest(), store.omitted_bytes()), (shard.store.digest(), omitted_bytes));
    }
}

#[test]
fn redo_can_be_joined_in_any_order_although_its_patterns_have_the_same_indexes() {
    let (mut shard, mut blocks) = (Shard::new(0), Vec::new());
    for prefix in ["apples:", "quinces"] {
        (10..13).for_each(|number| drop(shard.say(&format!("set {prefix}{number} 1"))));
        blocks.insert(0, shard.changes.seal().0);
    }
    assert_eq!(load(1, &[&blocks.concat()]).digest(), shard.store.digest());
}
