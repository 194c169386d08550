//! The encodings of a state's epoch proofs.

use nuvale_execution::CommittedState;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{
    build_committee_with_version, build_member, derive_member_key, sign_configuration_record,
};
use nuvale_types::{ControlRecord, Epoch, EpochChain, FormatVersion, MemberId, ProofOrigin};

const MEMBER_COUNT: u32 = 400;

/// Rotates, adds and removes members in turn, and activates format version 2 in epoch 4.
fn build_state(epoch_count: u32) -> CommittedState {
    let mut builder =
        ChainBuilder::new(build_committee_with_version(4, MEMBER_COUNT, FormatVersion::V1));
    for index in 0..epoch_count {
        let committee = builder.state.committee().clone();
        let (mut next, new_id) = (committee.configuration().clone(), MemberId(1000 + index));
        match index % 3 {
            0 => next.members[index as usize].key = derive_member_key(new_id).public_key(),
            1 => next.members.push(build_member(new_id)),
            _ => _ = next.members.remove(2 * index as usize),
        }
        if index == 3 {
            next.format_version = FormatVersion::V2;
        }
        let records =
            vec![ControlRecord::Configuration(sign_configuration_record(&committee, next).into())];
        builder.commit_batches(vec![builder.build_batch(Vec::new(), records)]);
    }
    builder.state
}

fn decode_chain(
    chain: &EpochChain,
    mut bytes: &[u8],
    origin: ProofOrigin<'_>,
) -> Option<EpochChain> {
    let mut decoded = chain.truncate_after(Epoch(0));
    decoded.decode_proofs(&mut bytes, origin).ok().map(|()| decoded)
}

#[test]
fn each_form_and_origin_gives_the_verified_chain() {
    let state = build_state(20);
    let (chain, compact) = (state.epochs(), state.epochs().encode_proofs());
    let plain = encode(&chain.proofs());
    assert!(compact.len() < plain.len() / 8, "{} of {} bytes", compact.len(), plain.len());
    let prefixes = [0, 9].map(|epoch| chain.truncate_after(Epoch(epoch)));
    for bytes in [&compact, &plain] {
        for origin in prefixes.iter().map(ProofOrigin::Stored).chain([ProofOrigin::Untrusted]) {
            let decoded = decode_chain(chain, bytes, origin).unwrap();
            assert!(encode(&decoded.proofs()) == plain);
            let describe_committees = |chain: &EpochChain| {
                let describe = |it: &std::sync::Arc<nuvale_types::Committee>| {
                    (it.genesis_block(), sign_configuration_record(it, it.configuration().clone()))
                };
                Vec::from_iter(chain.iter_committees().map(describe))
            };
            assert!(describe_committees(&decoded) == describe_committees(chain));
        }
    }
}

#[test]
fn a_state_of_format_version_1_keeps_the_plain_form() {
    let state = build_state(3);
    assert!(state.encode().starts_with(&encode(&state.epochs().proofs())));
}

/// The stored root of the members would hide a replaced key.
#[test]
fn an_untrusted_member_change_is_verified_against_the_signed_root() {
    let state = build_state(7);
    let mut bytes = state.epochs().encode_proofs();
    let [key, other_key] = [1006, 2000].map(|id| derive_member_key(MemberId(id)).public_key());
    let start = bytes.windows(32).position(|it| it == key.as_bytes()).unwrap();
    bytes[start..start + 32].copy_from_slice(other_key.as_bytes());
    assert!(decode_chain(state.epochs(), &bytes, ProofOrigin::Untrusted).is_none());
}
