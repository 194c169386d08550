use std::collections::BTreeMap;

use nuvale_files::json::parse_json;
use nuvale_types::Salt;
use serde::{Deserialize, Serialize};

/// Serde alone ignores unknown fields of this type, and repeated keys of its map.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Document {
    amounts: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    children: Vec<Document>,
    #[serde(skip_serializing_if = "Option::is_none")]
    salt: Option<Salt>,
}

#[test]
fn formatting_does_not_change_the_value() {
    let salt = "AB".repeat(16);
    let json =
        format!(" {{\r\n \"salt\": \"{salt}\", \"children\": [ ], \"\\u0061mounts\": {{ }} }}\n");
    let expected =
        Document { amounts: BTreeMap::new(), children: Vec::new(), salt: Some(Salt([0xAB; 16])) };
    assert_eq!(parse_json::<Document>(&json).unwrap(), expected);
}

#[test]
fn text_that_the_value_does_not_hold_is_refused_at_any_depth() {
    let prefixed_salt = format!(r#"{{"amounts":{{}},"salt":"0x{}"}}"#, "ab".repeat(16));
    for (json, message) in [
        (r#"{"amounts":{"a":1,"\u0061":2}}"#, "duplicate field `a`"),
        (r#"{"amounts":{},"note":"paid"}"#, "unexpected field `note`"),
        (r#"{"amounts":{},"salt":null}"#, "unexpected field `salt`"),
        ("[{},[],null]", "is not in its specified form"),
        (&prefixed_salt, "`salt` is not in its specified form"),
    ] {
        for json in [json, &format!(r#"{{"amounts":{{}},"children":[{json}]}}"#)] {
            serde_json::from_str::<Document>(json).unwrap();
            let error = parse_json::<Document>(json).unwrap_err().to_string();
            assert!(error.contains(message), "{json}: {error}");
        }
    }
}
