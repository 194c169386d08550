//! Finds the token and the key pair that a URI selects. No error has a value of the URI.

use cryptoki::error::Error;
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::Session;
use cryptoki::slot::{Slot, TokenInfo};
use nuvale_types::{PublicKey, Signature};

use crate::login::{get_login_state, is_logged_in};
use crate::module::{Module, convert_error};
use crate::{Pkcs11Uri, SignerError};

/// The DER encoding of the object identifier of Ed25519.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

pub(crate) struct Token {
    pub uri: Pkcs11Uri,
    pub module: &'static Module,
    /// As it was when the key was loaded.
    pin: Option<String>,
}

impl Token {
    pub fn load(uri: &Pkcs11Uri) -> Result<Self, SignerError> {
        let pin = uri.read_pin()?;
        Ok(Self { uri: uri.clone(), module: Module::load(&uri.get_module_path())?, pin })
    }

    /// Calls `read_values` only if the URI has one of the attributes `names`.
    fn matches_attributes<const COUNT: usize>(
        &self,
        names: [&str; COUNT],
        read_values: impl FnOnce() -> Result<[String; COUNT], Error>,
    ) -> Result<bool, Error> {
        let expected = names.map(|name| self.uri.find_attribute(name));
        Ok(expected.iter().all(Option::is_none)
            || std::iter::zip(expected, read_values()?)
                .all(|(expected, value)| expected.is_none_or(|it| it == value.as_bytes())))
    }

    fn find_matching_token(&self, slot: Slot) -> Result<Option<TokenInfo>, Error> {
        let (library, token) = (&self.module.library, self.module.read_token_info(slot)?);
        let read_token_values = || {
            let id = &slot.id().to_string();
            Ok([token.label(), token.manufacturer_id(), token.model(), token.serial_number(), id]
                .map(String::from))
        };
        let read_slot_values = || {
            let info = library.get_slot_info(slot)?;
            Ok([info.manufacturer_id(), info.slot_description()].map(String::from))
        };
        let read_library_values = || {
            let info = library.get_library_info()?;
            let version = &info.library_version().to_string();
            Ok([info.manufacturer_id(), info.library_description(), version].map(String::from))
        };
        let token_names = ["token", "manufacturer", "model", "serial", "slot-id"];
        let library_names = ["library-manufacturer", "library-description", "library-version"];
        let is_match = token.token_initialized()
            && self.matches_attributes(token_names, read_token_values)?
            && self
                .matches_attributes(["slot-manufacturer", "slot-description"], read_slot_values)?
            && self.matches_attributes(library_names, read_library_values)?;
        Ok(is_match.then_some(token))
    }

    /// Skips unreadable tokens. Tokens come and go, so the lack of a match is no permanent error.
    fn find_slot(&self) -> Result<(Slot, TokenInfo), SignerError> {
        let (mut matches, mut hint) = (Vec::new(), String::new());
        for slot in self.module.library.get_slots_with_token().map_err(convert_error)? {
            match self.find_matching_token(slot) {
                Ok(token) => matches.extend(token.map(|token| (slot, token))),
                Err(error) => hint = format!("; in slot {slot}, {}", convert_error(error)),
            }
        }
        let message = format!("{} tokens match the URI, expected 1{hint}", matches.len());
        match matches.pop() {
            Some(found) if matches.is_empty() => Ok(found),
            Some(_) => Err(SignerError::InvalidKey(message)),
            None => Err(SignerError::Failed(message)),
        }
    }

    /// Checks the PIN, also if another key has logged in.
    pub fn open_first_session(&self, is_writable: bool) -> Result<Session, SignerError> {
        let (library, (slot, token)) = (&self.module.library, self.find_slot()?);
        let session =
            if is_writable { library.open_rw_session(slot) } else { library.open_ro_session(slot) };
        let session = session.map_err(convert_error)?;
        get_login_state(&token).wait_for_turn(&token).log_in(
            &session,
            &token,
            self.pin.as_deref(),
        )?;
        Ok(session)
    }

    /// A new login uses the current content of `pin-source`, so that a changed PIN costs no failed attempt.
    pub fn open_further_session(&self) -> Result<Session, SignerError> {
        let (slot, token) = self.find_slot()?;
        let session = self.module.library.open_ro_session(slot).map_err(convert_error)?;
        let state = get_login_state(&token);
        let turn = state.wait_for_turn(&token);
        if self.pin.is_some() && !is_logged_in(&session)? {
            let pin = self.uri.reread_pin().or_else(|| self.pin.clone());
            turn.log_in(&session, &token, pin.as_deref())?;
        }
        Ok(session)
    }

