//! Compiles mimalloc without its "large pages".
//!
//! With them each thread takes 4 MiB for each size of buffer from 84 to 512 KiB, and with huge pages all
//! of that is resident. `libmimalloc-sys` has no feature for this, and `cargo install --git` ignores a
//! repository's `CFLAGS`. So its source is compiled again here, and linked ahead of its own build.

fn main() {
    let include = std::env::var("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys sets it");
    cc::Build::new()
        .file(format!("{include}/../src/static.c"))
        .include(&include)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .define("MI_DEBUG", "0")
        .define("MI_BUILD_RELEASE", None)
        .define("NDEBUG", None)
        .flag("-ftls-model=initial-exec")
        .link_lib_modifier("+whole-archive")
        .compile("mimalloc_without_large_pages");
    println!("cargo::rerun-if-changed=build.rs");
}
