//! Times single operations in a loop.

use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, mpsc};

use nuvale_api::tls::{build_client_config, build_server_config, get_server_name};
use nuvale_timed_simulator::Costs;
use nuvale_types::{Digest, SignatureBatch, SigningKey};
use rustls::{ClientConnection, ServerConnection, StreamOwned};

use crate::measurement::{SynchronousFile, compute_median, read_thread_cpu_ns};

/// A measurement is the median of this many samples.
const SAMPLE_COUNT: usize = 15;
const BATCH_SIGNATURE_COUNT: usize = 32;
/// The verified batches take turns, so that the tables of their keys leave the cache as on a node.
const BATCH_COUNT: usize = 8;
const SMALL_MESSAGE_BYTES: usize = 200;
const LARGE_MESSAGE_BYTES: usize = 32 << 10;

/// Returns the CPU time of one call. Each sample is the mean of `call_count` calls.
fn measure_cpu_ns<T>(call_count: usize, mut operation: impl FnMut() -> T) -> f64 {
    let take_sample = |_| {
        let start_ns = read_thread_cpu_ns();
        (0..call_count).for_each(|_| drop(black_box(operation())));
        (read_thread_cpu_ns() - start_ns) / call_count as f64
    };
    compute_median((0..SAMPLE_COUNT).map(take_sample))
}

/// Returns the fixed cost and the cost per unit of the line through the costs of two sizes.
fn fit_line(sizes: [usize; 2], costs_ns: [f64; 2]) -> (f64, f64) {
    let unit_ns = ((costs_ns[1] - costs_ns[0]) / (sizes[1] - sizes[0]) as f64).max(0.0);
    ((costs_ns[0] - unit_ns * sizes[0] as f64).max(0.0), unit_ns)
}

fn measure_memory_operations(costs: &mut Costs) {
    let (bytes, sizes) = (vec![1; 256 << 10], [65, 4096]);
    let measure_hash = |size| measure_cpu_ns(2000, || Digest::hash_parts(&[&bytes[..size]]));
    (costs.hash_ns, costs.hash_byte_ns) = fit_line(sizes, sizes.map(measure_hash));
    costs.copy_byte_ns = measure_cpu_ns(200, || bytes.clone()) / bytes.len() as f64;
}

fn measure_signatures(costs: &mut Costs) {
    let message = [1; 100];
    let signer = SigningKey::from_seed([1; 32]);
    costs.signing_ns = measure_cpu_ns(200, || signer.sign(&message));
    let measure_verification = |signature_count: usize, key_count: usize| {
        let sign_message = |index: usize| {
            let key = SigningKey::from_seed([(index * key_count / signature_count) as u8; 32]);
            (key.public_key(), key.sign(&message))
        };
        let signatures: Vec<_> = (0..BATCH_COUNT * signature_count).map(sign_message).collect();
        let mut batches = signatures.chunks(signature_count).cycle();
        measure_cpu_ns(30, || {
            let mut batch = SignatureBatch::default();
            for (key, signature) in batches.next().expect("the cycle does not end") {
                batch.push(key, &message, signature).expect("the encoding is valid");
            }
            batch.verify().expect("the signatures are valid");
        })
    };
    let sizes = [1, BATCH_SIGNATURE_COUNT];
    let one_key_ns = sizes.map(|signature_count| measure_verification(signature_count, 1));
    let distinct_keys_ns = measure_verification(BATCH_SIGNATURE_COUNT, BATCH_SIGNATURE_COUNT);
    let (fixed_ns, signature_ns) = fit_line(sizes, one_key_ns);
    let (_, key_ns) = fit_line(sizes, [one_key_ns[1], distinct_keys_ns]);
    costs.verification_ns = (fixed_ns - key_ns).max(0.0);
    (costs.verified_signature_ns, costs.verified_key_ns) = (signature_ns, key_ns);
}

