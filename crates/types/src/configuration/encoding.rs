//! The signed encoding of a configuration. Its digest names a ledger, so the bytes of a released
//! version never change.
//!
//! A field of a later version follows the fields of version 1, and is encoded only if a predicate of
//! [`FormatVersion`] selects it. `Configuration::validate` must then refuse that field in an earlier
//! version, where no digest and no signature would cover it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Configuration, ConfigurationError, FormatVersion};

impl BorshSerialize for Configuration {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            format_version,
            test_ledger,
            commit_rule,
            max_faulty,
            limits,
            nodes,
            standby_nodes,
            operators,
            auditors,
            members,
        } = self;
        (format_version, test_ledger, commit_rule, max_faulty, limits).serialize(writer)?;
        (nodes, standby_nodes, operators, auditors, members).serialize(writer)
    }
}

impl BorshDeserialize for Configuration {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let format_version = FormatVersion::deserialize_reader(reader)?;
        if !format_version.is_supported() {
            let error = ConfigurationError::UnsupportedVersion(format_version);
            return Err(io::Error::new(io::ErrorKind::InvalidData, error));
        }
        let (test_ledger, commit_rule, max_faulty, limits) = <_>::deserialize_reader(reader)?;
        let (nodes, standby_nodes, operators, auditors, members) = <_>::deserialize_reader(reader)?;
        Ok(Self {
            format_version,
            test_ledger,
            commit_rule,
            max_faulty,
            limits,
            nodes,
            standby_nodes,
            operators,
            auditors,
            members,
        })
    }
}
