//! Which addresses another host can dial. Earlier releases accepted others, so this binds only new addresses.

use std::net::{IpAddr, SocketAddr};

use super::validate_address;
use crate::{Configuration, ConfigurationError};

/// Checks that `address` is an IP address of one host or a DNS name, with a port.
pub fn validate_new_address(address: &str) -> Result<(), ConfigurationError> {
    validate_address(address)?;
    let (host, port) = address.rsplit_once(':').expect("a valid address has a port");
    let labels = || host.strip_suffix('.').unwrap_or(host).split('.');
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let problem = match address.parse().map(|it: SocketAddr| it.ip().to_canonical()) {
        Ok(ip) if ip.is_unspecified() => {
            "it is a wildcard; give the address at which others reach the node, and set *_listen_address in node.toml"
        }
        Ok(ip) if ip.is_multicast() || ip == IpAddr::from([255; 4]) => "it names no single host",
        Ok(_) => return Ok(()),
        Err(_) if host.contains([':', '[', ']']) => {
            "expected one port, and an IPv6 address in brackets, as in [2001:db8::5]:7400"
        }
        Err(_) if !is_number(port) => "the port is not a number",
        Err(_) if labels().next_back().is_some_and(is_number) => "the IPv4 address is malformed",
        Err(_) if labels().any(|label| !(1..=63).contains(&label.len())) => {
            "each label of a name must have 1 to 63 characters"
        }
        Err(_) => return Ok(()),
    };
    Err(ConfigurationError::UnusableAddress { address: address.to_owned(), problem })
}

impl Configuration {
    /// Applies [`validate_new_address`] to the addresses that `previous` lacks.
    pub fn validate_new_addresses(
        &self,
        previous: Option<&Self>,
    ) -> Result<(), ConfigurationError> {
        let is_new = |address: &&String| {
            previous.is_none_or(|it| it.iter_addresses().all(|old| old != *address))
        };
        self.iter_addresses().filter(is_new).try_for_each(|address| validate_new_address(address))
    }

    pub(super) fn iter_addresses(&self) -> impl Iterator<Item = &String> {
        self.iter_all_nodes().flat_map(|node| [&node.peer_address, &node.client_address])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_configuration;

    #[test]
    fn only_addresses_of_one_host_pass() {
        for address in
            ["192.0.2.5:7400", "[2001:db8::5]:7400", "node_1.ledger.test.:7400", "localhost:1"]
        {
            validate_new_address(address).unwrap();
        }
        let hosts = [
            "0.0.0.0",
            "[::]",
            "[::ffff:0.0.0.0]",
            "224.0.0.1",
            "2001:db8:",
            "[2001:db8::5",
            "192.0.2.5:7400",
            "192.0.2.256",
            "0",
            "a..b",
        ];
        for host in hosts {
            assert!(validate_new_address(&format!("{host}:7400")).is_err(), "{host}");
        }
    }

    #[test]
    fn an_address_of_an_earlier_epoch_stays_valid() {
        let mut configuration = build_configuration(4, 1);
        configuration.nodes[0].peer_address = "0.0.0.0:7400".into();
        configuration.validate().unwrap();
        configuration.validate_new_addresses(Some(&configuration)).unwrap();
        assert!(configuration.validate_new_addresses(None).is_err());
    }
}
