//! The options that turn the current configuration into the proposed one.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use nuvale_types::{
    AuditorId, ClientIdentity, ClientRole, Committee, Configuration, EpochChain, FormatVersion,
    MemberId, NodeId, NodeIdentity, OperatorId,
};

use super::member_edits::{MemberEditor, MemberEdits};
use super::text::read_edited_configuration;
use crate::exit::ClassifyError;
use crate::public_part::PublicPart;

/// The options with a PART, a key, an ID or an address can be repeated.
#[derive(clap::Args)]
#[command(next_help_heading = "Changes")]
pub struct Edits {
    /// Start from this edited output of `nuvale configuration show`, which must be of the current epoch
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Add the members, auditors and operators in PART, and its nodes as standby nodes
    #[arg(long, value_name = "PART")]
    add: Vec<PathBuf>,
    /// Add the removed node I as a standby node, with the keys and addresses that it last had
    #[arg(long, value_name = "I")]
    readd: Vec<NodeId>,
    /// Give the parties in PART their new keys. A member keeps its ID, its streams and its read keys
    #[arg(long, value_name = "PART")]
    rekey: Vec<PathBuf>,
    #[command(flatten)]
    members: MemberEdits,
    /// Move node I to other addresses
    #[arg(long, value_name = "I=PEER,CLIENT", value_parser = parse_addresses)]
    set_address: Vec<(NodeId, String, String)>,
    /// Make standby node I a voting node
    #[arg(long, value_name = "I")]
    promote: Vec<NodeId>,
    /// Make voting node I a standby node. Unlike a removal, this needs no check of the copies
    #[arg(long, value_name = "I")]
    demote: Vec<NodeId>,
    /// Remove node OLD, and promote standby node NEW
    #[arg(long, value_name = "OLD=NEW", value_parser = parse_replacement)]
    replace: Vec<(NodeId, NodeId)>,
    /// Remove voting or standby node I
    #[arg(long, value_name = "I")]
    remove: Vec<NodeId>,
    /// Remove a party, such as member:17, auditor:0 or operator:3. For a stolen member key, use --rekey or --suspend
    #[arg(long, value_name = "ROLE:ID", value_parser = parse_role)]
    revoke: Vec<ClientRole>,
    /// The number of broken enclaves to tolerate [default: unchanged]
    #[arg(long, value_name = "F")]
    max_faulty: Option<u16>,
    /// The most streams that one member may have, up to 65,536 [default: unchanged]
    #[arg(long, value_name = "N")]
    max_streams_per_member: Option<u32>,
    /// The longest payload, up to 1,000,000 bytes [default: unchanged]
    #[arg(long, value_name = "N")]
    max_entry_bytes: Option<u32>,
    /// Activate this format version, which earlier releases cannot read. It is final [default: unchanged]
    #[arg(long, value_name = "V")]
    format_version: Option<u8>,
}

fn parse_addresses(text: &str) -> anyhow::Result<(NodeId, String, String)> {
    let fields = text.split_once('=').and_then(|(id, rest)| Some((id, rest.split_once(',')?)));
    let (node_id, (peer, client)) = fields.context("expected I=HOST:PORT,HOST:PORT")?;
    Ok((node_id.trim().parse()?, peer.trim().to_owned(), client.trim().to_owned()))
}

fn parse_replacement(text: &str) -> anyhow::Result<(NodeId, NodeId)> {
    let (old, new) = text.split_once('=').context("expected two node IDs, as in 3=7")?;
    Ok((old.trim().parse()?, new.trim().parse()?))
}

pub fn parse_role(text: &str) -> anyhow::Result<ClientRole> {
    let (role, id) = text.split_once(':').context("expected a role and an ID, as in member:17")?;
    let id = id.trim().parse()?;
    Ok(match role.trim().to_lowercase().as_str() {
        "member" => ClientRole::Member(MemberId(id)),
        "auditor" => ClientRole::Auditor(AuditorId(id)),
        "operator" => ClientRole::Operator(OperatorId(id)),
        other => bail!("the role is {other:?}, expected member, auditor or operator"),
    })
}

impl Edits {
    /// `current` is an epoch of `epochs`. The result may be invalid.
    pub fn apply(&self, epochs: &EpochChain, current: &Committee) -> anyhow::Result<Configuration> {
        let mut configuration = match &self.from {
            Some(path) => read_edited_configuration(path, current)?,
            None => current.configuration().clone(),
        };
        let mut members = MemberEditor::new(&configuration.members)?;
        let mut added = PublicPart::read_all(&self.add).or_usage_error()?;
        members.add_members(std::mem::take(&mut added.members))?;
        for node_id in &self.readd {
            let epochs = epochs.truncate_after(current.epoch());
            let removed = epochs.list_removed_nodes().remove(node_id);
            let (_, node) =
                removed.with_context(|| format!("node {node_id} is not a removed node"))?;
            added.nodes.push(node.clone());
        }
        add_part(&mut configuration, added)?;
        let mut rekeyed = PublicPart::read_all(&self.rekey).or_usage_error()?;
        members.replace_keys(std::mem::take(&mut rekeyed.members))?;
        replace_keys(&mut configuration, rekeyed)?;
        self.members.apply(&mut members)?;
        self.edit_nodes(&mut configuration)?;
        for role in &self.revoke {
            match *role {
                ClientRole::Member(id) => members.revoke_member(id),
                ClientRole::Auditor(id) => {
                    revoke_client("auditor", &mut configuration.auditors, id)
                }
                ClientRole::Operator(id) => {
                    revoke_client("operator", &mut configuration.operators, id)
                }
            }?;
        }
        configuration.max_faulty = self.max_faulty.unwrap_or(configuration.max_faulty);
        let stream_limit = &mut configuration.limits.max_streams_per_member;
        *stream_limit = self.max_streams_per_member.unwrap_or(*stream_limit);
        let entry_limit = &mut configuration.limits.max_entry_bytes;
        *entry_limit = self.max_entry_bytes.unwrap_or(*entry_limit);
        configuration.format_version =
            self.format_version.map_or(configuration.format_version, FormatVersion);
        configuration.nodes.sort_by_key(|node| node.id);
        configuration.standby_nodes.sort_by_key(|node| node.id);
        configuration.operators.sort_by_key(|operator| operator.id);
        configuration.auditors.sort_by_key(|auditor| auditor.id);
        configuration.members = members.into_list();
        configuration.validate_new_addresses(Some(current.configuration()))?;
        Ok(configuration)
    }

