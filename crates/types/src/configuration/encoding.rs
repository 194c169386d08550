//! The stored and the signed encoding of a configuration. Its digest names a ledger, so the bytes of a
//! released version never change.
//!
//! A field of a later version follows the fields of version 1, and is encoded only if a predicate of
//! [`FormatVersion`] selects it. `Configuration::validate` must then refuse that field in an earlier
//! version, where no digest and no signature would cover it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::encode;
use crate::{
    ClientIdentity, Configuration, ConfigurationError, FormatVersion, KeyedStreams, Member,
    MemberId, MemberList,
};

impl Configuration {
    /// Every field but the auditors, the members and `keyed_streams`, which changes only with the version.
    fn get_certifier_fields(&self) -> impl BorshSerialize {
        let Self {
            format_version,
            test_ledger,
            commit_rule,
            max_faulty,
            limits,
            nodes,
            standby_nodes,
            operators,
            keyed_streams: _,
            auditors: _,
            members: _,
        } = self;
        let settings = (format_version, test_ledger, commit_rule, max_faulty, limits);
        (settings, nodes, standby_nodes, operators)
    }

    fn serialize_keyed_streams<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.format_version.has_key_conflicts() {
            true => self.keyed_streams.serialize(writer),
            false => Ok(()),
        }
    }

    /// Compares all that the verification of a certificate or of an operator quorum depends on (C12).
    pub(crate) fn has_same_certifiers(&self, other: &Self) -> bool {
        encode(&self.get_certifier_fields()) == encode(&other.get_certifier_fields())
    }
}

/// Encodes a value as digests and signatures cover it: with the root of a member list instead of its members.
pub(crate) struct Signed<'value, T>(pub &'value T);

impl BorshSerialize for Signed<'_, Configuration> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(configuration) = self;
        if !configuration.format_version.has_member_tree() {
            return configuration.serialize(writer);
        }
        let members = configuration.members.get_checkpoint();
        (configuration.get_certifier_fields(), &configuration.auditors, members)
            .serialize(writer)?;
        configuration.serialize_keyed_streams(writer)
    }
}

impl BorshSerialize for Configuration {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_certifier_fields(), &self.auditors).serialize(writer)?;
        if self.format_version.has_member_tree() {
            self.members.serialize(writer)?;
            return self.serialize_keyed_streams(writer);
        }
        Vec::from_iter(self.members.iter().map(|member| (member.id, &member.key))).serialize(writer)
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
        let (nodes, standby_nodes, operators, auditors) = <_>::deserialize_reader(reader)?;
        let members = if format_version.has_member_tree() {
            MemberList::deserialize_reader(reader)?
        } else {
            let members = Vec::<ClientIdentity<MemberId>>::deserialize_reader(reader)?;
            members.into_iter().map(|member| Member::new(member.id, member.key)).collect()
        };
        let keyed_streams = match format_version.has_key_conflicts() {
            true => KeyedStreams::deserialize_reader(reader)?,
            false => KeyedStreams::DEFAULT,
        };
        Ok(Self {
            format_version,
            test_ledger,
            commit_rule,
            max_faulty,
            limits,
            keyed_streams,
            nodes,
            standby_nodes,
            operators,
            auditors,
            members,
        })
    }
}
