//! Tells a node whose response is still arriving from a silent one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::InspectReader;

/// A node is sending while it delivers this many bytes in each [`SAMPLE_DURATION`]: 0.5 Mbit/s.
const SAMPLE_BYTES: usize = 16 << 10;
const SAMPLE_DURATION: Duration = Duration::from_millis(250);

/// Counts the bytes from one node. Clones share the count.
#[derive(Clone, Default)]
pub(crate) struct ReceiveMeter(Arc<Mutex<Samples>>);

#[derive(Default)]
struct Samples {
    partial_bytes: usize,
    completed_at: Option<Instant>,
}

/// Measures the time since one connection's last byte, or else its creation. Clones share it.
#[derive(Clone)]
pub(crate) struct SilenceTimer(Arc<Mutex<Instant>>);

impl Default for SilenceTimer {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl SilenceTimer {
    pub fn has_reached(&self, duration: Duration) -> bool {
        self.0.lock().elapsed() >= duration
    }
}

impl ReceiveMeter {
    pub fn wrap_stream(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        timer: SilenceTimer,
    ) -> impl AsyncRead + AsyncWrite + Unpin {
        InspectReader::new(stream, move |bytes| {
            *timer.0.lock() = Instant::now();
            let mut samples = self.0.lock();
            samples.partial_bytes += bytes.len();
            if samples.partial_bytes >= SAMPLE_BYTES {
                samples.partial_bytes %= SAMPLE_BYTES;
                samples.completed_at = Some(Instant::now());
            }
        })
    }

    pub fn is_receiving(&self) -> bool {
        self.has_received_within(SAMPLE_DURATION)
    }

    /// Whether a sample of [`SAMPLE_BYTES`] was completed in the last `duration`.
    pub fn has_received_within(&self, duration: Duration) -> bool {
        self.0.lock().completed_at.is_some_and(|time| time.elapsed() < duration)
    }
}
