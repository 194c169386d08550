//! Appends at a fixed rate through an [`ExternalKey`], and prints the latency.
//!
//! The key stands in for an HSM that takes 5 ms per signature and makes 1,000 a second.
//!
//!     cargo run --release --example external_signer -- CLUSTER_FILE KEY_FILE ENTRIES_PER_SECOND STREAM_COUNT
//!
//! With a `pkcs11:` URI in place of KEY_FILE, it measures that token instead.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::BoxFuture;
use nuvale_client::{
    Client, ClientOptions, Cluster, Completion, ExternalKey, Signer, SignerError, StreamId,
    StreamOptions,
};
use nuvale_types::{PublicKey, Signature, SigningKey};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const SIGNATURE_DURATION: Duration = Duration::from_millis(5);
const CONCURRENT_SIGNATURES: usize = 5;
const RUN_DURATION_S: u64 = 10;
const PAYLOAD_BYTES: usize = 1100;

struct SimulatedHsm {
    key: SigningKey,
    sessions: Semaphore,
}

impl ExternalKey for SimulatedHsm {
    fn get_public_key(&self) -> PublicKey {
        self.key.public_key()
    }

    fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(async move {
            let _session = self.sessions.acquire().await;
            tokio::time::sleep(SIGNATURE_DURATION).await;
            Ok(self.key.sign(&message))
        })
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cluster_file, key, rate, stream_count] =
        arguments.as_array().context("expected four arguments")?;
    let (rate, stream_count): (u64, u32) = (rate.parse()?, stream_count.parse()?);
    let mut signer = Signer::load(key)?;
    if let Some(key) = signer.find_local_key().cloned() {
        signer = Signer::from_external_key(SimulatedHsm {
            key,
            sessions: Semaphore::new(CONCURRENT_SIGNATURES),
        });
    }
    let client = Client::new(Cluster::open(cluster_file)?, signer, ClientOptions::default());

    // Each tag is the entry's scheduled time, in microseconds since `origin`.
    let (origin, latencies_us) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let recorded = latencies_us.clone();
    let record_latencies = move |completions: &[Completion]| {
        let now_us = origin.elapsed().as_micros() as u64;
        recorded.lock().extend(
            completions.iter().map(|it| it.result.as_ref().map_or(u64::MAX, |_| now_us - it.tag)),
        );
    };
    let options =
        StreamOptions { on_completion: Some(Arc::new(record_latencies)), ..Default::default() };
    let mut writers = Vec::new();
    for stream_id in 0..stream_count {
        writers.push(client.open_stream(StreamId(stream_id), options.clone()).await?);
    }
    let (start_us, entry_count) = (origin.elapsed().as_micros() as u64, rate * RUN_DURATION_S);
    for (index, writer) in (0..entry_count).zip(writers.iter().cycle()) {
        let scheduled_us = start_us + index * 1_000_000 / rate;
        std::thread::sleep(Duration::from_micros(scheduled_us).saturating_sub(origin.elapsed()));
        let payload =
            Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(PAYLOAD_BYTES));
        writer.append_tagged(payload.into(), scheduled_us)?;
    }
    while latencies_us.lock().len() < entry_count as usize {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let mut latencies_us = latencies_us.lock();
    latencies_us.sort_unstable();
    let failed_count = latencies_us.iter().filter(|latency| **latency == u64::MAX).count();
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| latencies_us[latencies_us.len() * percent / 100] as f64 / 1e3);
    println!(
        "{entry_count} entries, {failed_count} failed, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms"
    );
    Ok(())
}
