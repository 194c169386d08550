//! The login to a token, which all sessions of a process share.
//!
//! A token locks its user after a few wrong PINs, so no refused PIN is sent again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use cryptoki::error::{Error, RvError};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::slot::TokenInfo;
use nuvale_api::process_local::ProcessLocal;
use parking_lot::Mutex;

use crate::SignerError;
use crate::module::convert_error;

/// What one token has answered to this process.
#[derive(Default)]
pub(crate) struct LoginState {
    accepted_pin: Option<String>,
    refused_pins: HashSet<String>,
}

pub(crate) fn get_login_state(token: &TokenInfo) -> Arc<Mutex<LoginState>> {
    type StatesByToken = HashMap<[String; 4], Arc<Mutex<LoginState>>>;
    static STATES: ProcessLocal<Mutex<StatesByToken>> = ProcessLocal::new();
    let identity = [token.manufacturer_id(), token.model(), token.serial_number(), token.label()];
    STATES.get_value().lock().entry(identity.map(String::from)).or_default().clone()
}

pub(crate) fn is_logged_in(session: &Session) -> Result<bool, SignerError> {
    let state = session.get_session_info().map_err(convert_error)?.session_state();
    Ok(matches!(state, SessionState::RoUser | SessionState::RwUser))
}

fn build_refusal() -> SignerError {
    SignerError::InvalidKey("the token refused the PIN: it is wrong, expired or locked".into())
}

impl LoginState {
    pub fn log_in(
        &mut self,
        session: &Session,
        token: &TokenInfo,
        pin: Option<&str>,
    ) -> Result<(), SignerError> {
        let Some(pin) = pin else {
            return match self.accepted_pin.is_some() && token.login_required() {
                true => Err(SignerError::InvalidKey("the URI has no pin-source".into())),
                false => Ok(()),
            };
        };
        if self.refused_pins.contains(pin) {
            return Err(build_refusal());
        }
        let other_pin = self.accepted_pin.clone().filter(|accepted| accepted != pin);
        let is_logged_in = is_logged_in(session)?;
        // A login of other code in the process must not end, so `pin` then stays unchecked.
        if is_logged_in && other_pin.is_none() {
            return Ok(());
        }
        if token.user_pin_locked() {
            return Err(SignerError::InvalidKey("the token has locked its PIN".into()));
        }
        if token.user_pin_final_try() && self.accepted_pin.as_deref() != Some(pin) {
            return Err(SignerError::InvalidKey(
                "one more wrong PIN would lock the token, so none was sent; log in once with the vendor's tool"
                    .into(),
            ));
        }
        // A token checks no PIN while its user is logged in.
        let Some(other_pin) = other_pin.filter(|_| is_logged_in) else {
            return self.send_pin(session, pin);
        };
        session.logout().map_err(convert_error)?;
        self.send_pin(session, pin).inspect_err(|_| drop(self.send_pin(session, &other_pin)))
    }

    fn send_pin(&mut self, session: &Session, pin: &str) -> Result<(), SignerError> {
        use RvError::{PinExpired, PinIncorrect, PinInvalid, PinLenRange, PinLocked};
        match session.login(UserType::User, Some(&pin.into())) {
            Ok(()) => self.accepted_pin = Some(pin.to_owned()),
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(
                PinExpired | PinIncorrect | PinInvalid | PinLenRange | PinLocked,
                _,
            )) => {
                self.accepted_pin.take_if(|accepted| accepted == pin);
                self.refused_pins.insert(pin.to_owned());
                return Err(build_refusal());
            }
            Err(error) => return Err(convert_error(error)),
        }
        Ok(())
    }
}
