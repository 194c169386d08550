//! Keeps text of another party from changing how the output around it is displayed or split into lines.

/// A control character, a line or paragraph separator, or a character with the Unicode property `Bidi_Control`.
pub fn is_display_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Like [`format_json`], and appends to `buffer`.
pub(crate) fn write_json(
    buffer: &mut Vec<u8>,
    value: &impl serde::Serialize,
) -> serde_json::Result<()> {
    let start = buffer.len();
    serde_json::to_writer(&mut *buffer, value)?;
    // JSON must escape only the characters below U+0020. Any other one is inside a string.
    if !buffer[start..].is_ascii() {
        let json = String::from_utf8(buffer.split_off(start)).expect("JSON is UTF-8");
        for character in json.chars() {
            match is_display_control(character) {
                true => buffer.extend(format!("\\u{:04x}", u32::from(character)).bytes()),
                false => buffer.extend(character.encode_utf8(&mut [0; 4]).bytes()),
            }
        }
    }
    Ok(())
}

/// Returns `value` as JSON in which every [display control](is_display_control) is escaped.
pub fn format_json(value: &impl serde::Serialize) -> serde_json::Result<String> {
    let mut buffer = Vec::new();
    write_json(&mut buffer, value)?;
    Ok(String::from_utf8(buffer).expect("JSON is UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_escapes_display_controls_and_keeps_its_value() {
        let text = "Müller\\\u{1b}\u{9b}2K\u{85}\u{2028}\u{202e}\u{2066}";
        let json = format_json(&text).unwrap();
        assert_eq!(json, r#""Müller\\\u001b\u009b2K\u0085\u2028\u202e\u2066""#);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}
