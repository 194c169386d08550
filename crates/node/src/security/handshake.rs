//! Joins the key that a TLS verifier refuses with the address of its connection, which the verifier does not know.

use std::cell::Cell;
use std::net::IpAddr;

use nuvale_types::PublicKey;

use super::{Event, SecurityRecorder, Source};

tokio::task_local!(static REFUSED_KEY: Cell<Option<PublicKey>>);

/// Returns `is_allowed`. A verifier calls it within [`SecurityRecorder::observe_handshake`].
pub fn report_key_check(key: &PublicKey, is_allowed: bool) -> bool {
    REFUSED_KEY.try_with(|refused| refused.set((!is_allowed).then_some(*key))).ok();
    is_allowed
}

impl SecurityRecorder {
    pub async fn observe_handshake<T>(
        &self,
        port: &'static str,
        address: Option<IpAddr>,
        handshake: impl Future<Output = T>,
    ) -> T {
        let observe = async {
            let result = handshake.await;
            if let Some(key) = REFUSED_KEY.with(Cell::get) {
                let reason = "the key is not registered, or it is suspended";
                self.record_event(
                    &Source { key, address },
                    Event::HandshakeRefused { port, reason },
                );
            }
            result
        };
        REFUSED_KEY.scope(Cell::default(), observe).await
    }
}
