//! One framed `Append` call, on a connection of its own.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;

use nuvale_flow::{Failure, Response, Transmission};
use nuvale_stages::Reply;
use nuvale_types::{NodeId, VerifiedCertificate};

use super::session::{Connection, Session};
use crate::host::build_response;
use crate::timed::machine::Thread;
use crate::timed::protocol::{ClientRequest, MESSAGE_OVERHEAD_BYTES, NodeResponse};

/// What a receipt reports: the certificate, unless a query has proved the entry with an empty page.
pub type Proof = Option<VerifiedCertificate>;

pub struct AppendCall {
    pub node_id: NodeId,
    connection: OnceCell<Connection>,
    /// By submission index.
    unanswered: RefCell<BTreeMap<u64, Transmission>>,
    sent_count: Cell<u64>,
}

impl AppendCall {
    pub fn new(node_id: NodeId) -> Self {
        Self {
            node_id,
            connection: OnceCell::new(),
            unanswered: RefCell::default(),
            sent_count: Cell::new(0),
        }
    }

    fn get_connection(&self) -> &Connection {
        self.connection.get().expect("the call is open")
    }

    /// Returns the thread that has read the node's first response.
    pub async fn open<'session>(
        &self,
        session: &'session Session,
    ) -> Result<Thread<'session>, Failure> {
        let request = ClientRequest::StartAppend { known_size: session.known_size.get() };
        let connection = session.connect(self.node_id).await.ok_or(Failure::Connection)?;
        let connection = self.connection.get_or_init(|| connection);
        let mut thread = session.thread.acquire_thread().await;
        connection.write_message(&mut thread, request, MESSAGE_OVERHEAD_BYTES).await;
        drop(thread);
        self.read_response(session).await.map(|(_, thread)| thread)
    }

    /// The caller has spent the CPU time of the write.
    pub fn send_transmission(&self, transmission: Transmission) {
        let submission = transmission.submission.clone();
        let index = self.sent_count.replace(self.sent_count.get() + 1);
        self.unanswered.borrow_mut().insert(index, transmission);
        let bytes = MESSAGE_OVERHEAD_BYTES + submission.encoded().len();
        self.get_connection().push_message(ClientRequest::Submit(submission), bytes);
    }

    pub fn get_unanswered_count(&self) -> usize {
        self.unanswered.borrow().len()
    }

    /// Reads the next response without verifying it.
    pub async fn discard_answers(&self, session: &Session) -> Result<(), Failure> {
        if let (NodeResponse::Answers { answers, .. }, _) = self.read_response(session).await? {
            self.match_answers(answers);
        }
        Ok(())
    }

    async fn read_response<'session>(
        &self,
        session: &'session Session,
    ) -> Result<(NodeResponse, Thread<'session>), Failure> {
        match self.get_connection().read_message(&session.thread).await {
            None => Err(Failure::Connection),
            Some((NodeResponse::AppendFailed(failure), _)) => Err(failure),
            Some(response) => Ok(response),
        }
    }

    /// Returns the next response once it is verified, and the thread that has verified it.
    pub async fn receive_answers<'session>(
        &self,
        session: &'session Session,
    ) -> Result<(Response<Proof>, Thread<'session>), Failure> {
        let (NodeResponse::Answers { answers, proof_hash_count }, mut thread) =
            self.read_response(session).await?
        else {
            unreachable!("an open call carries only answers");
        };
        let certificate_ns = session.accept_certificate(answers.certificate.as_ref());
        let response = self.match_answers(answers);
        let submissions = response.appended.iter().map(|(sent, ..)| &sent.submission);
        let leaf_count = submissions.map(|submission| submission.entry_count()).sum();
        let proof_ns = session.get_costs().get_proof_check_ns(leaf_count, proof_hash_count);
        thread.spend_time(certificate_ns + proof_ns).await;
        Ok((response, thread))
    }

    fn match_answers(&self, reply: Reply) -> Response<Proof> {
        let (certificate, mut unanswered) =
            (reply.certificate.clone(), self.unanswered.borrow_mut());
        build_response(reply, certificate, |index| {
            unanswered.remove(&index).expect("each is answered once")
        })
    }
}
