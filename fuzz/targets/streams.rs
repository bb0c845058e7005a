//! Stream commands with ids at the edges of their range, in every spelling. All is recoverable, and a stream's ids rise.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_command::{Reply, encode_command};
use tidemark_fuzz::store::{assert_recoverable, run};

/// `@` is an id, and `#` a number.
const FORMS: &str = "xadd s @ f v,xadd s * f v,xadd s maxlen # @ f v,xadd s minid ~ @ limit # * f v,xdel s @ @,\
xrange s @ @ count #,xrevrange s @ @,xtrim s minid @,xtrim s maxlen ~ #,xsetid s @,\
xsetid s @ entriesadded # maxdeletedid @,xread count # streams s @,xgroup create s g @ mkstream,\
xgroup setid s g @ entriesread #,xgroup delconsumer s g c,xgroup destroy s g,xreadgroup group g c streams s >,\
xreadgroup group g d count # streams s @,xack s g @,xpending s g idle # @ @ #,xpending s g,\
xclaim s g d # @ force retrycount # lastid @,xclaim s g c 0 @ time # idle # justid,xautoclaim s g c # @ count #,\
xinfo stream s full,xinfo groups s,xinfo consumers s g,copy s t replace,rename t s";
const NUMBERS: &str = "0 1 2 3 -1 1800000000400 4294967296 9223372036854775807 9223372036854775808 \
-9223372036854775808 18446744073709551614 18446744073709551615 18446744073709551616";
const IDS: &str = "# #-# #-# #-# #-* (#-# (# - + $ > * #- -# #-#-#";

fn pick(list: &str, separator: char, input: &mut &[u8]) -> String {
    let choice = input.split_off_first().map_or(0, |&byte| byte.into());
    let fill = |letter| match letter {
        '@' => pick(IDS, ' ', input),
        '#' => pick(NUMBERS, ' ', input),
        _ => letter.into(),
    };
    list.split(separator).cycle().nth(choice).unwrap().chars().map(fill).collect()
}

fn id_of(entry: &Reply) -> (u64, u64) {
    let Reply::Array(parts) = entry else { panic!("{entry:?} is no entry") };
    let Reply::Bulk(id) = &parts[0] else { panic!("{entry:?} has no id") };
    let (ms, number) = str::from_utf8(id).unwrap().split_once('-').unwrap();
    (ms.parse().unwrap(), number.parse().unwrap())
}

fuzz_target!(|input: &[u8]| {
    let mut rest = input;
    let commands = std::iter::from_fn(|| {
        let line = (!rest.is_empty()).then(|| pick(FORMS, ',', &mut rest))?;
        let mut encoded = Vec::new();
        encode_command(&mut encoded, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        Some(encoded)
    });
    let Some(mut store) = assert_recoverable(commands, input.len()) else { return };
    let Reply::Array(entries) = run(&mut store, &[b"xrange", b"s", b"-", b"+"]) else { return };
    assert!(entries.iter().map(id_of).is_sorted_by(|a, b| a < b), "{entries:?}");
    assert_eq!(run(&mut store, &[b"xlen", b"s"]), Reply::Int(entries.len() as i64));
});
