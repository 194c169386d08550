//! The public half of a party's keys, as `nuvale keygen` prints it.

use std::path::{Path, PathBuf};

use nuvale_api::files::read_public_toml_file;
use nuvale_types::{AuditorId, ClientIdentity, Member, NodeIdentity, OperatorId};
use serde::{Deserialize, Serialize};

/// Has the syntax of `cluster.toml`, so that the concatenation of several parts is a part.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPart {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeIdentity>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub operators: Vec<ClientIdentity<OperatorId>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<ClientIdentity<AuditorId>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<Member>,
}

impl PublicPart {
    /// Combines the files at `paths`, with each list in ascending order of ID.
    pub fn read_all(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut all = Self::default();
        for path in paths {
            let part = Self::read(path)?;
            all.nodes.extend(part.nodes);
            all.operators.extend(part.operators);
            all.auditors.extend(part.auditors);
            all.members.extend(part.members);
        }
        all.nodes.sort_by_key(|node| node.id);
        all.operators.sort_by_key(|operator| operator.id);
        all.auditors.sort_by_key(|auditor| auditor.id);
        all.members.sort_by_key(|member| member.id);
        Ok(all)
    }

    fn read(path: &Path) -> anyhow::Result<Self> {
        let part: Self = read_public_toml_file(path)?;
        let client_count = part.operators.len() + part.auditors.len() + part.members.len();
        anyhow::ensure!(
            part.nodes.len() + client_count > 0,
            "{path:?} lists no key, expected the output of `nuvale keygen`"
        );
        Ok(part)
    }
}
