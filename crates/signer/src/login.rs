//! The login to a token, which all sessions of a process share.
//!
//! A token locks its user after a few wrong PINs, so no refused PIN is sent again. A login that has not
//! returned may count as a wrong PIN too, so at most one other runs beside it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use cryptoki::error::{Error, RvError};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::slot::TokenInfo;
use nuvale_api::process_local::ProcessLocal;
use parking_lot::{Condvar, Mutex};

use crate::module::convert_error;
use crate::{SIGNATURE_TIMEOUT, SignerError};

/// Tokens commonly lock at the third wrong PIN.
const MAX_RUNNING_LOGINS: usize = 2;

/// Neither lock is held during a call of the library.
#[derive(Default)]
pub(crate) struct LoginState {
    answers: Mutex<PinAnswers>,
    /// When each [`LoginTurn`] has started.
    turn_start_times: Mutex<Vec<Instant>>,
    turn_end: Condvar,
}

/// What one token has answered to this process.
#[derive(Clone, Default)]
struct PinAnswers {
    accepted_pin: Option<String>,
    refused_pins: HashSet<String>,
}

/// The right to check and change the login.
pub(crate) struct LoginTurn<'state> {
    state: &'state LoginState,
    started_at: Instant,
}

impl Drop for LoginTurn<'_> {
    fn drop(&mut self) {
        self.state.turn_start_times.lock().retain(|time| *time != self.started_at);
        self.state.turn_end.notify_all();
    }
}

pub(crate) fn get_login_state(token: &TokenInfo) -> Arc<LoginState> {
    type StatesByToken = HashMap<[String; 4], Arc<LoginState>>;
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
    /// Waits until the running turns have ended, or have lasted `SIGNATURE_TIMEOUT` and `token` has tries to spare.
    pub fn wait_for_turn(&self, token: &TokenInfo) -> LoginTurn<'_> {
        let has_spare_tries = !token.user_pin_count_low() && !token.user_pin_final_try();
        let mut start_times = self.turn_start_times.lock();
        while let Some(&last) = start_times.last() {
            if !has_spare_tries || start_times.len() == MAX_RUNNING_LOGINS {
                self.turn_end.wait(&mut start_times);
            } else if last.elapsed() < SIGNATURE_TIMEOUT {
                self.turn_end.wait_until(&mut start_times, last + SIGNATURE_TIMEOUT);
            } else {
                break;
            }
        }
        let started_at = Instant::now();
        start_times.push(started_at);
        LoginTurn { state: self, started_at }
    }
}

impl LoginTurn<'_> {
    pub fn log_in(
        &self,
        session: &Session,
        token: &TokenInfo,
        pin: Option<&str>,
    ) -> Result<(), SignerError> {
        let answers = self.state.answers.lock().clone();
        let Some(pin) = pin else {
            return match answers.accepted_pin.is_some() && token.login_required() {
                true => Err(SignerError::InvalidKey("the URI has no pin-source".into())),
                false => Ok(()),
            };
        };
        if answers.refused_pins.contains(pin) {
            return Err(build_refusal());
        }
        let other_pin = answers.accepted_pin.clone().filter(|accepted| accepted != pin);
        let is_logged_in = is_logged_in(session)?;
        // A login of other code in the process must not end, so `pin` then stays unchecked.
        if is_logged_in && other_pin.is_none() {
            return Ok(());
        }
        if token.user_pin_locked() {
            return Err(SignerError::InvalidKey("the token has locked its PIN".into()));
        }
        if token.user_pin_final_try() && answers.accepted_pin.as_deref() != Some(pin) {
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

    fn send_pin(&self, session: &Session, pin: &str) -> Result<(), SignerError> {
        use RvError::{PinExpired, PinIncorrect, PinInvalid, PinLenRange, PinLocked};
        let result = session.login(UserType::User, Some(&pin.into()));
        let mut answers = self.state.answers.lock();
        match result {
            Ok(()) => answers.accepted_pin = Some(pin.to_owned()),
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(
                PinExpired | PinIncorrect | PinInvalid | PinLenRange | PinLocked,
                _,
            )) => {
                answers.accepted_pin.take_if(|accepted| accepted == pin);
                answers.refused_pins.insert(pin.to_owned());
                return Err(build_refusal());
            }
            Err(error) => return Err(convert_error(error)),
        }
        Ok(())
    }
}
