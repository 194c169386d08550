//! Verifies, offline, the JSON documents that the command line and the SDKs print: receipts,
//! evidence, cutoffs, Merkle proofs and the output of `nuvale read`.

mod check;
mod claim;
mod coverage;
mod cutoffs;
mod evidence;
mod groups;
mod lists;
mod statements;
mod tally;

use anyhow::{Context, anyhow, bail, ensure};
use nuvale_types::merkle::{LeafRun, RangeProof};
use nuvale_types::{
    Checkpoint, Cutoff, CutoffProof, Digest, Entry, Epoch, EpochChain, EvidenceKind,
    MemberStatement, NodeId, Position, Receipt, StreamKey, VerifiedCertificate, VerifyError,
};

use self::check::{Checked, check_documents};
use self::claim::{LeafContent, TreeClaim};
pub use self::coverage::{Coverage, Gap, Omissions};
pub use self::cutoffs::{CutoffRelation, CutoffTracker};
use self::evidence::OpenEvidence;
pub use self::groups::{Line, MAX_DOCUMENT_BYTES, read_document_group};
use self::lists::ListChecker;
pub(crate) use self::lists::STATEMENT_MARKER;
pub use self::lists::{ListPart, ListWriter};
pub use self::statements::format_statement_line;
use self::statements::{OpenStatement, StatementRanges};
pub use self::tally::{InvalidLine, VerdictTally};

/// What a valid receipt or proof shows.
#[derive(Clone)]
pub struct CertifiedLine {
    pub certificate: VerifiedCertificate,
    pub leaf: Option<(Position, Digest)>,
}

/// `None` for valid evidence or a valid cutoff, which have no certificate.
pub type LineResult = anyhow::Result<Option<CertifiedLine>>;

/// What a valid document shows.
#[derive(Clone, Debug)]
pub enum ProvedFact {
    /// A receipt if it has `entry`.
    Leaf {
        position: Position,
        leaf_hash: Digest,
        entry: Option<Entry>,
    },
    Leaves {
        /// The position of the first leaf, or 0 if there is none.
        start: Position,
        count: u64,
        coverage: Coverage,
    },
    Prefix(Checkpoint),
    Cutoff {
        cutoff: Cutoff,
        /// Of its signers.
        epoch: Epoch,
    },
    /// Its receipts follow as facts of their own. If any is missing, a later verdict says so.
    Statement(Box<MemberStatement>),
    BrokenEnclave {
        node_id: NodeId,
        kind: EvidenceKind,
        epoch: Epoch,
    },
}

/// The result for one document, for the leaves of one read with their checkpoint, or for the lines of one
/// piece of evidence.
pub struct Verdict {
    /// Where the first document starts.
    pub line_number: u64,
    pub document_count: u64,
    pub result: LineResult,
    /// Present if `result` is no error.
    pub fact: Option<ProvedFact>,
}

impl Verdict {
    /// Whether newer epoch proofs may make the document valid.
    pub fn has_unknown_epoch(&self) -> bool {
        let error = self.result.as_ref().err().and_then(|error| error.downcast_ref());
        matches!(error, Some(VerifyError::UnknownEpoch(_)))
    }
}

/// Verifies one receipt, and adds the epochs that it proves to `epochs`.
pub fn verify_receipt(epochs: &mut EpochChain, json: &[u8]) -> anyhow::Result<Receipt> {
    match check_documents(epochs, &[json]).remove(0)? {
        Checked::Certified {
            certificate,
            claim: TreeClaim::Inclusion { position, entry: Some(entry), proof, .. },
        } => {
            let certificate = certificate.as_shared().clone();
            Ok(Receipt { position, entry, inclusion_proof: proof, certificate })
        }
        _ => bail!("not a receipt: it needs `payload_base64` and `inclusion_proof`"),
    }
}

