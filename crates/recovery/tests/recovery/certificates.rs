//! Certificates that no survivor's report has.

use nuvale_execution::LogRecord;
use nuvale_execution::fixtures::Branch;
use nuvale_types::fixtures::*;
use nuvale_types::{ControlRecord, VerifiedCertificate, View};

use crate::{build_branch, rebuild_chain};

/// A one-round certificate for the tip of `branch`.
fn certify_tip(branch: &Branch) -> VerifiedCertificate {
    let committee = build_committee(7, 1);
    build_certificate(&committee, *branch.find_tip_header().unwrap(), 6).verify(&committee).unwrap()
}

#[test]
fn a_certificate_above_or_beside_the_chain_is_voided() {
    let log = build_branch(&["a", "b", "c", "d"]);
    let chain = rebuild_chain([&log; 3].map(Branch::replay_log)).unwrap();
    for (payloads, is_voided) in [
        (&["a"][..], false),
        (&["a", "b", "c"], false),
        (&["a", "b", "c", "d"], false),
        (&["a", "b", "c", "d", "e"], true),
        (&["a", "b", "c", "x"], true),
        (&["x"], true),
    ] {
        let certificate = certify_tip(&build_branch(payloads));
        assert_eq!(chain.is_certificate_voided(&certificate), is_voided, "{payloads:?}");
    }
}

#[test]
fn every_certificate_of_the_last_leaf_of_an_epoch_is_kept() {
    let record = sign_configuration_record(&build_committee(7, 1), build_configuration(7, 2));
    let sealed =
        build_branch(&["a"]).add_control_record(ControlRecord::Configuration(record.into()));
    // A sealed epoch appends no further entry.
    let later = sealed.enter_view(View(2)).add_entries(&["skipped"]);
    let mut replay = sealed.start_replay();
    replay.push_record(LogRecord::Certificate(certify_tip(&sealed).as_shared().clone())).unwrap();
    for report in [sealed.replay_log(), replay.finish()] {
        let chain = rebuild_chain(vec![report; 3]).unwrap();
        assert!(!chain.is_certificate_voided(&certify_tip(&later)));
        assert!(chain.is_certificate_voided(&certify_tip(&build_branch(&["a", "b", "c"]))));
    }
}
