//! Calls that expire while their node stalls end no other call of the connection.

use nuvale_api::files::read_key_file;
use nuvale_api::framing::GRPC_PROTOCOL;
use nuvale_types::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::connect_tls;
use crate::support::{TIMEOUT, TestCluster};

/// RFC 9113, section 6.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const CANCEL: u32 = 8;

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// The frames are written at once, as a node finds them after a stall.
#[tokio::test]
async fn a_call_is_answered_after_more_cancelled_calls_than_may_be_open() {
    const CANCELLED_CALL_COUNT: u32 = 20_000;
    let cluster = TestCluster::start(4).await;
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(0))).unwrap();
    let node = &cluster.get_genesis().nodes[0];
    let mut stream = connect_tls(&node.client_address, &key, node.host_key, GRPC_PROTOCOL).await;

    // RFC 7541, appendix A: POST, https, and the path `/` or a literal one.
    let (short_headers, path) = ([0x83, 0x87, 0x84], b"/nuvale.v1.Ledger/GetStatus");
    let status_headers = [&[0x83, 0x87, 0x04, path.len() as u8][..], path].concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(encode_frame(SETTINGS, 0, 0, &[]));
    let last_id = 2 * CANCELLED_CALL_COUNT + 1;
    for stream_id in (1..last_id).step_by(2) {
        bytes.extend(encode_frame(HEADERS, END_HEADERS, stream_id, &short_headers));
        bytes.extend(encode_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
    }
    bytes.extend(encode_frame(HEADERS, END_HEADERS, last_id, &status_headers));
    bytes.extend(encode_frame(DATA, END_STREAM, last_id, &[0; 5]));

    let read_status = async {
        stream.write_all(&bytes).await.unwrap();
        stream.flush().await.unwrap();
        loop {
            let mut header = [0; 9];
            stream.read_exact(&mut header).await.unwrap();
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            let mut payload = vec![0; length as usize];
            stream.read_exact(&mut payload).await.unwrap();
            assert_ne!(header[3], GOAWAY, "{}", String::from_utf8_lossy(&payload));
            if header[3] == DATA && header[5..] == last_id.to_be_bytes() {
                break;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, read_status).await.unwrap();
}
