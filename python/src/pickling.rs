//! Pickles receipts. Loading verifies each again, against the epochs in the pickle.

use std::sync::{Arc, Mutex};

use nuvale_types::encoding::decode;
use nuvale_types::{Configuration, Epoch, EpochChain, EpochProof, VerifyError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::errors::VerificationError;
use crate::receipt::Receipt;

/// The epochs that were last pickled or loaded, and their encoding. Receipts that share one `bytes`
/// object store it once per pickle. The lock is held only with the GIL.
static LAST_EPOCHS: Mutex<Option<(Arc<EpochChain>, Py<PyBytes>)>> = Mutex::new(None);

pub fn encode_epochs(py: Python, epochs: &Arc<EpochChain>) -> Py<PyBytes> {
    let mut last = LAST_EPOCHS.lock().expect("no holder of the lock panics");
    last.take_if(|(known, _)| !Arc::ptr_eq(known, epochs));
    let (_, encoded) = last.get_or_insert_with(|| {
        let genesis = epochs.get_committee(Epoch(0)).expect("the chain starts at genesis");
        let encoded =
            (genesis.configuration(), epochs.list_document_proofs(epochs.current().epoch(), None));
        // Only JSON can omit members.
        let encoded = serde_json::to_vec(&encoded).expect("the epochs are valid JSON");
        (epochs.clone(), PyBytes::new(py, &encoded).unbind())
    });
    encoded.clone_ref(py)
}

fn decode_epochs(encoded: Bound<PyBytes>) -> Result<Arc<EpochChain>, VerifyError> {
    let mut last = LAST_EPOCHS.lock().expect("no holder of the lock panics");
    if let Some((epochs, known)) = &*last
        && known.as_bytes(encoded.py()) == encoded.as_bytes()
    {
        return Ok(epochs.clone());
    }
    let (genesis, proofs): (Configuration, Vec<Arc<EpochProof>>) = match encoded.as_bytes() {
        json @ [b'[', ..] => serde_json::from_slice(json).map_err(std::io::Error::from)?,
        // Releases before 0.8.0 wrote this.
        bytes => decode(bytes)?,
    };
    let mut epochs = EpochChain::new(genesis)?;
    proofs.into_iter().try_for_each(|proof| epochs.extend(proof))?;
    Ok(last.insert((Arc::new(epochs), encoded.unbind())).0.clone())
}

/// The inverse of `Receipt.__reduce__`.
#[pyfunction]
pub fn load_receipt(encoded_epochs: Bound<PyBytes>, json: &str) -> PyResult<Receipt> {
    let load = || -> Result<_, Box<dyn std::error::Error>> {
        let epochs = decode_epochs(encoded_epochs)?;
        let receipt: nuvale_types::Receipt = serde_json::from_str(json)?;
        receipt.verify(&epochs)?;
        Ok(Receipt::from_verified(receipt, epochs))
    };
    load().map_err(|error| VerificationError::new_err(error.to_string()))
}
