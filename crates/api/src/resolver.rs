//! Resolves `host:port` addresses so that a slow or dead name server delays one connection at most.
//!
//! A lookup runs on a thread of its own, outlives the attempt that started it, and is shared by the
//! whole process. Later attempts use its result at once, and refresh it in the background.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::process_local::ProcessLocal;

/// The least time from the end of one lookup of a name to the start of the next.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long the addresses of a name that come first have before the next one is tried too.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Entry {
    /// The last result. An error does not replace addresses.
    result: Option<Result<Arc<[SocketAddr]>, String>>,
    /// `None` while a lookup runs.
    finished_at: Option<Instant>,
}

static ENTRIES: ProcessLocal<Mutex<BTreeMap<String, watch::Sender<Entry>>>> = ProcessLocal::new();

/// Starts a lookup of `address` if one is due, without waiting for it.
pub fn prefetch_address(address: &str) {
    if address.parse::<SocketAddr>().is_err() {
        refresh_entry(address);
    }
}

fn refresh_entry(address: &str) -> watch::Receiver<Entry> {
    let mut entries = ENTRIES.get_value().lock().expect("nothing panics under the lock");
    let mut is_due = false;
    let entry = entries.entry(address.to_owned()).or_insert_with(|| {
        is_due = true;
        watch::Sender::default()
    });
    is_due |= entry.borrow().finished_at.is_some_and(|time| time.elapsed() >= REFRESH_INTERVAL);
    if is_due {
        entry.send_modify(|entry| entry.finished_at = None);
        let (address, target) = (address.to_owned(), entry.clone());
        let look_up =
            move || finish_lookup(&target, address.to_socket_addrs().map(Iterator::collect));
        if let Err(error) = std::thread::Builder::new().name("resolver".into()).spawn(look_up) {
            finish_lookup(entry, Err(error));
        }
    }
    entry.subscribe()
}

fn finish_lookup(entry: &watch::Sender<Entry>, result: io::Result<Arc<[SocketAddr]>>) {
    entry.send_modify(|entry| {
        entry.finished_at = Some(Instant::now());
        if result.is_ok() || !matches!(entry.result, Some(Ok(_))) {
            entry.result = Some(result.map_err(|error| error.to_string()));
        }
    });
}

/// Waits only while no lookup of `address` has finished yet.
pub async fn resolve_address(address: &str) -> io::Result<Arc<[SocketAddr]>> {
    if let Ok(address) = address.parse() {
        return Ok([address].into());
    }
    let mut entry = refresh_entry(address);
    let entry = entry.wait_for(|entry| entry.result.is_some()).await.map_err(io::Error::other)?;
    entry.result.clone().expect("the wait ends with a result").map_err(io::Error::other)
}

/// Returns the first connection to any of `addresses`, so an address that hangs hides no other.
pub async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut attempts, mut remaining) = (FuturesUnordered::new(), addresses.iter());
    let mut last_error = io::Error::other("the name has no address");
    loop {
        attempts.extend(remaining.next().map(|address| TcpStream::connect(*address)));
        let result = match remaining.len() {
            0 => Ok(attempts.next().await),
            _ => tokio::time::timeout(NEXT_ADDRESS_DELAY, attempts.next()).await,
        };
        match result {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}