/// Verifies one cutoff proof, and adds the epochs that it proves to `epochs`.
pub fn verify_cutoff(epochs: &mut EpochChain, json: &[u8]) -> anyhow::Result<CutoffProof> {
    match check_documents(epochs, &[json]).remove(0)? {
        Checked::Cutoff(proof) => Ok(proof),
        _ => bail!("not a cutoff proof: it needs `cutoff` and `signatures`"),
    }
}

/// Returns one result per item of `lines`, and adds the epochs that they prove to `epochs`. Each
/// item is a whole document.
pub fn verify_lines(epochs: &mut EpochChain, lines: &[impl AsRef<[u8]> + Sync]) -> Vec<LineResult> {
    let mut verifier = FileVerifier::with_statement_checks();
    let verdicts = verifier.record_results((1..).zip(check_documents(epochs, lines)));
    let mut results = Vec::with_capacity(lines.len());
    // These replace the result of a line that has a verdict of its own.
    let (statement_errors, verdicts): (Vec<_>, Vec<_>) =
        verdicts.into_iter().chain(verifier.finish()).partition(|it| it.document_count == 0);
    for Verdict { document_count, result, .. } in verdicts {
        let copy_result = |_| result.as_ref().cloned().map_err(|error| anyhow!("{error:#}"));
        results.extend((1..document_count).map(copy_result));
        results.push(result);
    }
    for Verdict { line_number, result, .. } in statement_errors {
        if let line_result @ Ok(_) = &mut results[line_number as usize - 1] {
            *line_result = result;
        }
    }
    results
}

/// Verifies the documents of one file in order, in bounded memory.
#[derive(Clone, Default)]
pub struct FileVerifier {
    open_read: Option<OpenRead>,
    /// Never together with `open_read`.
    open_evidence: Option<OpenEvidence>,
    /// Present if the file's lists must be complete, until a line is invalid. That line may be any list's.
    list_checker: Option<ListChecker>,
    /// Stays after its last receipt, because only another statement may follow that.
    open_statement: Option<OpenStatement>,
    /// Present if the file's statements must be of one member, and disjoint.
    statement_ranges: Option<StatementRanges>,
    /// The first line that is no part of a statement. A reader would sum it with a later one's receipts.
    first_other_line_number: Option<u64>,
}

/// Leaves that wait for their checkpoint.
#[derive(Clone)]
struct OpenRead {
    line_number: u64,
    start: Position,
    leaf_count: u64,
    coverage: Coverage,
    run: LeafRun,
}

impl FileVerifier {
    fn with_statement_checks() -> Self {
        Self { statement_ranges: Some(StatementRanges::default()), ..Self::default() }
    }

    /// A verifier that also refuses an incomplete list of a [`ListWriter`], the marked receipts of a statement
    /// without its first line, and statements that overlap or are of several members.
    pub fn with_list_checks() -> Self {
        Self { list_checker: Some(ListChecker::default()), ..Self::with_statement_checks() }
    }

    /// Call it at the end of the file, in place of [`Self::finish`]. Adds the verdicts on incomplete lists.
    pub fn finish_lists(&mut self) -> Vec<Verdict> {
        let errors = self.list_checker.take().into_iter().flat_map(ListChecker::into_errors);
        // These count no document, because the lines of a list have verdicts of their own.
        let build_verdict = |(line_number, error)| Verdict {
            line_number,
            document_count: 0,
            result: Err(error),
            fact: None,
        };
        self.finish().into_iter().chain(errors.map(build_verdict)).collect()
    }

    /// Verifies a result of [`read_document_group`], and adds the epochs that it proves to `epochs`.
    pub fn verify_group(&mut self, epochs: &mut EpochChain, group: &[Line]) -> Vec<Verdict> {
        let results = check_documents(epochs, group);
        group.iter().zip(&results).for_each(|(line, result)| self.record_list_line(line, result));
        self.record_results(group.iter().map(|line| line.number).zip(results))
    }

    /// Call it at the end of the file. Returns the verdict on leaves that no checkpoint follows, or on
    /// evidence that lacks linking headers.
    pub fn finish(&mut self) -> Option<Verdict> {
        self.end_statement("its receipts end early").or_else(|| self.finish_read_or_evidence())
    }

