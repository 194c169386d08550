//! The parser of every JSON document that is verified or signed.
//!
//! A signature covers the parsed value and not the text. Text that the parser ignores, such as a
//! repeated or unknown field, could therefore show another JSON reader something false.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error as _, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Error;
use serde_json::value::{RawValue, to_raw_value};

/// Accepts `json` only if it states nothing but the parsed value. It may differ from that value's
/// serialization in white space, field order, string escapes, the letter case of hexadecimal
/// digits, and the presence of optional fields.
pub fn parse_json<'json, T: Deserialize<'json> + Serialize>(json: &'json str) -> Result<T, Error> {
    let value = serde_json::from_str(json)?;
    let canonical = to_raw_value(&value)?;
    compare_values("document", json.trim_ascii(), canonical.get())?;
    Ok(value)
}

/// `name` is that of the enclosing field. The recursion is as deep as the type of `canonical`.
fn compare_values(name: &str, actual: &str, canonical: &str) -> Result<(), Error> {
    if actual == canonical {
        return Ok(());
    }
    let is_equal = match (actual.as_bytes()[0], canonical.as_bytes()[0]) {
        (b'{', b'{') => return compare_objects(actual, canonical),
        (b'[', b'[') => {
            let actual: Vec<&RawValue> = serde_json::from_str(actual)?;
            let canonical: Vec<&RawValue> = serde_json::from_str(canonical)?;
            for (actual, canonical) in actual.iter().zip(&canonical) {
                compare_values(name, actual.get(), canonical.get())?;
            }
            actual.len() == canonical.len()
        }
        (b'"', b'"') => serde_json::from_str::<String>(actual)?
            .eq_ignore_ascii_case(&serde_json::from_str::<String>(canonical)?),
        _ => false,
    };
    match is_equal {
        true => Ok(()),
        false => Err(Error::custom(format_args!("`{name}` is not in its specified form"))),
    }
}

fn compare_objects(actual: &str, canonical: &str) -> Result<(), Error> {
    let canonical: BTreeMap<String, &RawValue> = serde_json::from_str(canonical)?;
    let actual = serde_json::Deserializer::from_str(actual).deserialize_map(UniqueFields)?;
    actual.iter().try_for_each(|(name, value)| match canonical.get(name) {
        Some(expected) => compare_values(name, value.get(), expected.get()),
        // A serialization may omit an empty list.
        None if serde_json::from_str::<[(); 0]>(value.get()).is_ok() => Ok(()),
        None => Err(Error::custom(format_args!("unexpected field `{name}`"))),
    })
}

/// Collects the fields of an object, and fails if a name is repeated.
struct UniqueFields;

impl<'json> Visitor<'json> for UniqueFields {
    type Value = BTreeMap<String, &'json RawValue>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'json>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some((name, value)) = object.next_entry::<String, _>()? {
            if fields.insert(name.clone(), value).is_some() {
                return Err(A::Error::custom(format_args!("duplicate field `{name}`")));
            }
        }
        Ok(fields)
    }
}
