//! `nuvale gateway`: the Rust SDK behind HTTP and JSON, for applications in any language.

mod checkpoint_saver;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use nuvale_gateway::{Gateway, ServedCertificate, Token, build_router, serve_connections};
use tokio::net::TcpListener;

use self::checkpoint_saver::CheckpointSaver;
use crate::exit::ClassifyError;
use crate::options::ClientOptions;
use crate::output::{print_line, print_progress};
use crate::runtime::listen_for_shutdown;
use crate::session::Session;

/// Serve appends, receipts and reads over HTTP, with one member's key
#[derive(clap::Args)]
#[command(after_help = "\
Prints `ready` once it listens. Every route but /healthz and /readyz needs
`Authorization: Bearer TOKEN`. GET /v1/openapi.json describes the routes.

Example:
  nuvale gateway --listen 127.0.0.1:7300 --token-file token &
  curl -T payment.xml -H \"Authorization: Bearer $(cat token)\" \\
    http://127.0.0.1:7300/v1/streams/0/entries/0")]
pub struct Arguments {
    /// The address to listen on. Any other than a loopback address needs TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7300")]
    listen: SocketAddr,
    /// Holds the bearer token. If it is missing, it is created with a random one
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Holds a second token, which admits only /metrics. It is created in the same way
    #[arg(long, value_name = "FILE")]
    metrics_token_file: Option<PathBuf>,
    /// Serve HTTPS with this certificate chain, in PEM. Both files are reloaded when they change
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The private key of that certificate, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { listen, token_file, metrics_token_file, tls_certificate, tls_key, client } =
        arguments;
    let tls = match tls_certificate.zip(tls_key) {
        Some((certificate, key)) => ServedCertificate::load(certificate, key).map(Some),
        None if listen.ip().to_canonical().is_loopback() => Ok(None),
        None => Err(anyhow!(
            "--listen {listen} is not a loopback address, so it needs TLS: add --tls-certificate \
             and --tls-key"
        )),
    };
    let tls = tls.or_usage_error()?;
    let session = Session::open(&client).await?;
    let token = Token::load_or_create(&token_file).or_usage_error()?;
    let metrics_token =
        metrics_token_file.as_deref().map(Token::load_or_create).transpose().or_usage_error()?;
    if metrics_token.as_ref() == Some(&token) {
        return Err(anyhow!("--metrics-token-file and --token-file hold the same token"))
            .or_usage_error();
    }
    let listener = TcpListener::bind(listen).await;
    let listener =
        listener.with_context(|| format!("cannot listen on {listen}")).or_usage_error()?;

    let ledger_client = session.client.clone();
    let (checkpoint_saver, saving) = CheckpointSaver::new(session)?;
    let gateway = Gateway::new(
        ledger_client,
        Box::new(checkpoint_saver),
        token,
        metrics_token,
        client.timeout.duration,
        tls.clone(),
    );
    let (router, shutdown) = (build_router(Arc::new(gateway)), listen_for_shutdown()?);
    let scheme = if tls.is_some() { "https" } else { "http" };
    print_progress(format_args!("listening on {scheme}://{}", listener.local_addr()?));
    crate::stderr::start_writer_thread()?;
    let server = tokio::spawn(serve_connections(listener, tls, router, shutdown)?);
    print_line("ready")?;
    // Saving blocks this thread on the disk. The server runs on the others.
    tokio::select! {
        result = server => Ok(result?),
        never = saving => match never {},
    }
}
