//! The difference between two configurations, as an operator reviews it.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_types::{ClientIdentity, Configuration, KeyedStreams, Limits, PublicKey, Quorums};

/// Orders the settings before the nodes, operators, auditors and members.
type Item = (u8, u32, String);

pub fn describe_quorums(configuration: &Configuration) -> String {
    let Quorums { node_count, max_faulty, quorum, .. } = configuration.get_quorums();
    format!(
        "{quorum} of {node_count} nodes commit, max_faulty = {max_faulty}, {} of {} operators change the configuration",
        configuration.get_operator_quorum(),
        configuration.operators.len(),
    )
}

/// One `-` line for each value that only `old` has, and one `+` line for each that only `new` has.
pub fn diff_configurations(old: &Configuration, new: &Configuration) -> Vec<String> {
    let (old, new) = (list_values(old), list_values(new));
    let items: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let mut lines = Vec::new();
    for item @ (_, _, name) in items.into_iter().filter(|item| old.get(item) != new.get(item)) {
        for (sign, values) in [('-', &old), ('+', &new)] {
            lines.extend(values.get(item).map(|value| format!("{sign} {name}: {value}")));
        }
    }
    lines
}

/// Every value that a change may alter. `ConfigurationChange::validate` fixes the others.
fn list_values(configuration: &Configuration) -> BTreeMap<Item, String> {
    let Limits { max_entry_bytes, max_streams_per_member } = configuration.limits;
    let settings = [
        ("format_version", configuration.format_version.to_string()),
        ("quorums", describe_quorums(configuration)),
        ("max_entry_bytes", max_entry_bytes.to_string()),
        ("max_streams_per_member", max_streams_per_member.to_string()),
    ];
    let mut values = BTreeMap::from(settings.map(|(name, value)| ((0, 0, name.to_owned()), value)));
    if configuration.format_version.has_key_conflicts() {
        let KeyedStreams { first_stream_id, generation_length } = configuration.keyed_streams;
        let last_stream_id = configuration.keyed_streams.get_stream_id(0);
        let value = format!(
            "{first_stream_id} to {last_stream_id}, with generation_length {generation_length}"
        );
        values.insert((0, 0, "keyed_streams".to_owned()), value);
    }
    for (role, nodes) in
        [("voting", &configuration.nodes), ("standby", &configuration.standby_nodes)]
    {
        for node in nodes {
            let fields = [
                ("role", role.to_owned()),
                ("peer_address", node.peer_address.clone()),
                ("client_address", node.client_address.clone()),
                ("host_key", node.host_key.to_string()),
                ("enclave_key", node.enclave_key.to_string()),
            ];
            values.extend(fields.map(|(field, value)| {
                ((1, node.id.0.into(), format!("node {} {field}", node.id)), value)
            }));
        }
    }
    for ClientIdentity { id, key } in &configuration.operators {
        values.insert((2, id.0, format!("operator {id} key")), key.to_string());
    }
    for ClientIdentity { id, key } in &configuration.auditors {
        values.insert((3, id.0, format!("auditor {id} key")), key.to_string());
    }
    for member in &configuration.members {
        let format_keys = |keys: &[PublicKey]| {
            let keys = Vec::from_iter(keys.iter().map(PublicKey::to_string));
            (!keys.is_empty()).then(|| keys.join(", "))
        };
        let name = member.name.as_ref().map(|name| format!("{name:?}"));
        let suffix = name.as_ref().map_or_else(String::new, |name| format!(" of {name}"));
        let fields = [
            ("key", Some(member.key.to_string())),
            ("second_key", format_keys(member.second_key.as_slice())),
            ("read_keys", format_keys(&member.read_keys)),
            ("suspended_keys", format_keys(&member.suspended_keys)),
        ];
        let get_item = |field| (4, member.id.0, format!("member {} {field}", member.id));
        let iter_fields = fields.into_iter().filter_map(|(field, value)| Some((field, value?)));
        values.extend(iter_fields.map(|(field, value)| (get_item(field), value + &suffix)));
        values.extend(name.map(|name| (get_item("name"), name)));
    }
    values
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_configuration;

    use super::*;

    #[test]
    fn only_changed_values_are_listed() {
        let old = build_configuration(5, 2);
        let mut new = old.clone();
        new.standby_nodes.extend(new.nodes.pop());
        new.nodes[1].peer_address = "example.test:1".to_owned();
        let revoked = new.members.remove(0);
        let expected = [
            "- quorums: 4 of 5 nodes commit, max_faulty = 1, 4 of 5 operators change the configuration",
            "+ quorums: 3 of 4 nodes commit, max_faulty = 1, 4 of 5 operators change the configuration",
            "- node 1 peer_address: 127.0.0.1:7004",
            "+ node 1 peer_address: example.test:1",
            "- node 4 role: voting",
            "+ node 4 role: standby",
            &format!("- member 0 key: {}", revoked.key),
        ];
        assert_eq!(diff_configurations(&old, &new), expected);
    }
}
