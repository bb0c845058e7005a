# E72. A build by `cargo install --git` takes more memory

**Fixed.**

**Cause.** mimalloc's [large pages](47-where-the-memory-went.md) were turned off by `CFLAGS` in `.cargo/config.toml`, which that command does not read.

**Fix.** `crates/cli/build.rs` compiles the source that `libmimalloc-sys` ships, with that setting, and links it first. It costs a second compilation of one file.
That crate has no feature for the setting, and mimalloc has no option for it at run time. A copy of its source here would have to be kept up by hand.

**Test.** `buffers_of_a_few_hundred_kib_share_no_large_page`, in `crates/cli/src/heap/allocator.rs`.