    /// The label and the ID that the URI gives to both halves of the key pair.
    fn list_selectors(&self) -> Vec<Attribute> {
        let label = self.uri.find_attribute("object").map(|it| Attribute::Label(it.to_vec()));
        let id = self.uri.find_attribute("id").map(|it| Attribute::Id(it.to_vec()));
        label.into_iter().chain(id).collect()
    }

    fn find_objects(
        &self,
        session: &Session,
        class: ObjectClass,
    ) -> Result<Vec<ObjectHandle>, SignerError> {
        let template = [self.list_selectors(), vec![Attribute::Class(class)]].concat();
        session.find_objects(&template).map_err(convert_error)
    }

    pub fn find_key(
        &self,
        session: &Session,
        class: ObjectClass,
    ) -> Result<ObjectHandle, SignerError> {
        match self.find_objects(session, class)?[..] {
            [handle] => Ok(handle),
            ref handles => {
                let kind = if class == ObjectClass::PRIVATE_KEY { "private" } else { "public" };
                let hint = if self.pin.is_none() { "; the URI has no pin-source" } else { "" };
                Err(SignerError::InvalidKey(format!(
                    "{} {kind} keys match the URI, expected 1{hint}",
                    handles.len()
                )))
            }
        }
    }

    /// Returns the private key's handle and the public key. Logs a warning for a key that can be extracted.
    pub fn check_key_pair(
        &self,
        session: &Session,
    ) -> Result<(ObjectHandle, PublicKey), SignerError> {
        let handle = self.find_key(session, ObjectClass::PRIVATE_KEY)?;
        let types =
            [AttributeType::Extractable, AttributeType::AlwaysAuthenticate, AttributeType::Sign];
        for attribute in session.get_attributes(handle, &types).unwrap_or_default() {
            let problem = match attribute {
                Attribute::AlwaysAuthenticate(true) => "has CKA_ALWAYS_AUTHENTICATE",
                Attribute::Sign(false) => "lacks CKA_SIGN",
                Attribute::Extractable(true) => {
                    let key = self.uri.format_selection();
                    tracing::warn!("the private key of {key} can be extracted from its token");
                    continue;
                }
                _ => continue,
            };
            return Err(SignerError::InvalidKey(format!(
                "the private key {problem}, so this program cannot sign with it"
            )));
        }
        Ok((handle, self.read_public_key(session)?))
    }

    fn read_public_key(&self, session: &Session) -> Result<PublicKey, SignerError> {
        let handle = self.find_key(session, ObjectClass::PUBLIC_KEY)?;
        let attributes =
            session.get_attributes(handle, &[AttributeType::KeyType, AttributeType::EcPoint]);
        let key = match &attributes.map_err(convert_error)?[..] {
            // Tokens differ in whether the point is in a DER octet string.
            [Attribute::KeyType(KeyType::EC_EDWARDS), Attribute::EcPoint(point)] => {
                match &point[..] {
                    [0x04, 32, bytes @ ..] if bytes.len() == 32 => {
                        PublicKey::from_bytes(bytes).ok()
                    }
                    bytes => PublicKey::from_bytes(bytes).ok(),
                }
            }
            _ => None,
        };
        key.ok_or_else(|| SignerError::InvalidKey("the key is not an Ed25519 key".into()))
    }

    /// Does nothing if the token has either half of the key pair.
    pub fn generate_key_pair(&self, session: &Session) -> Result<(), SignerError> {
        if self.find_objects(session, ObjectClass::PUBLIC_KEY)?.is_empty()
            && self.find_objects(session, ObjectClass::PRIVATE_KEY)?.is_empty()
        {
            use Attribute::{EcParams, Extractable, Private, Sensitive, Sign, Token, Verify};
            let public = vec![
                Token(true),
                Private(false),
                Verify(true),
                EcParams(ED25519_PARAMETERS.into()),
            ];
            let private =
                vec![Token(true), Private(true), Sign(true), Sensitive(true), Extractable(false)];
            let [public, private] =
                [public, private].map(|it| [it, self.list_selectors()].concat());
            let mechanism = Mechanism::EccEdwardsKeyPairGen;
            session.generate_key_pair(&mechanism, &public, &private).map_err(convert_error)?;
        }
        Ok(())
    }

    pub fn sign_message(
        &self,
        session: &Session,
        handle: ObjectHandle,
        message: &[u8],
    ) -> Result<Signature, SignerError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes = session.sign(&mechanism, handle, message).map_err(convert_error)?;
        self.module.record_signature();
        bytes.try_into().map(Signature).or(Err(SignerError::InvalidSignature))
    }
}
