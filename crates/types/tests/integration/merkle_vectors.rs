//! The RFC 6962 cases of transparency-dev/merkle, read from `$NUVALE_TEST_DATA/merkle`.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use nuvale_types::merkle::{verify_consistency, verify_inclusion};
use nuvale_types::{Checkpoint, Digest};
use serde_json::Value;

/// Returns `None` for a hash of the wrong length, which no caller can pass to a verifier.
fn parse_hash(value: &Value) -> Option<Digest> {
    let bytes = BASE64_STANDARD.decode(value.as_str()?).unwrap();
    // Some cases write this placeholder for an arbitrary root, and one of them must verify.
    if bytes.starts_with(b"don't care") {
        return Some(Digest::hash_parts(&[&bytes]));
    }
    bytes.try_into().ok().map(Digest)
}

fn parse_proof(case: &Value) -> Option<Vec<Digest>> {
    case["proof"].as_array().into_iter().flatten().map(parse_hash).collect()
}

fn parse_checkpoint(size: &Value, root: &Value) -> Option<Checkpoint> {
    Some(Checkpoint { size: size.as_u64().unwrap(), root: parse_hash(root)? })
}

fn check_cases(file_name: &str, verify: fn(&Value) -> Option<()>) {
    let data_directory = std::env::var_os("NUVALE_TEST_DATA").expect("NUVALE_TEST_DATA is not set");
    let path = Path::new(&data_directory).join("merkle").join(file_name);
    let text = std::fs::read_to_string(path).unwrap();
    assert_eq!(text.lines().count(), 98);
    let is_mismatch = |line: &&str| {
        let case: Value = serde_json::from_str(line).unwrap();
        case["wantErr"] != verify(&case).is_none()
    };
    assert_eq!(text.lines().filter(is_mismatch).collect::<Vec<_>>(), [""; 0]);
}

#[test]
#[ignore = "needs the directory that NUVALE_TEST_DATA names"]
fn inclusion_matches_the_test_data() {
    check_cases("inclusion.jsonl", |case| {
        let checkpoint = parse_checkpoint(&case["treeSize"], &case["root"])?;
        let index = case["leafIdx"].as_u64().unwrap();
        verify_inclusion(parse_hash(&case["leafHash"])?, index, &parse_proof(case)?, checkpoint)
            .ok()
    });
}

#[test]
#[ignore = "needs the directory that NUVALE_TEST_DATA names"]
fn consistency_matches_the_test_data() {
    check_cases("consistency.jsonl", |case| {
        let old = parse_checkpoint(&case["size1"], &case["root1"])?;
        let new = parse_checkpoint(&case["size2"], &case["root2"])?;
        verify_consistency(old, new, &parse_proof(case)?).ok()
    });
}
