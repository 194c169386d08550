//! PKCS #11 URIs (RFC 7512).

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;

use crate::{SignerError, report_readable_secret};

/// An unknown attribute is refused, because ignoring it could select another key.
const PATH_ATTRIBUTES: [&str; 8] =
    ["token", "manufacturer", "model", "serial", "slot-id", "object", "id", "type"];
const QUERY_ATTRIBUTES: [&str; 3] = ["module-path", "pin-source", "pin-value"];

/// Names a key pair and the library that reaches it. Its `Display` form omits the query, and so the PIN.
#[derive(Clone)]
pub struct Pkcs11Uri {
    path: String,
    attributes: BTreeMap<&'static str, Vec<u8>>,
}

fn build_error(problem: impl fmt::Display) -> SignerError {
    SignerError::InvalidKey(format!("invalid PKCS #11 URI: {problem}"))
}

impl Pkcs11Uri {
    /// `text` follows `pkcs11:`. No error repeats a value, which may be a PIN.
    pub(crate) fn parse(text: &str) -> Result<Self, SignerError> {
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut attributes = BTreeMap::new();
        for (part, separator, position, names) in
            [(path, ';', "before", &PATH_ATTRIBUTES[..]), (query, '&', "after", &QUERY_ATTRIBUTES)]
        {
            for attribute in part.split(separator).filter(|attribute| !attribute.is_empty()) {
                let (name, value) = attribute
                    .split_once('=')
                    .ok_or_else(|| build_error("an attribute lacks `=`"))?;
                let name = names.iter().find(|known| known.eq_ignore_ascii_case(name)).ok_or_else(|| {
                    build_error(format_args!(
                        "{name:?} is not an attribute {position} the `?`, expected {} with {separator:?} between them",
                        names.join(", ")
                    ))
                })?;
                if attributes.insert(*name, percent_decode_str(value).collect()).is_some() {
                    return Err(build_error(format_args!("{name} is given twice")));
                }
            }
        }
        let has_attribute = |name| attributes.contains_key(name);
        if !has_attribute("module-path") {
            Err(build_error("it lacks `?module-path=`, the path of the vendor's library"))
        } else if !has_attribute("object") && !has_attribute("id") {
            Err(build_error("it lacks `object=` or `id=`, which select the key"))
        } else if has_attribute("pin-source") && has_attribute("pin-value") {
            Err(build_error("it has both pin-source and pin-value"))
        } else {
            Ok(Self { path: path.to_owned(), attributes })
        }
    }

    pub(crate) fn find_attribute(&self, name: &str) -> Option<&[u8]> {
        self.attributes.get(name).map(Vec::as_slice)
    }

    pub(crate) fn get_module_path(&self) -> PathBuf {
        String::from_utf8_lossy(&self.attributes["module-path"]).into_owned().into()
    }

    /// `None` for a token that needs no login.
    pub(crate) fn read_pin(&self) -> Result<Option<String>, SignerError> {
        let find_text = |name| self.find_attribute(name).map(String::from_utf8_lossy);
        let Some(source) = find_text("pin-source") else {
            return Ok(find_text("pin-value").map(Into::into));
        };
        let path = Path::new(source.strip_prefix("file:").unwrap_or(&source));
        let text = std::fs::read_to_string(path).map_err(|error| {
            SignerError::InvalidKey(format!("cannot read the pin-source {path:?}: {error}"))
        })?;
        report_readable_secret(path);
        Ok(Some(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned()))
    }
}

impl fmt::Display for Pkcs11Uri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "pkcs11:{}", self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_decoded_and_the_pin_is_never_shown() {
        let uri =
            Pkcs11Uri::parse("token=My%20Bank;ID=%01%ff?module-path=/lib/a.so&pin-value=s3cret")
                .unwrap();
        assert_eq!(uri.find_attribute("token"), Some(&b"My Bank"[..]));
        assert_eq!(uri.find_attribute("id"), Some(&[1, 255][..]));
        assert_eq!(uri.read_pin().unwrap().as_deref(), Some("s3cret"));
        assert_eq!(uri.to_string(), "pkcs11:token=My%20Bank;ID=%01%ff");
    }

    #[test]
    fn each_mistake_is_named() {
        for (text, expected) in [
            ("object=a", "module-path"),
            ("token=a?module-path=b", "`object=` or `id=`"),
            ("object=a;pin-value=s3cret?module-path=b", "\"pin-value\" is not an attribute before"),
            ("object=a;object=b?module-path=b", "object is given twice"),
            ("object=a?module-path=b&s3cret", "lacks `=`"),
        ] {
            let message = Pkcs11Uri::parse(text).err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("s3cret"), "{message}");
        }
    }
}
