//! Builds the Lua 5.1 of the crate `lua-src`, with the few changes that a sandbox needs of its C.
//!
//! Scripts can see the order of a table's keys, as in `cjson.encode`, and some compare such texts. So
//! small tables keep Redis's order, and only large ones get a secret (journal/363-patching-lua.md).

use std::path::{Path, PathBuf};
use std::{env, fs};

/// A file, text that it has exactly once, and what replaces that. `c/bounds.h` has the new names.
const PATCHES: &[(&str, &str, &str)] = &[
    // Hash every byte, as Redis does. Otherwise long strings that differ in a few share one chain.
    ("lstring.c", "(l>>5)+1;", "1;"),
    // A script that builds a string with `..` hashes all of it again for each piece.
    ("lstring.c", "for (l1=l;", "if (is_long(l)) h = tidemark_hash_long(str, l); else for (l1=l;"),
    // One instruction may look up every key of a table, so nobody may choose which of many collide.
    (
        "ltable.c",
        "hashpow2(t, (str)->tsv.hash)",
        "(is_large(t) ? scattered(t, (size_t)(str)) : hashpow2(t, (str)->tsv.hash))",
    ),
    (
        "ltable.c",
        "hashmod(t, IntPoint(p))",
        "(is_large(t) ? scattered(t, (size_t)(p)) : hashmod(t, IntPoint(p)))",
    ),
    (
        "ltable.c",
        "memcpy(a, &n, sizeof(a));",
        "memcpy(a, &n, sizeof(a)); if (is_large(t)) return scattered(t, (uint64_t)a[1] << 32 | a[0]);",
    ),
    // One return would call the hook for each tail call before it, of which there may be billions.
    ("ldo.c", "(L->hookmask & LUA_MASKRET) && L->ci->tailcalls--", "0"),
    // A finalizer that found the stack full would never free what an error holds outside the heap.
    (
        "lgc.c",
        "luaD_call(L, L->top - 2, 0);",
        "{ unsigned short depth = L->nCcalls; \
           if (L->ci == L->end_ci && 2 * L->size_ci > LUAI_MAXCALLS) luaD_reallocCI(L, L->size_ci + 1); \
           L->nCcalls = 0; luaD_call(L, L->top - 2, 0); L->nCcalls = depth; }",
    ),
    // A script can raise the same text, so the error itself does not show a lack of memory.
    (
        "lmem.c",
        "luaD_throw(L, LUA_ERRMEM);",
        "{ tidemark_note_lack(); luaD_throw(L, LUA_ERRMEM); }",
    ),
];

fn main() {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let (original, patched) = (find_sources(&out.join("unpatched")), out.join("patched"));
    fs::create_dir_all(&patched).unwrap();
    let mut build = cc::Build::new();
    let sources = files(&original, "c");
    for path in &sources {
        let copy = patched.join(path.file_name().unwrap());
        fs::write(&copy, fs::read(path).unwrap()).unwrap();
        build.file(copy);
    }
    for (name, old, new) in PATCHES {
        let text = fs::read_to_string(patched.join(name)).unwrap();
        assert_eq!(text.matches(old).count(), 1, "Lua's {name} has changed at `{old}`");
        let text = format!("#include \"bounds.h\"\n{}", text.replace(old, new));
        fs::write(patched.join(name), text).unwrap();
    }
    if env::var_os("CARGO_CFG_DEBUG_ASSERTIONS").is_some() {
        build.define("LUA_USE_APICHECK", None);
    }
    if env::var("CARGO_CFG_SANITIZE").is_ok_and(|kinds| kinds.contains("address")) {
        build.flag("-fsanitize=address");
    }
    // Lua tests for an overflow after it has happened, and a compiler would leave those tests out.
    build.flag("-fwrapv").define("LUA_USE_LINUX", None).warnings(false);
    // The binding comes after this crate on the linker's command line.
    build.link_lib_modifier("+whole-archive");
    build.file("c/bounds.c").include("c").include(original).compile("tidemark_lua");
    println!("cargo:rerun-if-changed=c");
}

/// `lua-src` does not say where its sources are. So it builds them, and the compiler lists what it read.
fn find_sources(scratch: &Path) -> PathBuf {
    let flags = env::var("CFLAGS").unwrap_or_default() + " -MMD";
    // SAFETY: no other thread has been started.
    unsafe { env::set_var("CFLAGS", flags) };
    let built = lua_src::Build::new().out_dir(scratch).opt_level("0").build(lua_src::Lua51);
    let rule = fs::read_to_string(&files(built.lib_dir(), "d")[0]).unwrap().replace("\\ ", "\0");
    let source = rule.split_whitespace().find(|word| word.ends_with(".c")).unwrap();
    Path::new(&source.replace('\0', " ")).parent().unwrap().to_owned()
}

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut found: Vec<_> =
        all.filter(|it| it.extension().is_some_and(|it| it == extension)).collect();
    found.sort();
    found
}
