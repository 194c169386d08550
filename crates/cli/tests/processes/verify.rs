//! `nuvale verify`, on lines that are built without a cluster.

use std::sync::Arc;

use nuvale_api::files::write_cluster_file;
use nuvale_types::fixtures::{
    build_certificate, build_configuration, sign_configuration_record, sign_statement,
};
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Certificate, Committee, Digest, Entry, EpochChain, EpochProof, Evidence, Header, Height,
    MemberId, NodeId, Position, Receipt, Salt, Statement, StreamId, View,
};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{EXECUTABLE, Invocation};

/// A receipt of epoch 1 and evidence of epoch 0.
struct Fixture {
    directory: TempDir,
    receipt: Value,
    evidence: Value,
}

fn certify_leaves(committee: &Committee, leaf_hashes: &[Digest]) -> Arc<Certificate> {
    let mut frontier = Frontier::default();
    frontier.push_leaves(leaf_hashes);
    let header = Header {
        format_version: committee.format_version(),
        ledger_id: committee.ledger_id(),
        epoch: committee.epoch(),
        view: View(1),
        height: Height(1),
        parent: committee.genesis_block().digest,
        batch_list_digest: Digest::ZERO,
        checkpoint: frontier.compute_checkpoint(),
        prepared: committee.genesis_block(),
        timestamp_ms: 0,
    };
    Arc::new(build_certificate(committee, header, committee.quorums().fast_quorum))
}

impl Fixture {
    fn create() -> Self {
        let (directory, genesis) = (TempDir::new().unwrap(), build_configuration(7, 1));
        write_cluster_file(directory.path().join("cluster.toml"), &genesis).unwrap();
        let mut epochs = EpochChain::new(genesis).unwrap();
        let committee = epochs.current().clone();
        let record = Arc::new(sign_configuration_record(&committee, build_configuration(4, 2)));
        let record_hash = record.compute_leaf_hash();
        let certificate = certify_leaves(&committee, &[record_hash]);

        let [first, second] = [Digest::ZERO, record_hash].map(|parent| {
            let vote = Statement::Vote(Header { parent, ..certificate.header }.compute_id());
            sign_statement(&committee, NodeId(2), vote)
        });
        let evidence =
            json!(Evidence::from_statements(committee.epoch(), first, second, Vec::new()));

        epochs
            .extend(Arc::new(EpochProof { record, inclusion_proof: Vec::new(), certificate }))
            .unwrap();
        let (member_id, stream_id) = (MemberId(1), StreamId(0));
        let entry = Entry {
            member_id,
            stream_id,
            sequence: 0,
            salt: Salt::ZERO,
            envelope: None,
            payload: "a".into(),
        };
        let certificate =
            certify_leaves(epochs.current(), &[record_hash, entry.compute_leaf_hash()]);
        let mut receipt = json!(Receipt {
            position: Position(1),
            entry,
            inclusion_proof: vec![record_hash],
            certificate
        });
        receipt["epoch_proofs"] = json!(epochs.proofs());
        Self { directory, receipt, evidence }
    }

    fn build_verify(&self, input: String) -> Invocation {
        Invocation::new("verify -").with_path("--cluster", self.directory.path()).with_input(input)
    }
}

#[tokio::test]
async fn accepts_a_file_saved_on_windows() {
    let fixture = Fixture::create();
    let input = format!("\u{FEFF}{}\r\n \r\n{}\r\n\r\n", fixture.receipt, fixture.evidence);
    let outcome = fixture.build_verify(input).run().await.expect_exit_code(0);
    assert_eq!(outcome.stdout, "2 of 2 lines are valid\n");
}

