//! Exchanges messages with the other machines, each of which echoes them.

use std::io;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

pub const SMALL_MESSAGE_BYTES: usize = 200;
pub const LARGE_MESSAGE_BYTES: usize = 58_000;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub async fn serve_echoes(listener: TcpListener) -> io::Result<()> {
    loop {
        let connection = listener.accept().await?.0;
        connection.set_nodelay(true)?;
        let (reader, mut writer) = connection.into_split();
        let mut reader = BufReader::with_capacity(LARGE_MESSAGE_BYTES, reader);
        tokio::spawn(async move { tokio::io::copy_buf(&mut reader, &mut writer).await });
    }
}

/// Retries, because the other machine may start later.
async fn open_connection(address: &String) -> io::Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Ok(connection) => return connection.set_nodelay(true).map(|()| connection),
            Err(_) if Instant::now() < deadline => tokio::time::sleep(CONNECT_RETRY_DELAY).await,
            Err(error) => {
                return Err(io::Error::other(format!("cannot connect to {address}: {error}")));
            }
        }
    }
}

/// Spreads `connection_count` connections over `addresses`.
pub async fn open_connections(
    addresses: &[String],
    connection_count: usize,
) -> io::Result<Vec<TcpStream>> {
    try_join_all(addresses.iter().cycle().take(connection_count).map(open_connection)).await
}

/// Sends one message at a time until `end_time`, on each of `connections` in turn. Returns the
/// round trips in milliseconds.
pub async fn exchange_in_turn(
    connections: &mut [TcpStream],
    message_bytes: usize,
    end_time: Instant,
) -> io::Result<Vec<f64>> {
    let (mut message, mut round_trips_ms) = (vec![0; message_bytes], Vec::new());
    while Instant::now() < end_time {
        let connection = &mut connections[round_trips_ms.len() % connections.len()];
        let sent_at = Instant::now();
        connection.write_all(&message).await?;
        connection.read_exact(&mut message).await?;
        round_trips_ms.push(1e3 * sent_at.elapsed().as_secs_f64());
    }
    Ok(round_trips_ms)
}

/// Keeps one message in flight on each of `connections`. Returns the number of exchanges.
pub async fn exchange_in_parallel(
    connections: &mut [TcpStream],
    message_bytes: usize,
    end_time: Instant,
) -> io::Result<usize> {
    let exchanges =
        connections.chunks_mut(1).map(|one| exchange_in_turn(one, message_bytes, end_time));
    Ok(try_join_all(exchanges).await?.iter().map(Vec::len).sum())
}
