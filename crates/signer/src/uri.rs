//! PKCS #11 URIs (RFC 7512).
//!
//! A mistyped URI can have its PIN in any value, so no message repeats a value that no token has confirmed.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;

use crate::{SignerError, report_readable_secret};

/// An unknown attribute is refused, because ignoring it could select another key.
const PATH_ATTRIBUTES: [&str; 13] = [
    "token",
    "manufacturer",
    "model",
    "serial",
    "slot-id",
    "slot-manufacturer",
    "slot-description",
    "library-manufacturer",
    "library-description",
    "library-version",
    "object",
    "id",
    "type",
];
const QUERY_ATTRIBUTES: [&str; 3] = ["module-path", "pin-source", "pin-value"];
/// Parts of a URI that no path of a key file has, in lower case and without other punctuation.
const URI_MARKERS: [&str; 9] = [
    "pkcs11:",
    "token=",
    "object=",
    "slotid=",
    "modulepath=",
    "modulename=",
    "pinsource=",
    "pinvalue=",
    "pin=",
];

/// Names a key pair and the library that reaches it.
#[derive(Clone)]
pub struct Pkcs11Uri {
    path: String,
    attributes: BTreeMap<&'static str, Vec<u8>>,
}

pub(crate) fn build_error(problem: impl fmt::Display) -> SignerError {
    SignerError::InvalidKey(format!("invalid PKCS #11 URI: {problem}"))
}

/// Whether `text` is meant as a URI, even if it is quoted, percent-encoded or lacks the right scheme.
pub(crate) fn resembles_uri(text: &str) -> bool {
    let mut text = percent_decode_str(text).decode_utf8_lossy().to_lowercase();
    text.retain(|character| character.is_ascii_alphanumeric() || ":=/".contains(character));
    URI_MARKERS.iter().any(|marker| text.contains(marker))
}

/// The attribute that follows a wrong separator in `value`.
fn find_nested_attribute(value: &str) -> Option<&'static str> {
    let value = value.to_ascii_lowercase();
    let is_nested = |name: &&str| {
        value.match_indices(&format!("{name}=")).any(|(index, _)| {
            value[..index].ends_with([';', '?', '&', ',', ' ']) || QUERY_ATTRIBUTES.contains(name)
        })
    };
    PATH_ATTRIBUTES.into_iter().chain(QUERY_ATTRIBUTES).find(is_nested)
}

impl Pkcs11Uri {
    /// `text` follows `pkcs11:`.
    pub(crate) fn parse(text: &str) -> Result<Self, SignerError> {
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let (mut attributes, mut may_follow_pin) = (BTreeMap::new(), false);
        for (part, separator, position, names) in
            [(path, ';', "before", &PATH_ATTRIBUTES[..]), (query, '&', "after", &QUERY_ATTRIBUTES)]
        {
            for (number, attribute) in (1..).zip(part.split(separator).filter(|it| !it.is_empty()))
            {
                let (name, value) = attribute
                    .split_once('=')
                    .ok_or_else(|| build_error("an attribute lacks `=`"))?;
                let name = names.iter().find(|known| known.eq_ignore_ascii_case(name)).ok_or_else(|| {
                    // An unknown name may be a part of the PIN.
                    let is_public = QUERY_ATTRIBUTES.contains(&name)
                        || !(may_follow_pin || mentions_pin(name))
                            && name.chars().all(|it| it.is_ascii_lowercase() || it == '-');
                    let name = if is_public { format!("{name:?}") } else { format!("name {number}") };
                    build_error(format_args!(
                        "{name} is not an attribute {position} the `?`, expected {} with {separator:?} between them",
                        names.join(", ")
                    ))
                })?;
                if let Some(nested) = find_nested_attribute(value) {
                    return Err(build_error(format_args!(
                        "the value of {name} contains {nested}=; expected `;` between attributes before the one `?`, and `&` after it"
                    )));
                }
                may_follow_pin |= mentions_pin(attribute);
                let mut value = Vec::from_iter(percent_decode_str(value));
                if *name == "library-version" && !value.contains(&b'.') {
                    value.extend(b".0");
                }
                if attributes.insert(*name, value).is_some() {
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

    fn find_text(&self, name: &str) -> Option<Cow<'_, str>> {
        self.find_attribute(name).map(String::from_utf8_lossy)
    }

    /// The URI without its query. Call it only once the URI has selected a key.
    pub(crate) fn format_selection(&self) -> String {
        format!("pkcs11:{}", self.path)
    }

    pub(crate) fn get_module_path(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self.attributes["module-path"])
    }

    /// `pin-source` is a path or a local `file:` URI (RFC 8089).
    fn find_pin_file(&self) -> Option<PathBuf> {
        let source = self.find_text("pin-source")?;
        let path = ["file://localhost/", "file:"].into_iter().find_map(|prefix| {
            let has_prefix = source.get(..prefix.len())?.eq_ignore_ascii_case(prefix);
            has_prefix.then(|| &source[prefix.trim_end_matches('/').len()..])
        });
        Some(path.unwrap_or(&source).into())
    }

    /// `None` for a token that needs no login.
    pub(crate) fn read_pin(&self) -> Result<Option<String>, SignerError> {
        let Some(path) = self.find_pin_file() else {
            return Ok(self.find_text("pin-value").map(Into::into));
        };
        let pin = read_pin_file(&path).map_err(|error| {
            SignerError::InvalidKey(format!("cannot read the file that pin-source names: {error}"))
        })?;
        report_readable_secret(&path);
        Ok(Some(pin))
    }

    /// The current PIN, if `pin-source` is a regular file that still has one.
    pub(crate) fn reread_pin(&self) -> Option<String> {
        let path = self.find_pin_file().filter(|path| path.is_file())?;
        read_pin_file(&path).ok().filter(|pin| !pin.is_empty())
    }
}

fn mentions_pin(text: &str) -> bool {
    text.to_ascii_lowercase().contains("pin")
}

fn read_pin_file(path: &Path) -> std::io::Result<String> {
    let text = std::fs::read_to_string(path)?;
    Ok(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned())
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
        assert_eq!(uri.format_selection(), "pkcs11:token=My%20Bank;ID=%01%ff");
    }

    #[test]
    fn each_mistake_is_named() {
        for (text, expected) in [
            ("object=a", "module-path"),
            ("token=a?module-path=b", "`object=` or `id=`"),
            ("object=a;pin-value=s3cret?module-path=b", "\"pin-value\" is not an attribute before"),
            ("object=a;object=b?module-path=b", "object is given twice"),
            ("object=a?module-path=b&s3cret", "lacks `=`"),
            ("object=a?module-path=b;pin-value=s3cret", "module-path contains pin-value="),
            ("object=a&PIN-VALUE=s3cret?module-path=b", "object contains pin-value="),
            ("token=a&object=b?module-path=c", "token contains object="),
            ("object=a?module-path=b&pin-value=x&s3cret=y", "name 3 is not an attribute after"),
        ] {
            let message = Pkcs11Uri::parse(text).err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("s3cret"), "{message}");
        }
    }

    #[test]
    fn pin_source_is_a_path_or_a_local_file_uri() {
        for source in ["/run/pin", "file:/run/pin", "file:///run/pin", "FILE://localhost/run/pin"] {
            let uri = Pkcs11Uri::parse(&format!("id=1?module-path=a&pin-source={source}")).unwrap();
            assert_eq!(uri.find_pin_file().unwrap(), Path::new("/run/pin"), "{source}");
        }
    }
}
