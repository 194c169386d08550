//! An external key that is slow, fails or hangs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use nuvale_api::files::read_key_file;
use nuvale_client::{
    AppendError, Client, ClientOptions, Cluster, Envelope, Error, ExternalKey, Rejection, Signer,
    SignerError, StreamOptions,
};
use nuvale_types::fixtures::derive_host_key;
use nuvale_types::{NodeId, PublicKey, Signature, SigningKey, StreamId};
use tokio::sync::watch;

use crate::support::{TestCluster, wait_until};

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Sign,
    Fail,
    Hang,
    SignIncorrectly,
}

struct TestKey {
    key: SigningKey,
    behavior: watch::Receiver<Behavior>,
    signature_count: Arc<AtomicU64>,
}

impl ExternalKey for TestKey {
    fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        let behavior = *self.behavior.borrow();
        self.signature_count.fetch_add(1, Ordering::Relaxed);
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            match behavior {
                Behavior::Sign => Ok(self.key.sign(&message)),
                Behavior::Fail => Err(SignerError::Failed("the token was removed".into())),
                Behavior::Hang => std::future::pending().await,
                Behavior::SignIncorrectly => Ok(self.key.sign(b"another message")),
            }
        })
    }
}

fn create_client(
    cluster: &TestCluster,
    timeout: Duration,
) -> (Client, watch::Sender<Behavior>, Arc<AtomicU64>) {
    let ((sender, behavior), signature_count) =
        (watch::channel(Behavior::Sign), Arc::<AtomicU64>::default());
    let key = read_key_file(cluster.resolve_path("members/0.key")).unwrap();
    let signer = Signer::from_external_key(TestKey {
        key,
        behavior,
        signature_count: signature_count.clone(),
    });
    let options = ClientOptions { timeout, ..Default::default() };
    let ledger = Cluster::open(cluster.resolve_path("cluster.toml")).unwrap();
    (Client::new(ledger, signer, options), sender, signature_count)
}

#[tokio::test]
async fn entries_share_the_signatures_of_a_slow_key_and_keep_their_order() {
    let cluster = TestCluster::start(4).await;
    let (client, _behavior, signature_count) = create_client(&cluster, Duration::from_secs(60));
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    assert_eq!(signature_count.load(Ordering::Relaxed), 1, "all connections share one certificate");
    let mut appends = Vec::new();
    for index in 0..5000_u64 {
        appends.push(writer.append(index.to_string().into()));
        if index % 100 == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    for (index, entry) in (0..).zip(join_all(appends).await) {
        let entry = entry.unwrap();
        assert_eq!((entry.sequence, entry.payload), (index, index.to_string().into()));
    }
    assert!(signature_count.load(Ordering::Relaxed) < 500, "{signature_count:?}");
}

#[tokio::test]
async fn an_entry_that_is_not_signed_is_rejected_and_never_commits() {
    let cluster = TestCluster::start(4).await;
    // Each unsigned entry waits for all of it. The signed ones need it on a loaded machine.
    let (client, behavior, _) = create_client(&cluster, Duration::from_secs(30));
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    let faults = [
        (Behavior::Fail, "the token was removed"),
        (Behavior::Hang, "no signature within"),
        (Behavior::SignIncorrectly, "invalid for its public key"),
    ];
    for (sequence, (fault, message)) in (0..).zip(faults) {
        behavior.send_replace(fault);
        match writer.append("unsigned".into()).await {
            Err(AppendError::Rejected(Rejection::NotSent(Error::Signer(error)))) => {
                assert!(error.to_string().contains(message), "{error}")
            }
            outcome => panic!("{fault:?} gives {outcome:?}"),
        }
        behavior.send_replace(Behavior::Sign);
        let entry = writer.append("signed".into()).await.unwrap();
        assert_eq!((entry.sequence, entry.payload), (sequence, "signed".into()));
    }
}

/// The clock is simulated. This delay is all that a hung signature adds to the next entry's latency.
#[tokio::test(start_paused = true)]
async fn a_hung_signature_ends_after_3_s_and_delays_no_later_one() {
    let (sender, behavior) = watch::channel(Behavior::Hang);
    let (key, signature_count) = (derive_host_key(NodeId(0)), Arc::default());
    let signer = Signer::from_external_key(TestKey { key, behavior, signature_count });
    for (is_signed, expected_ms) in [(false, 3000), (true, 5)] {
        let start_time = tokio::time::Instant::now();
        assert_eq!(signer.sign_message(b"message".into()).await.is_ok(), is_signed);
        assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        sender.send_replace(Behavior::Sign);
    }
}

async fn check_unsigned_keyed_entries(fault: Behavior) {
    let cluster = TestCluster::start(4).await;
    // Each unsigned entry waits for all of it. The signed ones need it on a loaded machine.
    let (client, behavior, signature_count) = create_client(&cluster, Duration::from_secs(30));
    let writer = &client.open_keyed_writer().await.unwrap();
    let append = |key: &str, payload: &'static [u8]| {
        let envelope = Envelope { idempotency_key: Some(key.into()), ..Default::default() };
        async move { writer.append(&envelope, payload).await }
    };
    // Opens the connections and the stream, and makes the first lookup.
    append("first", b"signed").await.unwrap();
    behavior.send_replace(fault);
    signature_count.store(0, Ordering::Relaxed);
    // These join a later round, and only once the signer is the first entry's sole obstacle.
    let append_later = async |key| {
        let is_signing = async || signature_count.load(Ordering::Relaxed) > 0;
        wait_until("the first entry reaches the signer", is_signing).await;
        append(key, b"unsigned").await
    };
    let outcomes = tokio::join!(append("0", b"unsigned"), append_later("1"), append_later("2"));
    for outcome in <[_; 3]>::from(outcomes) {
        assert!(
            matches!(outcome, Err(AppendError::Rejected(Rejection::NotSent(Error::Signer(_))))),
            "{fault:?} gives {outcome:?}"
        );
    }
    behavior.send_replace(Behavior::Sign);
    let keyed = append("0", b"signed").await.unwrap();
    assert_eq!((keyed.entry.sequence, keyed.is_repeat), (1, false));
}

#[tokio::test]
async fn keyed_entries_of_a_failing_key_are_rejected_and_never_commit() {
    check_unsigned_keyed_entries(Behavior::Fail).await;
}

#[tokio::test]
async fn keyed_entries_of_a_hung_key_are_rejected_and_never_commit() {
    check_unsigned_keyed_entries(Behavior::Hang).await;
}

#[tokio::test]
async fn a_key_that_signs_no_certificate_is_the_cause_of_a_timeout() {
    let cluster = TestCluster::start(4).await;
    for fault in [Behavior::Fail, Behavior::Hang] {
        let (client, behavior, _) = create_client(&cluster, Duration::from_secs(2));
        behavior.send_replace(fault);
        let error = client.open_stream(StreamId(0), StreamOptions::default()).await.err();
        assert!(matches!(error, Some(Error::Signer(_))), "{fault:?} gives {error:?}");
        let envelope = Envelope { idempotency_key: Some("key".into()), ..Default::default() };
        let outcome = client.open_keyed_writer().await.unwrap().append(&envelope, b"1").await;
        assert!(
            matches!(outcome, Err(AppendError::Rejected(Rejection::NotSent(Error::Signer(_))))),
            "{fault:?} gives {outcome:?}"
        );
    }
}
