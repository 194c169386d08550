//! A full block in attachments, recovery reports and plans: the block, then the list of its encoded batches.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Batch, Block};

use crate::FullBlock;

impl BorshSerialize for FullBlock {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let batches: Vec<&[u8]> = self.batches.iter().map(|batch| &batch.encoded()[..]).collect();
        (&self.block, batches).serialize(writer)
    }
}

impl BorshDeserialize for FullBlock {
    /// Checks the batches against the header, and verifies no signature.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (block, batches) = <(Arc<Block>, Vec<Vec<u8>>)>::deserialize_reader(reader)?;
        let batches = batches.into_iter().map(|batch| Batch::decode(batch.into()).map(Arc::new));
        let batches = batches.collect::<Result<_, _>>().map_err(io::Error::other)?;
        let full_block = Self { id: block.header.compute_id(), block, batches };
        full_block.check_batch_list().map(|()| full_block).map_err(io::Error::other)
    }
}
