//! An epoch's configuration as `configuration show` prints it, and as `--from` reads it back.
//!
//! The file is a whole configuration, so one of an earlier epoch would undo every change since then. Its
//! first comment therefore names its epoch. A file without that comment is a copy of `cluster.toml`.

use std::fs;
use std::path::Path;

use anyhow::ensure;
use nuvale_api::files::read_public_toml_file;
use nuvale_types::{Committee, Configuration, Epoch};

use super::diff::describe_quorums;
use crate::exit::ClassifyError;

fn format_epoch_comment(committee: &Committee) -> String {
    format!("# Epoch {} of ledger {}", committee.epoch(), committee.ledger_id())
}

pub fn format_configuration(committee: &Committee) -> anyhow::Result<String> {
    let configuration = committee.configuration();
    let (comment, quorums) = (format_epoch_comment(committee), describe_quorums(configuration));
    Ok(format!("{comment}\n# {quorums}\n{}", toml::to_string(configuration)?))
}

/// Fails unless the file at `path` is an edited configuration of the epoch of `current`.
pub fn read_edited_configuration(
    path: &Path,
    current: &Committee,
) -> anyhow::Result<Configuration> {
    let configuration = read_public_toml_file(path).or_usage_error()?;
    let text = fs::read_to_string(path)?;
    let split_words = |line: &str| {
        let words = line.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        Vec::from_iter(words.map(str::to_ascii_lowercase))
    };
    let is_epoch_comment = |words: &Vec<String>| matches!(&words[..], [epoch, _, of, ledger, _] if [epoch, of, ledger] == ["epoch", "of", "ledger"]);
    let comments = Vec::from_iter(text.lines().map(split_words).filter(is_epoch_comment));
    let expected = format_epoch_comment(current);
    let is_current = match comments.is_empty() {
        true => current.epoch() == Epoch(0),
        false => comments.iter().all(|words| *words == split_words(&expected)),
    };
    ensure!(
        is_current,
        "{path:?} is not a configuration of the current epoch, so it could undo other changes; edit a \
         new output of `nuvale configuration show`, and keep its first line, {expected:?}"
    );
    Ok(configuration)
}