/// In each exchange, the measured thread wakes another one and sleeps once.
fn measure_wakeup_ns() -> f64 {
    let ((request_sender, requests), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
    std::thread::spawn(move || requests.iter().try_for_each(|()| reply_sender.send(())));
    measure_cpu_ns(200, || request_sender.send(()).map(|()| replies.recv()))
}

/// Adds the CPU time of `operation` to `samples`.
fn record_cpu_ns<T>(samples: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
    let start_ns = read_thread_cpu_ns();
    let result = operation();
    samples.push(read_thread_cpu_ns() - start_ns);
    result
}

/// Mutual TLS over loopback. Transfers have both ends on one thread, so they include no wake-up.
fn measure_connections(costs: &mut Costs) -> anyhow::Result<()> {
    let key = SigningKey::from_seed([1; 32]);
    let server_config = build_server_config(&key, Arc::new(|_| true), &[]);
    let client_config = build_client_config(&key, key.public_key(), &[]);
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut client_samples, mut server_samples) = (Vec::new(), Vec::new());
    let accept_connection = || {
        let connection = ServerConnection::new(server_config.clone())?;
        let mut stream = StreamOwned::new(connection, listener.accept()?.0);
        stream.sock.set_nodelay(true)?;
        stream.conn.complete_io(&mut stream.sock)?;
        anyhow::Ok(stream)
    };
    let open_connection = || {
        let connection = ClientConnection::new(client_config.clone(), get_server_name())?;
        let mut stream = StreamOwned::new(connection, TcpStream::connect(listener.local_addr()?)?);
        stream.sock.set_nodelay(true)?;
        stream.conn.complete_io(&mut stream.sock)?;
        anyhow::Ok(stream)
    };
    let mut connect_pair = || {
        std::thread::scope(|scope| {
            let server = scope.spawn(|| record_cpu_ns(&mut server_samples, accept_connection));
            let client = record_cpu_ns(&mut client_samples, open_connection)?;
            anyhow::Ok((client, server.join().expect("the server does not panic")?))
        })
    };
    (0..100).try_for_each(|_| connect_pair().map(drop))?;
    let (mut client, mut server) = connect_pair()?;
    costs.client_handshake_ns = compute_median(client_samples);
    costs.server_handshake_ns = compute_median(server_samples);

    let sizes = [SMALL_MESSAGE_BYTES, LARGE_MESSAGE_BYTES];
    let (mut writes_ns, mut reads_ns) = ([0.0; 2], [0.0; 2]);
    for (index, size) in sizes.into_iter().enumerate() {
        let (mut message, mut writes, mut reads) = (vec![1; size], Vec::new(), Vec::new());
        for _ in 0..2000 {
            record_cpu_ns(&mut writes, || client.write_all(&message))?;
            record_cpu_ns(&mut reads, || server.read_exact(&mut message))?;
        }
        (writes_ns[index], reads_ns[index]) = (compute_median(writes), compute_median(reads));
    }
    (costs.socket_write_ns, costs.socket_write_byte_ns) = fit_line(sizes, writes_ns);
    (costs.socket_read_ns, costs.socket_read_byte_ns) = fit_line(sizes, reads_ns);
    Ok(())
}

/// Needs `costs.wakeup_ns`, which the simulation charges separately for each write.
fn measure_disk(costs: &mut Costs, data_directory: &Path) -> anyhow::Result<()> {
    let (mut file, sizes) = (SynchronousFile::create(data_directory)?, [4 << 10, 1 << 20]);
    let measure_write =
        |size| measure_cpu_ns(10, || file.write_pages(size).expect("the first write succeeded"));
    let (access_ns, byte_ns) = fit_line(sizes, sizes.map(measure_write));
    (costs.disk_access_ns, costs.disk_byte_ns) = ((access_ns - costs.wakeup_ns).max(0.0), byte_ns);
    Ok(())
}

pub fn measure_operations(costs: &mut Costs, data_directory: &Path) -> anyhow::Result<()> {
    measure_memory_operations(costs);
    measure_signatures(costs);
    costs.wakeup_ns = measure_wakeup_ns();
    measure_connections(costs)?;
    measure_disk(costs, data_directory)
}
