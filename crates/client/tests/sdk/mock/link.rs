//! The network link that all connections of the clients share.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub struct SharedLink {
    /// When each direction is next idle. Absent while the rate is unlimited.
    idle_times: Mutex<Option<[Instant; 2]>>,
}

impl SharedLink {
    pub const LIMITED_BYTES_PER_SECOND: usize = 500_000;

    pub fn limit_rate(&self) {
        *self.idle_times.lock() = Some([Instant::now(); 2]);
    }

    pub async fn relay_bytes(
        &self,
        client: impl AsyncRead + AsyncWrite,
        node: impl AsyncRead + AsyncWrite,
    ) -> io::Result<()> {
        let ((from_client, to_client), (from_node, to_node)) = (split(client), split(node));
        let upload = self.copy_bytes(from_client, to_node, 0);
        tokio::try_join!(upload, self.copy_bytes(from_node, to_client, 1)).map(drop)
    }

    async fn copy_bytes(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        direction_index: usize,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 8192];
        while let length @ 1.. = source.read(&mut buffer).await? {
            let arrival_time = self.idle_times.lock().as_mut().map(|times| {
                let duration_s = length as f64 / Self::LIMITED_BYTES_PER_SECOND as f64;
                let time = &mut times[direction_index];
                // A late timer must not lower the rate.
                let earliest = Instant::now() - Duration::from_millis(100);
                *time = earliest.max(*time) + Duration::from_secs_f64(duration_s);
                *time
            });
            if let Some(time) = arrival_time {
                sleep_until(time).await;
            }
            destination.write_all(&buffer[..length]).await?;
            destination.flush().await?;
        }
        destination.shutdown().await
    }
}
