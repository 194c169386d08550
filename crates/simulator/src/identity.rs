//! The keys of a node, which change when operators rekey it.

use nuvale_types::fixtures::{build_node_identity, derive_enclave_key, derive_host_key};
use nuvale_types::{Committee, NodeId, NodeIdentity, SignedStatement, SigningKey, Statement};

/// Each rekeying takes the keys that the fixtures derive for a node ID this much higher.
const KEY_ID_STEP: u16 = 1000;

/// The bytes of an enclave's public key. Twins share one.
pub(crate) type EnclaveId = [u8; 32];

#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub public: NodeIdentity,
    pub enclave_key: SigningKey,
    pub host_key: SigningKey,
}

impl Identity {
    /// E6: signs past the enclave's rules.
    pub fn sign_statement(&self, committee: &Committee, statement: Statement) -> SignedStatement {
        let bytes = statement.encode_signed_bytes(committee.ledger_id(), committee.epoch());
        SignedStatement {
            node_id: self.node_id(),
            statement,
            signature: self.enclave_key.sign(&bytes),
        }
    }

    pub fn new(node_id: NodeId, rekey_count: u16) -> Self {
        let key_id = NodeId(node_id.0 + KEY_ID_STEP * rekey_count);
        Self {
            public: NodeIdentity { id: node_id, ..build_node_identity(key_id) },
            enclave_key: derive_enclave_key(key_id),
            host_key: derive_host_key(key_id),
        }
    }

    pub fn node_id(&self) -> NodeId {
        self.public.id
    }

    pub fn get_enclave_id(&self) -> EnclaveId {
        *self.public.enclave_key.as_bytes()
    }

    /// Whether `committee` lists these keys, as a voter or a standby.
    pub fn is_listed(&self, committee: &Committee) -> bool {
        committee
            .find_node(self.node_id())
            .is_some_and(|node| node.host_key == self.public.host_key)
    }
}

pub(crate) fn find_enclave_id(committee: &Committee, node_id: NodeId) -> Option<EnclaveId> {
    committee.get_voter(node_id).ok().map(|node| *node.enclave_key.as_bytes())
}
