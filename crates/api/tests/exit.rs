//! A handshake that a background thread starts while its process exits.
#![cfg(target_os = "linux")]

use std::process::Command;
use std::{env, thread};

use nuvale_api::tls::build_client_config;
use nuvale_api::tls::{DelegationRequest, get_server_name};
use nuvale_types::MemberId;
use nuvale_types::fixtures::{build_configuration, derive_member_key};

const CHILD_VARIABLE: &str = "NUVALE_TEST_HANDSHAKE_AT_EXIT";

/// Its priority makes it run after the TLS library's exit handler.
#[expect(unsafe_code)]
#[unsafe(link_section = ".fini_array.00101")]
#[used]
static EXIT_HANDLER: extern "C" fn() = start_handshake;

extern "C" fn start_handshake() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        let host_key = build_configuration(4, 1).nodes[0].host_key;
        let connect = move || {
            let config = build_client_config(&derive_member_key(MemberId(0)), host_key, &[]);
            rustls::ClientConnection::new(config, get_server_name()).unwrap().wants_write()
        };
        let sign_with_delegated_key = || {
            let key = derive_member_key(MemberId(0));
            let request = DelegationRequest::new(key.public_key(), None);
            let signature = key.sign(request.get_signed_bytes());
            rustls::sign::Signer::sign(&request.attach_signature(signature), b"handshake").unwrap()
        };
        thread::spawn(sign_with_delegated_key).join().unwrap();
        println!("has_client_hello={}", thread::spawn(connect).join().unwrap());
    }
}

#[test]
fn a_handshake_after_the_exit_handlers_keeps_the_exit_code() {
    let mut child = Command::new(env::current_exe().unwrap());
    let output = child.arg("--list").env(CHILD_VARIABLE, "1").output().unwrap();
    assert!(output.status.success(), "{}: {output:?}", output.status);
    assert!(output.stdout.ends_with(b"has_client_hello=true\n"), "{output:?}");
}
