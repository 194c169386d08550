//! Gives a field of a proposal the Base64 text of its binary encoding, for `#[serde(with)]`.

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, encode};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

pub fn serialize<S: Serializer>(
    value: &impl BorshSerialize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(encode(value)))
}

pub fn deserialize<'de, T: BorshDeserialize, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let bytes = BASE64_STANDARD.decode(<String as Deserialize>::deserialize(deserializer)?);
    decode(&bytes.map_err(D::Error::custom)?).map_err(D::Error::custom)
}
