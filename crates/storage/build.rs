//! Fails the build of a node or an auditor that would use Zstandard's fast Huffman decoder. That decoder
//! accepts other malformed batches than the strict one, or returns other bytes. See `journal/compression.md`.

use std::env;

const STRICT_DECODER_FLAG: &str = "-DHUF_DISABLE_FAST_DECODE";

fn main() {
    // The C compiler gets the first variable in a native build, and the second in a cross build.
    for name in ["HOST_CFLAGS", "TARGET_CFLAGS"] {
        println!("cargo::rerun-if-env-changed={name}");
        let flags = env::var(name).unwrap_or_default();
        if !flags.split_whitespace().any(|flag| flag == STRICT_DECODER_FLAG) {
            println!(
                "cargo::error={name} lacks {STRICT_DECODER_FLAG}, without which nodes disagree on \
                 malformed compressed batches. Add it, or unset {name} and build in a checkout, \
                 whose .cargo/config.toml sets it."
            );
        }
    }
    println!("cargo::rerun-if-env-changed=ZSTD_SYS_USE_PKG_CONFIG");
    if env::var_os("ZSTD_SYS_USE_PKG_CONFIG").is_some() {
        println!(
            "cargo::error=ZSTD_SYS_USE_PKG_CONFIG links the system's Zstandard, which was built \
             without {STRICT_DECODER_FLAG}. Unset it."
        );
    }
}
