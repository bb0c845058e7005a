//! Writes `clients/c/tidemark.h`. `clients/test.sh` tests the library itself, from C.

#[test]
fn the_header_is_current() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    let mut header = Vec::new();
    builder.generate().unwrap().write(&mut header);

    let path = root.join("../../clients/c/tidemark.h");
    // `UPDATE_DOCS` writes the header afresh. It is off so that a stale one fails this test. Set it
    // after changing the C interface. No journal entry covers it, and no gain was measured.
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(&path, &header).unwrap();
    }
    assert!(std::fs::read(path).unwrap() == header, "run: UPDATE_DOCS=1 cargo test -p tidemark-c");
}