    /// The verdict counts no document, because the statement's lines have verdicts of their own.
    fn end_statement(&mut self, cause: impl std::fmt::Display) -> Option<Verdict> {
        let statement = self.open_statement.take().filter(|it| !it.is_complete())?;
        let (line_number, result) = (statement.line_number, Err(statement.build_error(cause)));
        Some(Verdict { line_number, document_count: 0, result, fact: None })
    }

    /// Returns a verdict if `checked` is not the open statement's next receipt, or mixes statements and other lines.
    fn continue_statement(
        &mut self,
        line_number: u64,
        checked: &anyhow::Result<Checked>,
    ) -> Option<Verdict> {
        let is_statement = matches!(checked, Ok(Checked::Statement(..)));
        let Some(statement) = self.open_statement.as_mut().filter(|it| !it.is_complete()) else {
            let follows_statement = self.open_statement.take().is_some();
            let line_number = match is_statement {
                true => self.first_other_line_number.take()?,
                false if follows_statement => line_number,
                false => {
                    self.first_other_line_number.get_or_insert(line_number);
                    return None;
                }
            };
            let error = anyhow!(
                "this line is no part of a statement: a file with a statement must have only statements"
            );
            return Some(Verdict {
                line_number,
                document_count: 0,
                result: Err(error),
                fact: None,
            });
        };
        let result = match checked {
            Ok(Checked::Certified {
                claim: TreeClaim::Inclusion { position, entry: Some(entry), .. },
                ..
            }) => statement.push_entry(*position, entry),
            _ => Err(anyhow!("a line is no valid receipt")),
        };
        self.end_statement(result.err()?)
    }

    fn finish_read_or_evidence(&mut self) -> Option<Verdict> {
        if let Some(evidence) = self.open_evidence.take() {
            return Some(evidence.into_verdict());
        }
        let OpenRead { line_number, leaf_count, .. } = self.open_read.take()?;
        let error = anyhow!(
            "the {leaf_count} consecutive leaves from this line on are not directly followed by \
             a valid `checkpoint` line"
        );
        Some(Verdict { line_number, document_count: leaf_count, result: Err(error), fact: None })
    }

    fn record_list_line(&mut self, line: &Line, result: &anyhow::Result<Checked>) {
        let Some(checker) = &mut self.list_checker else { return };
        let (key, index) = match result {
            Ok(Checked::Leaf { position, .. }) => (None, Some(position.0)),
            Ok(Checked::Certified { claim: TreeClaim::Range { .. }, .. }) => (None, None),
            Ok(Checked::Certified {
                claim: TreeClaim::Inclusion { entry: Some(entry), .. },
                ..
            }) => {
                let stream = StreamKey { member_id: entry.member_id, stream_id: entry.stream_id };
                (Some(stream), Some(entry.sequence))
            }
            Ok(Checked::Statement(..)) => return checker.record_statement(),
            Ok(_) => return,
            Err(_) => return self.list_checker = None,
        };
        checker.record_line(line.number, &line.content, key, index);
        if let Ok(Checked::Certified { claim: TreeClaim::Inclusion { position, .. }, .. }) = result
        {
            checker.record_position(*position);
        }
    }

