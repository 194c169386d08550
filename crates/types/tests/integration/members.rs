//! The rights of a member's keys.

use nuvale_types::fixtures::{build_configuration, derive_member_key};
use nuvale_types::*;

fn derive_key(index: u32) -> SigningKey {
    derive_member_key(MemberId(100 + index))
}

/// Member 0 has the signing keys 0 and 1, and the read key 2.
fn build_members(suspended_indexes: &[u32]) -> Configuration {
    let get_key = |index: u32| derive_key(index).public_key();
    let mut configuration = build_configuration(4, 2);
    configuration.members[0] = Member {
        second_key: Some(get_key(1)),
        read_keys: vec![get_key(2)],
        suspended_keys: suspended_indexes.iter().copied().map(get_key).collect(),
        ..Member::new(MemberId(0), get_key(0))
    };
    configuration
}

#[test]
fn only_signing_keys_that_are_not_suspended_sign_submissions() {
    for (suspended_indexes, may_sign, may_connect) in [
        (&[][..], [true, true, false, false], [true, true, true, false]),
        (&[0], [false, true, false, false], [false, true, true, false]),
        (&[1, 2], [true, false, false, false], [true, false, false, false]),
        (&[0, 1], [false; 4], [false, false, true, false]),
    ] {
        let committee = Committee::from_genesis(build_members(suspended_indexes)).unwrap();
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let header = SubmissionHeader { stream, previous: StreamHead::EMPTY, salt: Salt::ZERO };
        let keys = [0, 1, 2, 3].map(derive_key);
        let sign = |key| Submission::sign(committee.ledger_id(), header, &["entry"], key).unwrap();
        let signers = keys.iter().zip(may_sign).filter(|(_, may_sign)| *may_sign);
        let valid = Vec::from_iter(signers.cycle().take(500).map(|(key, _)| sign(key)));
        assert!(Submission::verify_each(valid, &committee).iter().all(Result::is_ok));
        let results = Submission::verify_each(keys.iter().map(sign).collect(), &committee);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), may_sign);
        assert_eq!(keys.map(|key| committee.is_key_listed(&key.public_key())), may_connect);
    }
}

#[test]
fn each_invalid_member_is_named() {
    type Edit = fn(&mut Configuration);
    let cases: [(Edit, &str); 6] = [
        (|it| it.format_version = FormatVersion::V1, "needs format_version = 2"),
        (|it| it.members[0].name = Some("two\nlines".into()), "control characters"),
        (|it| it.members[0].suspended_keys = vec![it.members[1].key], "keys of this member"),
        (|it| it.members[0].second_key = Some(it.members[1].key), "listed twice"),
        (
            |it| it.members[0].read_keys.extend([3, 4].map(|index| derive_key(index).public_key())),
            "more than 2",
        ),
        (|it| (0..2).for_each(|index| it.members[index].name = Some("BANK".into())), "two members"),
    ];
    for (edit, expected) in cases {
        let mut configuration = build_members(&[]);
        edit(&mut configuration);
        let message = configuration.validate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
