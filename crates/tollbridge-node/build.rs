//! Makes cargo embed the WebAssembly module once it exists. The compiler tracks only existing files.

fn main() {
    println!("cargo::rerun-if-changed=../../web/peer");
}
