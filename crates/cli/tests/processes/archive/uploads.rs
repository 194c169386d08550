//! The requests of an upload, as a proxy in front of the S3 server sees them.

use std::sync::{Arc, Mutex};

use tokio::io::{self, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::s3_server::{BUCKET, S3Server};
use super::*;

/// The request line and the headers of each request, in lowercase.
type Requests = Arc<Mutex<Vec<String>>>;

fn count_requests(requests: &Requests, method: &str, text: &str) -> usize {
    let is_match = |head: &&String| {
        head.starts_with(method) && head.contains(FIRST_SEGMENT) && head.contains(text)
    };
    requests.lock().unwrap().iter().filter(is_match).count()
}

/// Denies the second part once, and then throttles it for longer than the library retries.
async fn forward_requests(
    client: TcpStream,
    address: String,
    requests: Requests,
) -> io::Result<()> {
    let (mut client, mut server) = (BufReader::new(client), TcpStream::connect(address).await?);
    let mut response = vec![0; 1 << 16];
    loop {
        tokio::select! {
            result = client.fill_buf() => drop(result?),
            length = server.read(&mut response) => match length? {
                0 => return Ok(()),
                length => {
                    client.write_all(&response[..length]).await?;
                    continue;
                }
            },
        }
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if client.read_line(&mut head).await? == 0 {
                return Ok(());
            }
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        client.read_exact(&mut body).await?;
        requests.lock().unwrap().push(head.to_lowercase());
        let status = match count_requests(&requests, "put", "partnumber=2") {
            1 if head.contains("partNumber=2") => "403 Forbidden",
            2..=7 if head.contains("partNumber=2") => "503 Service Unavailable",
            _ => {
                server.write_all(&[head.as_bytes(), &body].concat()).await?;
                continue;
            }
        };
        client
            .write_all(format!("HTTP/1.1 {status}\r\ncontent-length: 0\r\n\r\n").as_bytes())
            .await?;
    }
}

#[tokio::test]
async fn an_upload_has_checksums_repeats_only_a_failed_part_and_is_aborted_if_it_fails() {
    let mut cluster = TestCluster::create(4).await;
    let Some(server) = S3Server::start().await else { return };
    let (listener, requests) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Requests::default());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    cluster.node_variables = server.list_variables();
    cluster.node_variables.push(("AWS_ENDPOINT_URL".into(), Some(endpoint)));
    let (address, proxy_requests) = (server.get_address(), requests.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_requests(client, address.clone(), proxy_requests.clone()));
        }
    });
    let settings = format!(
        "storage.segment_bytes = 9_000_000\narchive = {{ url = 's3://{BUCKET}', max_local_bytes = 1 }}"
    );
    fs::write(cluster.get_directory().get_settings_file(NODE), settings).unwrap();
    invoke_initialization(&cluster, NODE, &format!("s3://{BUCKET}"))
        .run()
        .await
        .expect_exit_code(0);
    cluster.start_and_wait().await;
    cluster.append_lines(3, &generate_lines(60_000, 160)).await;
    let load = Load::start(&cluster).await;
    wait_for_metric(&cluster, NODE, "evicted_files_total", 1.0).await;
    load.finish().await;

    assert_eq!(count_requests(&requests, "post", "?uploads"), 2);
    assert_eq!(count_requests(&requests, "delete", "uploadid"), 1);
    let checksum_count = count_requests(&requests, "put", "\r\nx-amz-checksum-sha256");
    assert_eq!(checksum_count, count_requests(&requests, "put", ""));
}