    fn record_results(
        &mut self,
        results: impl Iterator<Item = (u64, anyhow::Result<Checked>)>,
    ) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for (line_number, checked) in results {
            verdicts.extend(self.continue_statement(line_number, &checked));
            let (result, fact) = match checked {
                Ok(Checked::Statement(statement, positions)) => {
                    self.open_statement =
                        Some(OpenStatement::new(line_number, &statement, positions.clone()));
                    let ranges = self.statement_ranges.as_mut();
                    match ranges.map(|it| it.record_statement(&statement, positions)) {
                        Some(Err(error)) => (Err(error), None),
                        _ => (Ok(None), Some(ProvedFact::Statement(statement))),
                    }
                }
                Ok(Checked::Leaf { position, leaf_hash, content }) => {
                    verdicts.extend(self.push_leaf(line_number, position, leaf_hash, content));
                    continue;
                }
                Ok(Checked::Certified { certificate, claim }) => match claim {
                    TreeClaim::Range { proof, .. } => {
                        verdicts.extend(self.open_evidence.take().map(OpenEvidence::into_verdict));
                        verdicts.push(self.end_read(line_number, certificate, &proof));
                        continue;
                    }
                    TreeClaim::Inclusion { position, leaf_hash, entry, .. } => {
                        let line = CertifiedLine { certificate, leaf: Some((position, leaf_hash)) };
                        (Ok(Some(line)), Some(ProvedFact::Leaf { position, leaf_hash, entry }))
                    }
                    TreeClaim::Consistency { old_checkpoint, .. } => {
                        let line = CertifiedLine { certificate, leaf: None };
                        (Ok(Some(line)), Some(ProvedFact::Prefix(old_checkpoint)))
                    }
                },
                Ok(Checked::Cutoff(CutoffProof { cutoff, epoch, .. })) => {
                    (Ok(None), Some(ProvedFact::Cutoff { cutoff, epoch }))
                }
                Ok(Checked::Evidence(verifier)) => {
                    verdicts.extend(self.finish());
                    verdicts.extend(self.start_evidence(line_number, *verifier));
                    continue;
                }
                Ok(Checked::Headers(headers)) => match self.push_headers(&headers) {
                    Ok(verdict) => {
                        verdicts.extend(verdict);
                        continue;
                    }
                    Err(error) => (Err(error), None),
                },
                Err(error) => (Err(error), None),
            };
            verdicts.extend(self.finish_read_or_evidence());
            verdicts.push(Verdict { line_number, document_count: 1, result, fact });
        }
        verdicts
    }

    /// Returns the verdict on the earlier leaves if `position` does not follow them.
    fn push_leaf(
        &mut self,
        line_number: u64,
        position: Position,
        hash: Digest,
        content: LeafContent,
    ) -> Option<Verdict> {
        let is_next = self.open_read.as_ref().is_some_and(|read| read.run.ends_at(position.0));
        let interrupted = if is_next { None } else { self.finish() };
        let start_read = || OpenRead {
            line_number,
            start: position,
            leaf_count: 0,
            coverage: Coverage::default(),
            run: LeafRun::new(position.0),
        };
        let read = self.open_read.get_or_insert_with(start_read);
        read.run.push_leaf(hash);
        read.leaf_count += 1;
        match content {
            LeafContent::Absent => read.coverage.hash_only_count += 1,
            LeafContent::ConfigurationRecord => {}
            LeafContent::Entry { stream, sequence } => {
                read.coverage.record_run(Some(stream), sequence..sequence.saturating_add(1));
            }
        }
        interrupted
    }

    fn end_read(
        &mut self,
        end_line_number: u64,
        certificate: VerifiedCertificate,
        proof: &RangeProof,
    ) -> Verdict {
        let read = self.open_read.take();
        let verify_run = || {
            let Some(OpenRead { run, .. }) = &read else {
                ensure!(proof.hashes.is_empty(), "no leaf precedes `range_proof`");
                return Ok(());
            };
            run.verify(proof, certificate.checkpoint()).with_context(|| {
                format!("line {end_line_number} does not prove the leaves from this line on")
            })
        };
        let result = verify_run().map(|()| Some(CertifiedLine { certificate, leaf: None }));
        let (line_number, start, count, coverage) = read
            .map_or((end_line_number, Position(0), 0, Coverage::default()), |it| {
                (it.line_number, it.start, it.leaf_count, it.coverage)
            });
        let fact = result.is_ok().then_some(ProvedFact::Leaves { start, count, coverage });
        Verdict { line_number, document_count: count + 1, result, fact }
    }
}

/// Removes white space, and the byte order mark that each of several concatenated files may have.
fn trim_line(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii()
}
