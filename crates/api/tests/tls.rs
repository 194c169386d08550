use std::io::{IoSlice, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_api::files::generate_key;
use nuvale_api::no_signal::NoSignalStream;
use nuvale_api::tls::{
    DelegationRequest, FrameBuffer, MAX_READ_BYTES, TlsSocket, build_client_config,
    build_server_config, get_peer_key, get_server_name,
};
use nuvale_types::{PublicKey, SigningKey};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CipherSuite, ClientConfig, ClientConnection, Connection, Error, ServerConfig, ServerConnection,
};
use tokio::io::AsyncWriteExt;

fn transfer_records(sender: &mut Connection, receiver: &mut Connection) -> Result<(), Error> {
    let mut buffer = Vec::new();
    while sender.wants_write() {
        sender.write_tls(&mut buffer).unwrap();
    }
    let mut remaining = &buffer[..];
    while !remaining.is_empty() {
        receiver.read_tls(&mut remaining).unwrap();
        receiver.process_new_packets()?;
    }
    Ok(())
}

/// Each side is its own key and the key that it expects of the other side.
fn run_handshake(
    client: (&SigningKey, PublicKey),
    server: (&SigningKey, PublicKey),
) -> Result<(Connection, Connection), Error> {
    connect_sides(
        build_client_config(client.0, client.1, &[b"h2"]),
        build_server(server.0, server.1),
    )
}

fn build_server(key: &SigningKey, client_key: PublicKey) -> Arc<ServerConfig> {
    build_server_config(key, Arc::new(move |key| *key == client_key), &[b"h2"])
}

fn connect_sides(
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
) -> Result<(Connection, Connection), Error> {
    let mut client = ClientConnection::new(client, get_server_name())?.into();
    let mut server = ServerConnection::new(server)?.into();
    for _ in 0..2 {
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
    }
    Ok((client, server))
}

#[test]
fn handshake_succeeds_only_between_pinned_keys() {
    let [client_key, server_key, other_key] = std::array::from_fn(|_| generate_key());
    let client = (&client_key, server_key.public_key());
    let server = (&server_key, client_key.public_key());

    let (client_connection, server_connection) = run_handshake(client, server).unwrap();
    assert_eq!(get_peer_key(&client_connection), Some(server_key.public_key()));
    assert_eq!(get_peer_key(&server_connection), Some(client_key.public_key()));
    let cipher_suite = client_connection.negotiated_cipher_suite().unwrap().suite();
    assert_eq!(cipher_suite, CipherSuite::TLS13_AES_128_GCM_SHA256);

    assert!(run_handshake((&other_key, client.1), server).is_err());
    assert!(run_handshake(client, (&other_key, server.1)).is_err());
}

fn certify_ecdsa_key(key: &SigningKey) -> CertifiedKey {
    certify_expiring_key(key, None)
}

fn certify_expiring_key(
    key: &SigningKey,
    expiry_time: Option<std::time::SystemTime>,
) -> CertifiedKey {
    let request = DelegationRequest::new(key.public_key(), expiry_time);
    let signature = key.sign(request.get_signed_bytes());
    let identity = request.attach_signature(signature);
    let (chain, private_key) = (identity.format_certificate_chain(), identity.format_private_key());
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).map(Result::unwrap).collect();
    let private_key = PrivateKeyDer::from_pem_slice(private_key.as_bytes()).unwrap();
    CertifiedKey::from_der(chain, private_key, &default_provider()).unwrap()
}

fn certify_own_key(key: &SigningKey) -> CertifiedKey {
    let config = build_client_config(key, key.public_key(), &[]);
    CertifiedKey::clone(&config.client_auth_cert_resolver.resolve(&[], &[]).unwrap())
}

#[test]
fn a_client_needs_the_allowed_key_or_one_that_it_has_certified() {
    let [client_key, server_key, other_key] = std::array::from_fn(|_| generate_key());
    let authenticate_client = |signer: &CertifiedKey, chain: &[&CertificateDer<'static>]| {
        let mut config =
            Arc::unwrap_or_clone(build_client_config(&other_key, server_key.public_key(), &[]));
        let identity =
            CertifiedKey::new(chain.iter().copied().cloned().collect(), signer.key.clone());
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
        let server = build_server(&server_key, client_key.public_key());
        connect_sides(config.into(), server).ok().map(|(_, server)| get_peer_key(&server))
    };
    let [valid, other] = [&client_key, &other_key].map(certify_ecdsa_key);
    let (leaf, root, other_own) = (&valid.cert[0], &valid.cert[1], certify_own_key(&other_key));
    assert_eq!(authenticate_client(&valid, &[leaf, root]), Some(Some(client_key.public_key())));
    for (signer, chain) in [
        (&valid, &[leaf][..]),
        (&other, &[leaf, root]),
        (&other, &[&other.cert[0], root]),
        (&other, &[&other.cert[0], &other.cert[1]]),
        (&other, &[&other.cert[0], root, &other.cert[1]]),
        (&other_own, &[&other_own.cert[0], root]),
        (&other_own, &[root]),
    ] {
        assert_eq!(authenticate_client(signer, chain), None);
    }
}

#[test]
fn a_server_needs_more_than_the_certificate_of_the_pinned_key() {
    let [client_key, server_key, other_key] = std::array::from_fn(|_| generate_key());
    let mut server = Arc::unwrap_or_clone(build_server(&other_key, client_key.public_key()));
    let identity =
        CertifiedKey::new(certify_own_key(&server_key).cert, certify_own_key(&other_key).key);
    server.cert_resolver = Arc::new(SingleCertAndKey::from(identity));
    let client = build_client_config(&client_key, server_key.public_key(), &[]);
    let error = connect_sides(client, server.into()).unwrap_err();
    assert_eq!(error, rustls::CertificateError::BadSignature.into());
}

/// Returns the client's side of an established connection, and the server's socket.
async fn connect_socket() -> (TlsSocket, std::net::TcpStream) {
    let key = generate_key();
    let (tls, _) = run_handshake((&key, key.public_key()), (&key, key.public_key())).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (TlsSocket::new(tokio::io::BufReader::new(stream), tls).unwrap(), listener.accept().unwrap().0)
}

#[tokio::test]
async fn a_write_after_an_invalid_record_returns_an_error() {
    let (mut socket, mut server) = connect_socket().await;
    socket.queue_bytes([b"before"]).unwrap();
    server.write_all(&[&[23, 3, 3, 0, 32][..], &[0; 32]].concat()).unwrap();
    let mut frames = FrameBuffer::new(Vec::new(), 0, u32::from_be_bytes);
    while socket.read_into(&mut frames, MAX_READ_BYTES).is_ok() {
        std::thread::yield_now();
    }
    assert!(socket.queue_bytes([b"after"]).is_err());
    socket.queue_close_notify();
    socket.flush_bytes().unwrap();
    assert!(!socket.has_queued_bytes());
}

#[tokio::test]
async fn a_write_to_a_closed_connection_raises_no_sigpipe() {
    let has_signal = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, has_signal.clone()).unwrap();
    let (mut socket, _server) = connect_socket().await;
    socket.shut_down();
    socket.queue_bytes([b"entry"]).unwrap();
    assert!(socket.flush_bytes().is_err() && !has_signal.load(Ordering::SeqCst));

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await;
    let mut stream = NoSignalStream(stream.unwrap());
    stream.shutdown().await.unwrap();
    assert!(stream.write_vectored(&[IoSlice::new(b"entry"); 2]).await.is_err());
    assert!(!has_signal.load(Ordering::SeqCst));
}
