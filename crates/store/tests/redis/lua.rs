//! What scripts can do by themselves, compared with Redis's Lua.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidemark_store::Store;

use super::{Redis, render, run};

fn compare(resp3: bool, commands: impl Iterator<Item = Vec<String>>) {
    let Some(mut redis) = Redis::start() else { return };
    redis.ask(&["hello", if resp3 { "3" } else { "2" }]);
    let (mut store, mut differences) = (Store::new(1), Vec::new());
    for args in commands {
        let (ours, theirs) = (render(&run(&mut store, &args).unwrap(), resp3), redis.ask(&args));
        if !super::is_same(&args[0], &ours, &theirs, args.iter().any(|it| it.contains("'echo'"))) {
            differences.push(format!("{args:?}\n   ours: {ours:?}\n  Redis: {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences[..differences.len().min(12)].join("\n"));
}

fn owned<const N: usize>(args: [&str; N]) -> Vec<String> {
    args.map(String::from).into()
}

#[test]
fn scripts_give_what_they_give_in_redis() {
    for resp3 in [false, true] {
        let scripts = include_str!("scripts.lua").lines();
        compare(resp3, scripts.map(|script| owned(["eval", script, "1", "key", "argument"])));
    }
}

#[test]
fn scripts_and_functions_are_managed_as_in_redis() {
    let story = "\
        script|load|return 1; evalsha|E0E1F9FABFC9D4800C877A703B823AC0578FF8DB|0; flushall
        script|exists|e0e1f9fabfc9d4800c877a703b823ac0578ff8db|x; dbsize; script|flush|x
        script|flush; evalsha|e0e1f9fabfc9d4800c877a703b823ac0578ff8db|0; script|load|(; script|x
        script|kill; script|load; eval|x|a; eval|x|3; eval|x|-1; eval_ro|return redis.call('del',1)|0
        eval|#!lua~error('x')|0; eval_ro|#!lua~return 1|0; eval|#!x~|0; eval|#!lua a~|0; eval|#!lua|0
        eval|#!lua flags=no-writes,allow-oom~return redis.call('del',1)|0; eval|#!lua flags=a~|0
        fcall|f|0; function|load|x; function|load|#!lua~x; function|load|#!lua name=a~return
        function|load|#!lua name=a~redis.register_function('f', function(k, a) return {k, a} end)
        fcall|F|1|k|a; fcall_ro|f|0; fcall|f|2; fcall|f|x; function|list|withcode; script|flush
        function|load|#!lua name=b~redis.register_function('f', function() end); fcall|f|0
        function|load|#!lua name=a~redis.register_function('g', function() end)
        function|load|replace|#!lua name=a~redis.register_function{function_name='g', \
            callback=function() error('x') end, flags={'no-writes'}, description='d'}
        fcall|f|0; fcall_ro|g|0; function|list|libraryname|a*; function|delete|x; function|delete|a
        fcall|g|0; function|list; function|flush";
    let words = |line: &str| line.trim().split('|').map(|it| it.replace('~', "\n")).collect();
    compare(true, story.split([';', '\n']).map(words));
}

#[test]
fn patterns_match_as_luas_own_do() {
    let script = "
        local text, pattern, all = ARGV[1], ARGV[2], {}
        for a, b in text:gmatch(pattern) do all[#all + 1] = {a, b} end
        return {{text:find(pattern)}, {text:match(pattern, 3)}, all, {text:gsub(pattern, '<%1>')}}";
    let items = "a a b b 1 . . %a %d %W %s %. [ab] [^a] [a-c] [%d(] []] [a-] * * + - ? ( ( ) ) () \
        ^ $ %1 %b() %f[a] [ % %b %f";
    let (items, mut rng) = (items.split(' ').collect::<Vec<_>>(), StdRng::seed_from_u64(1));
    let mut draw = |from: &[&str], most| -> String {
        (0..rng.random_range(0..most)).map(|_| *from.choose(&mut rng).unwrap()).collect()
    };
    let letters = ["a", "a", "b", "1", " ", "(", ")", ".", "]"];
    let case = |_| owned(["eval", script, "0", &draw(&letters, 10), &draw(&items, 7)]);
    compare(false, (0..20_000).map(case));
}
