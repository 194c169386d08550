//! `nuvale certificates`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use nuvale_api::files::{create_directories, replace_file_with_mode};
use nuvale_api::tls::format_trusted_certificates;

use crate::exit::ClassifyError;
use crate::options::ClientOptions;
use crate::output::{print_line, print_progress};
use crate::session::Session;

/// The command also works without a node.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(3);

/// A file that never expired would undo what an HSM protects.
const EXTERNAL_KEY_LIFETIME: Duration = Duration::from_hours(24);
/// The files are a second secret that reads the member's payloads, so a forgotten copy must expire.
const KEY_FILE_LIFETIME: Duration = Duration::from_hours(30 * 24);
const MAX_LIFETIME: Duration = Duration::from_hours(3650 * 24);

/// Write the TLS files with which a stock gRPC client connects to the nodes
#[derive(clap::Args)]
#[command(after_help = "\
Writes client.key.pem, a secret that connects as the key, client.pem, and for each node the certificates
to trust, node-I.pem. Prints each node's address and that file. The server name is `nuvale`.

Example:
  nuvale certificates --output-dir tls")]
pub struct Arguments {
    /// The directory for the files. Existing ones are replaced
    #[arg(long = "output-dir", value_name = "D")]
    output_directory: PathBuf,
    /// How long client.key.pem opens connections, such as 12h [default: 24h for a pkcs11: key, else 30d]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    valid_for: Option<Duration>,
    #[command(flatten)]
    client: ClientOptions,
}

fn parse_lifetime(text: &str) -> anyhow::Result<Duration> {
    let lifetime = humantime::parse_duration(&text.to_lowercase())?;
    anyhow::ensure!(!lifetime.is_zero() && lifetime <= MAX_LIFETIME, "expected 1s to 3650d");
    Ok(lifetime)
}

pub async fn run(
    Arguments { output_directory, valid_for, client }: &Arguments,
) -> anyhow::Result<()> {
    let signer = client.key.load_signer()?;
    let default_lifetime =
        signer.find_local_key().map_or(EXTERNAL_KEY_LIFETIME, |_| KEY_FILE_LIFETIME);
    let expiry_time = SystemTime::now() + valid_for.unwrap_or(default_lifetime);
    let identity = signer.delegate_key(Some(expiry_time)).await;
    let identity = identity.map_err(nuvale_client::Error::from)?;
    let client = Session::load(client).or_usage_error()?.client;
    if !matches!(tokio::time::timeout(EPOCH_TIMEOUT, client.refresh_epochs()).await, Ok(Ok(()))) {
        tracing::warn!(
            "cannot fetch the epochs, so the files lack any later change of nodes or keys"
        );
    }
    let epochs = client.cluster().get_epochs();
    let write_file = |name: &str, mode, content: String| {
        let path = output_directory.join(name);
        create_directories(output_directory)
            .and_then(|()| replace_file_with_mode(&path, mode, content.as_bytes()))
            .with_context(|| format!("cannot write {path:?}"))
            .or_usage_error()
            .map(|()| path)
    };
    write_file("client.key.pem", 0o600, identity.format_private_key())?;
    write_file("client.pem", 0o644, identity.format_certificate_chain())?;
    for node in epochs.current().configuration().iter_all_nodes() {
        let trusted = format_trusted_certificates(node.host_key);
        let path = write_file(&format!("node-{}.pem", node.id), 0o644, trusted)?;
        print_line(format_args!("{} {}", node.client_address, path.display()))?;
    }
    let expiry_time = humantime::format_rfc3339_seconds(expiry_time);
    print_progress(format_args!(
        "client.pem expires at {expiry_time}; run this command again before then"
    ));
    Ok(())
}
