//! Loads the certificate chain and the key from PEM files.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use webpki::EndEntityCert;

const BEGIN_MARKER: &str = "-----BEGIN ";

/// The parser would skip a section after a byte order mark, in UTF-16, or after a file without a final
/// newline. A concatenation can have those anywhere.
fn read_pem_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = std::fs::read(path)?;
    // The padding and the byte order mark of UTF-16, and the end-of-file character of DOS.
    bytes.retain(|byte| !matches!(byte, 0 | 0xfe | 0xff | 0x1a));
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    let mut sections = text.split(BEGIN_MARKER);
    let mut output = sections.next().unwrap_or_default().to_owned();
    for section in sections {
        // Any other text before `BEGIN` disables the section.
        let prefix = output.rsplit(['\r', '\n']).next().unwrap_or_default().trim_end();
        if prefix.starts_with("-----END ") && prefix.ends_with("-----") {
            output.push('\n');
        }
        output.extend([BEGIN_MARKER, section]);
    }
    let lines = Vec::from_iter(output.split(['\r', '\n']).map(str::trim_end));
    Ok(lines.join("\n"))
}

/// The sections that only text before `BEGIN` or indentation disables, each with a message that names that text.
fn iter_ignored_sections<T: PemObject>(text: &str) -> impl Iterator<Item = (T, String)> {
    text.match_indices(BEGIN_MARKER).filter_map(|(offset, _)| {
        let prefix = text[..offset].rsplit('\n').next().filter(|prefix| !prefix.is_empty())?;
        let lines = text[offset..].split(BEGIN_MARKER).nth(1)?.lines().map(str::trim_start);
        let section = BEGIN_MARKER.to_owned() + &Vec::from_iter(lines).join("\n");
        // The rest of `prefix` may be part of a key.
        let message = format!(
            "a section is ignored because {:?} precedes its `-----BEGIN`: start each of its lines \
             without other text, or delete the section",
            prefix.chars().next_back()?
        );
        Some((T::from_pem_slice(section.as_bytes()).ok()?, message))
    })
}

/// Adds a possible cause to `error` if `text` has an ignored section of type `T`.
fn add_ignored_section<T: PemObject>(error: anyhow::Error, text: &str) -> anyhow::Error {
    match iter_ignored_sections::<T>(text).next() {
        Some((_, message)) => anyhow!("{error:#}, and {message}"),
        None => error,
    }
}

/// The parser's errors contain the `BEGIN` line, which is the whole key in a file without line breaks.
fn convert_pem_error(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::IllegalSectionStart { .. } => {
            anyhow!("a `-----BEGIN` line does not end with `-----`")
        }
        pem::Error::MissingSectionEnd { .. } => {
            anyhow!("a section has no line that starts with its `-----END` marker")
        }
        error => error.into(),
    }
}

/// Returns the subject and the issuer.
fn parse_names(certificate: &CertificateDer) -> Option<(Vec<u8>, Vec<u8>)> {
    let certificate = EndEntityCert::try_from(certificate).ok()?;
    Some((certificate.subject().to_vec(), certificate.issuer().to_vec()))
}

/// Refuses a chain that has the intermediate certificate of its leaf only in an ignored section.
fn parse_chain(text: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let chain = chain.map_err(convert_pem_error)?;
    let (subjects, issuers): (Vec<_>, Vec<_>) = chain.iter().filter_map(parse_names).unzip();
    for (certificate, message) in iter_ignored_sections(text) {
        if let Some((subject, issuer)) = parse_names(&certificate)
            && subject != issuer
            && issuers.contains(&subject)
            && !subjects.contains(&subject)
        {
            ensure!(issuers[0] != subject, "the chain lacks the issuer of its leaf, and {message}");
            // It may be the cross-signed certificate of a root that clients trust.
            tracing::warn!("the TLS chain may lack an intermediate certificate: {message}");
        }
    }
    Ok(chain)
}

/// Also returns the leaf certificate.
pub fn load_tls_acceptor(
    certificate_file: &Path,
    key_file: &Path,
) -> anyhow::Result<(TlsAcceptor, CertificateDer<'static>)> {
    let (chain, chain_text) = read_pem_file(certificate_file)
        .and_then(|text| Ok((parse_chain(&text)?, text)))
        .with_context(|| format!("cannot read the certificate {certificate_file:?}"))?;
    let parse_key = |text: String| {
        PrivateKeyDer::from_pem_slice(text.as_bytes())
            .map_err(|error| add_ignored_section::<PrivateKeyDer>(convert_pem_error(error), &text))
    };
    let key = read_pem_file(key_file)
        .and_then(parse_key)
        .with_context(|| format!("cannot read the TLS key {key_file:?}"))?;
    let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.clone(), key)
        .map_err(|error| add_ignored_section::<CertificateDer>(error.into(), &chain_text))
        .with_context(|| format!("cannot use {certificate_file:?} with the key {key_file:?}"))?;
    Ok((Arc::new(config).into(), chain[0].clone()))
}
