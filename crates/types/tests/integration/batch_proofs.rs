use std::sync::Arc;

use nuvale_types::fixtures::*;
use nuvale_types::*;

use crate::samples::*;

/// Six blocks of one batch each. Block 3 justifies block 1, and block 6 justifies block 4.
fn build_blocks() -> (Vec<Arc<Block>>, Vec<Arc<Batch>>) {
    let (mut blocks, mut batches) = (Vec::<Arc<Block>>::new(), Vec::new());
    let (mut parent, mut prepared) = (COMMITTEE.genesis_block(), COMMITTEE.genesis_block());
    for height in 1..=6 {
        let batch_header = BatchHeader { nonce: height, ..build_batch().header().clone() };
        let batch = Arc::new(Batch::new(batch_header, vec![build_submission()]));
        let justification = (height % 3 == 0).then(|| {
            let header = blocks[blocks.len() - 2].header;
            prepared = header.compute_ref();
            Justification::Votes(build_certificate(&COMMITTEE, header, 5).votes)
        });
        let batch_digests = vec![batch.digest()];
        let batch_list_digest = Header::hash_batch_list(&batch_digests);
        let header = Header { batch_list_digest, prepared, ..build_header(&COMMITTEE, parent, 0) };
        parent = header.compute_ref();
        blocks.push(Arc::new(Block { header, batch_digests, justification, ..build_block() }));
        batches.push(batch);
    }
    (blocks, batches)
}

fn build_proof(block_count: usize) -> Option<BatchProof> {
    BatchProof::build(block_count, build_blocks().0.into_iter())
}

#[test]
fn a_proof_covers_the_batches_of_its_blocks_and_no_others() {
    for block_count in 1..=4 {
        let certified = build_proof(block_count).unwrap().verify(&COMMITTEE).unwrap();
        for (index, batch) in build_blocks().1.iter().enumerate() {
            assert_eq!(certified.verify_batch(batch).is_some(), index < block_count);
        }
    }
    assert_eq!(build_proof(5), None);
}

#[test]
fn a_batch_with_an_altered_byte_is_not_covered() {
    let certified = build_proof(1).unwrap().verify(&COMMITTEE).unwrap();
    let encoded = build_blocks().1[0].encoded().to_vec();
    for index in 0..encoded.len() {
        let mut altered = encoded.clone();
        altered[index] ^= 1;
        let batch = Batch::decode(altered.into()).ok().map(Arc::new);
        assert_eq!(batch.and_then(|batch| certified.verify_batch(&batch)), None, "byte {index}");
    }
}

#[test]
fn an_altered_proof_is_refused() {
    let alterations: [fn(&mut BatchProof); 7] = [
        |proof| proof.batch_lists[1].push(Digest::ZERO),
        |proof| {
            proof.batch_lists[0].push(Digest::ZERO);
            proof.headers[0].batch_list_digest = Header::hash_batch_list(&proof.batch_lists[0]);
        },
        |proof| proof.batch_lists.push(vec![Digest::ZERO]),
        |proof| proof.headers.push(build_blocks().0[4].header),
        |proof| proof.headers.clear(),
        |proof| proof.votes.truncate(4),
        |proof| proof.votes[0].signature = proof.votes[1].signature,
    ];
    for (index, alter_proof) in alterations.iter().enumerate() {
        let mut proof = build_proof(4).unwrap();
        alter_proof(&mut proof);
        assert!(proof.verify(&COMMITTEE).is_err(), "alteration {index}");
    }
}
