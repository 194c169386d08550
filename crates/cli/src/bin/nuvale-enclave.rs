//! The enclave's executable. It belongs to this package so that one `cargo install` installs it with
//! `nuvale`, and it links only the `nuvale-enclave` crate.

fn main() -> std::process::ExitCode {
    nuvale_enclave::run_command_line(std::env::args_os().skip(1))
}
