//! The `nuvale` binary: nodes, enclaves, clients and test tools behind one command line.
//!
//! Data goes to stdout through [`output`]. Progress, logs and errors go to stderr.

mod blocking_stream;
mod checkpoint_file;
mod commands;
mod exit;
mod input_file;
mod key_option;
mod logging;
mod options;
mod output;
mod proof_file;
mod proof_printer;
mod public_part;
mod receipt_pages;
mod runtime;
mod session;
mod stderr;
mod time_options;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An append-only ledger that stays consistent when enclaves are broken
#[derive(Parser)]
#[command(name = "nuvale", version, after_help = HELP_FOOTER)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    /// The format of log records on stderr; RUST_LOG selects their level
    #[arg(long, global = true, env = "NUVALE_LOG_FORMAT", default_value = "text")]
    #[arg(display_order = 900, ignore_case = true, value_name = "FORMAT")]
    log_format: logging::LogFormat,
}

const HELP_FOOTER: &str = "\
Examples:
  nuvale demo
  nuvale dev --cluster-dir ledger &
  export NUVALE_CLUSTER=ledger/cluster.toml NUVALE_KEY=ledger/members/0.key
  nuvale append payment.xml > receipts.jsonl
  nuvale verify receipts.jsonl

Exit codes:
  0  success
  1  a check failed or a request was rejected
  2  wrong usage
  3  the outcome is unknown or the cluster is unavailable";

fn main() {
    key_option::reject_misplaced_pin();
    let CommandLine { command, log_format } = CommandLine::parse();
    disable_huge_pages_unless_useful(&command);
    nuvale_testkit::local_cluster::exit_with_supervisor();
    nuvale_enclave::exit_on_signals_as_init(&runtime::EXITS_ON_SIGNALS);
    let flush = stderr::FlushGuard;
    logging::install_subscriber(log_format);
    let exit_code = exit::report_outcome(command.run());
    drop(flush);
    exit::exit_without_handlers(exit_code)
}

/// Huge pages save a busy process its page faults and most TLB misses, and cost it about 150 MiB: see
/// `journal/append-budget.md`. A short command would only wait for them. Children inherit the setting.
fn disable_huge_pages_unless_useful(command: &commands::Command) {
    use commands::Command::{Audit, Bench, Demo, Dev, Gateway, Node};
    if !matches!(command, Audit(_) | Bench(_) | Demo(_) | Dev(_) | Gateway(_) | Node(_)) {
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::CommandLine::command().debug_assert();
    }
}
