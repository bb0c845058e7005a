fn main() {
    // The library has threads, so `dlclose`, as an engine's editor calls it, must not unmap its code.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete,-soname,libtidemark.so");
}