    fn edit_nodes(&self, configuration: &mut Configuration) -> anyhow::Result<()> {
        for (node_id, peer_address, client_address) in &self.set_address {
            let node = get_node(configuration, *node_id)?;
            (node.peer_address, node.client_address) =
                (peer_address.clone(), client_address.clone());
        }
        let (old_ids, new_ids): (Vec<_>, Vec<_>) = self.replace.iter().copied().unzip();
        for &node_id in self.promote.iter().chain(&new_ids) {
            let standby =
                configuration.standby_nodes.extract_if(.., |node| node.id == node_id).next();
            configuration.nodes.push(standby.with_context(|| {
                format!("node {node_id} is not a standby node; add it with --add first")
            })?);
        }
        for &node_id in &self.demote {
            let voter = configuration.nodes.extract_if(.., |node| node.id == node_id).next();
            let voter = voter.with_context(|| format!("node {node_id} is not a voting node"))?;
            configuration.standby_nodes.push(voter);
        }
        for &node_id in self.remove.iter().chain(&old_ids) {
            get_node(configuration, node_id)?;
            configuration.nodes.retain(|node| node.id != node_id);
            configuration.standby_nodes.retain(|node| node.id != node_id);
        }
        Ok(())
    }
}

fn get_node(configuration: &mut Configuration, id: NodeId) -> anyhow::Result<&mut NodeIdentity> {
    let mut nodes = configuration.nodes.iter_mut().chain(&mut configuration.standby_nodes);
    nodes.find(|node| node.id == id).with_context(|| format!("there is no node {id}"))
}

fn add_part(configuration: &mut Configuration, part: PublicPart) -> anyhow::Result<()> {
    for node in part.nodes {
        let id = node.id;
        ensure!(
            get_node(configuration, id).is_err(),
            "node {id} exists; --rekey replaces its keys"
        );
        configuration.standby_nodes.push(node);
    }
    add_clients("operator", &mut configuration.operators, part.operators)?;
    add_clients("auditor", &mut configuration.auditors, part.auditors)
}

/// A node keeps its addresses.
fn replace_keys(configuration: &mut Configuration, part: PublicPart) -> anyhow::Result<()> {
    for NodeIdentity { id, host_key, enclave_key, .. } in part.nodes {
        let node = get_node(configuration, id)?;
        (node.host_key, node.enclave_key) = (host_key, enclave_key);
    }
    rekey_clients("operator", &mut configuration.operators, part.operators)?;
    rekey_clients("auditor", &mut configuration.auditors, part.auditors)
}

fn add_clients<Id: Copy + Ord + Display>(
    role: &str,
    clients: &mut Vec<ClientIdentity<Id>>,
    added: Vec<ClientIdentity<Id>>,
) -> anyhow::Result<()> {
    let indexes = index_clients(clients);
    if let Some(ClientIdentity { id, .. }) = added.iter().find(|new| indexes.contains_key(&new.id))
    {
        bail!("{role} {id} exists; --rekey replaces its key");
    }
    clients.extend(added);
    Ok(())
}

fn rekey_clients<Id: Copy + Ord + Display>(
    role: &str,
    clients: &mut [ClientIdentity<Id>],
    rekeyed: Vec<ClientIdentity<Id>>,
) -> anyhow::Result<()> {
    let indexes = index_clients(clients);
    for ClientIdentity { id, key } in rekeyed {
        clients[*indexes.get(&id).with_context(|| format!("there is no {role} {id}"))?].key = key;
    }
    Ok(())
}

fn index_clients<Id: Copy + Ord>(clients: &[ClientIdentity<Id>]) -> BTreeMap<Id, usize> {
    clients.iter().enumerate().map(|(index, client)| (client.id, index)).collect()
}

fn revoke_client<Id: Copy + Eq + Display>(
    role: &str,
    clients: &mut Vec<ClientIdentity<Id>>,
    id: Id,
) -> anyhow::Result<()> {
    let revoked_count = clients.extract_if(.., |client| client.id == id).count();
    ensure!(revoked_count > 0, "there is no {role} {id}");
    Ok(())
}
