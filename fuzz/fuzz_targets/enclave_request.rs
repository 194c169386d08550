//! No sequence of frames from its host makes an enclave sign two statements that are evidence.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use nuvale_enclave::{Counter, Request, Response, Signer, read_frame};
use nuvale_fuzz::{GENESIS, Mutation, SAMPLE_CHAIN};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::{Digest, Epoch, Evidence, Height, NodeId, SignedStatement, View};

static FRAMES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let headers: Vec<_> =
        SAMPLE_CHAIN.0[..3].iter().map(|commit| commit.certificate.header).collect();
    let (epoch, view) = (Epoch(0), View(2));
    let mut requests = vec![
        Request::Report { epoch, view },
        Request::StartView { epoch, view, base_height: Height(1), base_digest: Digest::ZERO },
        Request::Vote { headers: headers.clone(), vote_count: 2, lock: None },
        Request::Echo { headers: headers.clone(), echo_count: 2 },
        Request::DeclareLostState,
        Request::SignAnything(vec![1]),
    ];
    for header in headers {
        requests.push(Request::Propose(Box::new(header)));
        requests.push(Request::Vote { headers: vec![header], vote_count: 1, lock: None });
    }
    requests.iter().map(|request| encode(&encode(request))).collect()
});

fuzz_target!(|mutations: Vec<Mutation>| {
    let node_id = NodeId(0);
    let key = derive_enclave_key(node_id);
    let mut signer = Signer::new(key, GENESIS.ledger_id(), false, Some(Counter::default()));
    let mut history: Vec<(Epoch, SignedStatement)> = Vec::new();
    for mutation in mutations {
        let frame = mutation.alter_bytes(mutation.select_sample(&FRAMES).as_slice());
        let Ok(request) = read_frame(&frame[..]) else { continue };
        let response = signer.handle_request(&request);
        assert!(!matches!(response, Response::Signature(_)), "the test switch is open");
        let Response::Signed { epoch, statements } = response else { continue };
        for (statement, signature) in statements {
            let signed = SignedStatement { node_id, statement, signature };
            for &(_, earlier) in history.iter().filter(|(known, _)| *known == epoch) {
                assert_eq!(Evidence::from_statements(epoch, earlier, signed, Vec::new()), None);
                assert_eq!(Evidence::from_statements(epoch, signed, earlier, Vec::new()), None);
            }
            history.push((epoch, signed));
        }
    }
});
