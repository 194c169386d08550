//! The options of `propose` that change a member's keys or name.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use nuvale_types::{Member, MemberId, MemberList, PublicKey};

use crate::exit::ClassifyError;
use crate::public_part::PublicPart;

#[derive(clap::Args)]
pub struct MemberEdits {
    /// Remove one key of a member that has several, given in hexadecimal. It never returns
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    remove_key: Vec<PublicKey>,
    /// Give the members in PART a second key that signs, for a rotation without a failed append
    #[arg(long, value_name = "PART")]
    add_key: Vec<PathBuf>,
    /// Give the members in PART a key that only reads
    #[arg(long, value_name = "PART")]
    add_read_key: Vec<PathBuf>,
    /// Suspend one member key, given in hexadecimal, or all keys of member:17. The member keeps its ID and streams
    #[arg(long, value_name = "KEY|member:ID", value_parser = parse_selector)]
    suspend: Vec<KeySelector>,
    /// End such a suspension
    #[arg(long, value_name = "KEY|member:ID", value_parser = parse_selector)]
    resume: Vec<KeySelector>,
    /// Name a member, as in 17=DEUTDEFF. An empty NAME removes the name
    #[arg(long, value_name = "ID=NAME", value_parser = parse_name)]
    set_name: Vec<(MemberId, String)>,
}

#[derive(Clone)]
enum KeySelector {
    Key(Box<PublicKey>),
    Member(MemberId),
}

pub fn parse_key(text: &str) -> anyhow::Result<PublicKey> {
    let bytes: [u8; 32] = const_hex::decode_to_array(text.trim())
        .context("expected a public key of 64 hexadecimal digits")?;
    Ok(PublicKey::from_bytes(&bytes)?)
}

fn parse_selector(text: &str) -> anyhow::Result<KeySelector> {
    Ok(match text.split_once(':') {
        None => KeySelector::Key(Box::new(parse_key(text)?)),
        Some((role, id)) if role.trim().eq_ignore_ascii_case("member") => {
            KeySelector::Member(MemberId(id.trim().parse()?))
        }
        Some(_) => bail!("expected a key or member:ID; other parties need --rekey or --revoke"),
    })
}

fn parse_name(text: &str) -> anyhow::Result<(MemberId, String)> {
    let (id, name) =
        text.split_once('=').context("expected an ID and a name, as in 17=DEUTDEFF")?;
    Ok((MemberId(id.trim().parse()?), name.trim().to_owned()))
}

/// The members of a configuration while they are edited.
pub struct MemberEditor(BTreeMap<MemberId, Member>);

impl MemberEditor {
    pub fn new(list: &MemberList) -> anyhow::Result<Self> {
        ensure!(list.is_complete(), "members has only the root of the list, expected all members");
        let mut editor = Self(BTreeMap::new());
        editor.add_members(list.iter().cloned()).map(|()| editor)
    }

    pub fn into_list(self) -> MemberList {
        self.0.into_values().map(Arc::new).collect()
    }

    fn get_member(&mut self, id: MemberId) -> anyhow::Result<&mut Member> {
        self.0.get_mut(&id).with_context(|| format!("there is no member {id}"))
    }

    fn get_key_holder(&mut self, key: &PublicKey) -> anyhow::Result<&mut Member> {
        let holder = self.0.values_mut().find(|member| member.iter_keys().any(|it| it == key));
        holder.with_context(|| format!("no member has the key {key}"))
    }

    pub fn add_members(&mut self, members: impl IntoIterator<Item = Member>) -> anyhow::Result<()> {
        for member in members {
            if let Some(Member { id, .. }) = self.0.insert(member.id, member) {
                bail!("member {id} exists; --rekey replaces its key, and --add-key adds one");
            }
        }
        Ok(())
    }

    /// Replaces both signing keys. A member keeps its read keys, and its name unless the part has one.
    pub fn replace_keys(&mut self, parts: Vec<Member>) -> anyhow::Result<()> {
        for part in parts {
            let member = self.get_member(part.id)?;
            (member.key, member.second_key) = (part.key, part.second_key);
            member.name = part.name.or(member.name.take());
            drop_unlisted_suspensions(member);
        }
        Ok(())
    }

    pub fn revoke_member(&mut self, id: MemberId) -> anyhow::Result<()> {
        self.0.remove(&id).map(drop).with_context(|| format!("there is no member {id}"))
    }

    fn remove_key(&mut self, key: &PublicKey) -> anyhow::Result<()> {
        let member = self.get_key_holder(key)?;
        if member.key == *key {
            member.key = member.second_key.take().with_context(|| {
                format!(
                    "{key} is the only signing key of member {}; use --rekey or --suspend",
                    member.id
                )
            })?;
        }
        member.second_key.take_if(|it| it == key);
        member.read_keys.retain(|it| it != key);
        drop_unlisted_suspensions(member);
        Ok(())
    }

    fn set_suspension(&mut self, selector: &KeySelector, is_suspended: bool) -> anyhow::Result<()> {
        let (member, selected_key) = match selector {
            KeySelector::Key(key) => (self.get_key_holder(key)?, Some(&**key)),
            KeySelector::Member(id) => (self.get_member(*id)?, None),
        };
        let suspended_keys = member.iter_keys().filter(|key| {
            match selected_key.is_none_or(|selected| selected == *key) {
                true => is_suspended,
                false => member.suspended_keys.contains(key),
            }
        });
        member.suspended_keys = suspended_keys.copied().collect();
        Ok(())
    }
}

fn drop_unlisted_suspensions(member: &mut Member) {
    let keys = Vec::from_iter(member.iter_keys().copied());
    member.suspended_keys.retain(|key| keys.contains(key));
}

fn read_member_parts(paths: &[PathBuf]) -> anyhow::Result<Vec<Member>> {
    let PublicPart { nodes, operators, auditors, members } =
        PublicPart::read_all(paths).or_usage_error()?;
    ensure!(
        nodes.is_empty() && operators.is_empty() && auditors.is_empty(),
        "only a member can have a further key, and {paths:?} lists another party"
    );
    Ok(members)
}

impl MemberEdits {
    pub fn apply(&self, editor: &mut MemberEditor) -> anyhow::Result<()> {
        self.remove_key.iter().try_for_each(|key| editor.remove_key(key))?;
        // Before the additions, so that one change can suspend a member's keys and give it a new one.
        self.suspend.iter().try_for_each(|selector| editor.set_suspension(selector, true))?;
        self.resume.iter().try_for_each(|selector| editor.set_suspension(selector, false))?;
        for Member { id, key, .. } in read_member_parts(&self.add_key)? {
            ensure!(
                editor.get_member(id)?.second_key.replace(key).is_none(),
                "member {id} has two signing keys; remove one with --remove-key"
            );
        }
        for Member { id, key, .. } in read_member_parts(&self.add_read_key)? {
            editor.get_member(id)?.read_keys.push(key);
        }
        for (id, name) in &self.set_name {
            editor.get_member(*id)?.name = Some(name.clone()).filter(|name| !name.is_empty());
        }
        Ok(())
    }
}