#[tokio::test]
async fn epoch_proofs_of_an_earlier_line_apply_to_later_lines() {
    let fixture = Fixture::create();
    let mut bare_receipt = fixture.receipt.clone();
    bare_receipt.as_object_mut().unwrap().remove("epoch_proofs");
    fixture.build_verify(bare_receipt.to_string()).expect_error(1, "epoch 1 is unknown").await;
    let input = format!("{}\n{}", fixture.receipt, format!("{bare_receipt}\n").repeat(10_000));
    fixture.build_verify(input).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn a_failed_write_to_stdout_is_no_verdict() {
    let fixture = Fixture::create();
    let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let verify = fixture.build_verify(fixture.receipt.to_string());
    verify.with_stdout(full_disk).expect_error(3, "cannot write to stdout").await;
}

#[tokio::test]
async fn rejects_any_altered_field_and_names_the_line() {
    let fixture = Fixture::create();
    let (receipt, evidence) = (&fixture.receipt, &fixture.evidence);
    let votes = receipt["certificate"]["votes"].as_array().unwrap();
    let alterations = [
        (receipt, "/position", json!(0)),
        (receipt, "/member_id", json!(0)),
        (receipt, "/stream_id", json!(1)),
        (receipt, "/sequence", json!(1)),
        (receipt, "/payload_base64", json!("Yg==")),
        (receipt, "/inclusion_proof", json!([])),
        (receipt, "/certificate", Value::Null),
        (receipt, "/certificate/header/view", json!(2)),
        (receipt, "/certificate/votes", json!(votes[..2])),
        (receipt, "/certificate/votes/1", votes[0].clone()),
        (receipt, "/certificate/votes/1/signature", votes[0]["signature"].clone()),
        (receipt, "/epoch_proofs/0/record/signatures", json!([])),
        (evidence, "/node_id", json!(3)),
        (evidence, "/kind", json!("hidden-vote")),
        (evidence, "/second", evidence["first"].clone()),
    ];
    for (line, pointer, value) in alterations {
        let mut altered = line.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        let verify = fixture.build_verify(format!("{receipt}\n\n{altered}\n{evidence}\n"));
        let outcome = verify.expect_error(1, "1 of 3 lines are invalid").await;
        assert!(outcome.stderr.starts_with("-:3: "), "{pointer}: {}", outcome.stderr);
    }
}

#[tokio::test]
async fn a_correct_leaf_hash_does_not_vouch_for_another_payload() {
    let fixture = Fixture::create();
    let mut line = fixture.receipt.clone();
    line["leaf_hash"] =
        json!(serde_json::from_value::<Entry>(line.clone()).unwrap().compute_leaf_hash());
    line["payload_base64"] = json!("Yg==");
    fixture.build_verify(line.to_string()).expect_error(1, "leaf_hash").await;
}

#[tokio::test]
async fn rejects_input_without_a_receipt() {
    let fixture = Fixture::create();
    fixture.build_verify("\n".into()).expect_error(1, "no receipt").await;
    fixture.build_verify("{}\n[\nnull".into()).expect_error(1, "3 of 3 lines are invalid").await;
}

/// A failed `nuvale cutoff > cutoff.json` leaves such a file.
#[tokio::test]
async fn names_an_input_without_a_document_beside_valid_ones() {
    let fixture = Fixture::create();
    let (directory, path) =
        (fixture.directory.path(), fixture.directory.path().join("cutoff.json"));
    for content in ["", "\u{FEFF} \r\n\n"] {
        std::fs::write(&path, content).unwrap();
        for arguments in ["verify cutoff.json -", "verify - cutoff.json"] {
            let verify = Invocation::new(arguments)
                .with_working_directory(directory)
                .with_path("--cluster", directory)
                .with_input(fixture.receipt.to_string());
            let outcome = verify.expect_error(1, "\"cutoff.json\" contains no receipt").await;
            assert_eq!(outcome.stdout, "");
        }
    }
}

#[tokio::test]
async fn rejects_a_repeated_unknown_or_unverified_field() {
    let fixture = Fixture::create();
    let checkpoint = &fixture.receipt["certificate"]["header"]["checkpoint"];
    let mut lines = Vec::new();
    for document in [&fixture.receipt, &fixture.evidence] {
        let text = document.to_string();
        // Repeats the first field of each object at any depth, and adds an unknown one.
        for (index, _) in text.match_indices('{') {
            let (before, after) = text.split_at(index + 1);
            let (name, rest) = after.split_once(':').unwrap();
            let value = serde_json::Deserializer::from_str(rest).into_iter::<Value>().next();
            let value = value.unwrap().unwrap();
            lines.push(format!("{before}{name}:{value},{after}"));
            lines.push(format!("{before}\"amount\":5,{after}"));
        }
        for field in [
            r#""payload_base64":"Yg==""#,
            r#""member_id":7"#,
            r#""node_id":3"#,
            r#""leaf_hash":null"#,
            r#""consistency_proof":[]"#,
            &format!(r#""old_checkpoint":{checkpoint}"#),
        ] {
            lines.push(format!("{{{field},{}", &text[1..]));
        }
    }
    let message = format!("{0} of {0} lines are invalid", lines.len());
    fixture.build_verify(lines.join("\n")).expect_error(1, &message).await;

    let mut receipt = fixture.receipt.clone();
    serde_json::from_value::<Receipt>(receipt.clone()).unwrap();
    receipt["amount"] = json!(5);
    serde_json::from_value::<Receipt>(receipt).unwrap_err();
}

#[tokio::test]
async fn accepts_pretty_printed_documents_and_names_their_first_line() {
    let fixture = Fixture::create();
    let Fixture { receipt, evidence, .. } = &fixture;
    let input = format!("{receipt:#}\n{evidence}\n{evidence:#}\n").replace('\n', "\r\n");
    let outcome = fixture.build_verify(input).run().await.expect_exit_code(0);
    assert_eq!(outcome.stdout, "3 of 3 lines are valid\n");

    let altered = format!("{receipt:#}").replace("YQ==", "Yg==");
    let verify = fixture.build_verify(format!("{evidence}\n{altered}\n{receipt:#}"));
    assert!(verify.expect_error(1, "1 of 3 lines").await.stderr.starts_with("-:2: "));
}

#[tokio::test]
async fn an_endless_document_is_an_error_and_no_verdict() {
    let fixture = Fixture::create();
    let (line, object) = (r"tr '\0' x < /dev/zero", "(echo {; yes $(printf %09999d 0))");
    for (memory_kib, input, expected_code, expected_text) in [
        ("200000", line, 3, "line 1 is too long for the available memory"),
        ("200000", object, 3, "is too long for the available memory"),
        ("unlimited", line, 2, "line 1 is longer than the limit"),
        ("unlimited", object, 2, "is too long for the limit"),
    ] {
        let script = format!(r#"ulimit -d {memory_kib}; {input} | "$0" verify --cluster "$1" -"#);
        let mut shell = tokio::process::Command::new("sh");
        let output = shell.args(["-c", &script, EXECUTABLE]).arg(fixture.directory.path()).output();
        let output = output.await.unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "{script}: {stderr}");
        assert!(stderr.contains(expected_text), "{script}: {stderr}");
    }
}
