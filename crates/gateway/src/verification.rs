//! The route that verifies receipts, evidence and proofs, as `nuvale verify` does.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use bytes::Bytes;
use nuvale_client::{
    CutoffRelation, CutoffTracker, FileVerifier, InvalidLine, LineError, LineReader, Omissions,
    Verdict, VerdictTally, read_document_group, run_on_new_thread,
};
use nuvale_types::EpochChain;
use serde::Serialize;

use crate::body::read_body;
use crate::error::{ApiError, ErrorCode};
use crate::responses::JsonLine;
use crate::routes::Gateway;

const MAX_BODY_BYTES: usize = 64 << 20;

#[derive(Default, Serialize)]
pub struct Report {
    is_valid: bool,
    #[serde(flatten)]
    tally: VerdictTally,
    errors: Vec<InvalidLine>,
    #[serde(flatten)]
    omissions: Omissions,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cutoff_relations: Vec<CutoffRelation>,
    #[serde(skip)]
    has_unknown_epoch: bool,
}

pub async fn verify_documents(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<(StatusCode, JsonLine<Report>), ApiError> {
    let mut reservation = gateway.create_reservation(&request);
    let text = read_body(request, MAX_BODY_BYTES, &mut reservation).await?;
    let reservation = Arc::new(reservation);
    let verify_text = async || {
        let (text, epochs) = (text.clone(), gateway.client.cluster().get_epochs());
        let reservation = reservation.clone();
        let task = run_on_new_thread("nuvale-verify", move || {
            let _reservation = reservation;
            build_report(&text, EpochChain::clone(&epochs))
        });
        let task = task.map_err(|error| {
            ErrorCode::Overloaded.with_message(format_args!("cannot start a thread: {error}"))
        })?;
        let result = task.await.map_err(|error| ErrorCode::Internal.with_message(error))?;
        result.map_err(|error| match error {
            // The text is in memory, so only an allocation can fail with `Io`.
            LineError::OutOfMemory { .. } | LineError::Io(_) => {
                ErrorCode::Overloaded.with_message(error)
            }
            error => ErrorCode::InvalidRequest.with_message(error),
        })
    };
    let get_epoch = || gateway.client.cluster().get_committee().epoch();
    let report = loop {
        let (known_epoch, report) = (get_epoch(), verify_text().await?);
        if report.has_unknown_epoch {
            gateway.client.fetch_epochs_until(|| get_epoch() > known_epoch).await?;
        }
        if !report.has_unknown_epoch || get_epoch() == known_epoch {
            break report;
        }
    };
    let status = if report.is_valid { StatusCode::OK } else { StatusCode::UNPROCESSABLE_ENTITY };
    Ok((status, JsonLine(report)))
}

fn build_report(text: &Bytes, mut epochs: EpochChain) -> Result<Report, LineError> {
    // A power loss can leave NUL bytes in a file. The reader ends at them, and their line is invalid.
    let mut nul_verdict = None;
    let mut lines = LineReader::new(&text[..], MAX_BODY_BYTES).map_while(|line| match line {
        Err(error @ LineError::NulByte { line_number }) => {
            let result = Err(error.into());
            nul_verdict = Some(Verdict { line_number, document_count: 1, result, fact: None });
            None
        }
        line => Some(line),
    });
    let (mut verifier, mut report) = (FileVerifier::with_list_checks(), Report::default());
    let mut cutoffs = CutoffTracker::default();
    let mut record_verdict = |mut verdict: Verdict, epochs: &EpochChain| {
        report.has_unknown_epoch |= verdict.has_unknown_epoch();
        report.cutoff_relations.extend(cutoffs.record_verdict(&mut verdict, epochs));
        report.errors.extend(report.tally.record_verdict(verdict));
    };
    while let Some(group) = read_document_group(&mut lines)? {
        let verdicts = verifier.verify_group(&mut epochs, &group);
        verdicts.into_iter().for_each(|verdict| record_verdict(verdict, &epochs));
    }
    verifier
        .finish_lists()
        .into_iter()
        .chain(nul_verdict)
        .for_each(|verdict| record_verdict(verdict, &epochs));
    let (is_valid, omissions) =
        (report.tally.check_validity().is_ok(), report.tally.find_omissions());
    Ok(Report { is_valid, omissions, ..report })
}
