//! Tests of S3 responses that real stores and proxies give, from a server on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::*;

/// The server answers one request, and then refuses connections.
fn connect_bucket(status: &'static str, body: &'static str) -> Arc<Bucket> {
    connect_bucket_with_variable(status, body, ("AWS_REGION", "eu-central-1"))
}

fn connect_bucket_with_variable(
    status: &'static str,
    body: &'static str,
    variable: (&str, &str),
) -> Arc<Bucket> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        drop(listener);
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        let headers = format!("Content-Length: {}\r\nConnection: close", body.len());
        write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").unwrap();
    });
    let variables = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "key"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        variable,
    ];
    let variables = variables.map(|(name, value)| (name.into(), value.into()));
    let store = Arc::new(build_s3_store("s3://b", variables).unwrap());
    let bucket = Bucket::new("s3://b", Duration::from_secs(60), None).unwrap();
    bucket.store.set(Ok((store.clone(), Some(store)))).unwrap();
    bucket
}

#[tokio::test]
async fn an_empty_continuation_token_ends_a_listing() {
    let body = "<ListBucketResult><CommonPrefixes><Prefix>node-0/</Prefix></CommonPrefixes>\
        <NextContinuationToken></NextContinuationToken></ListBucketResult>";
    let names = connect_bucket("200 OK", body).list_children("", Duration::ZERO).await;
    assert_eq!(names.unwrap(), ["node-0"]);
}

#[tokio::test]
async fn only_the_store_can_call_an_object_missing() {
    for (body, expected) in [
        ("<Error><Code>NoSuchKey</Code></Error>", ArchiveFault::Missing),
        ("404 page not found", ArchiveFault::Unavailable),
        ("<html><body>no backend</body></html>", ArchiveFault::Unavailable),
        ("", ArchiveFault::Unavailable),
    ] {
        let result = connect_bucket("404 Not Found", body).read_range("object", 0..1).await;
        assert_eq!(result.err().unwrap().fault, expected, "{body}");
    }
}

#[tokio::test]
async fn an_object_is_missing_although_its_url_contains_the_word_range() {
    let bucket = connect_bucket("404 Not Found", "<Error><Code>NoSuchKey</Code></Error>");
    assert_eq!(bucket.find_object("orange/object", 1).await.unwrap(), None);
}

#[tokio::test]
async fn text_in_a_url_or_a_body_does_not_change_the_fault() {
    let body = "<Error><Code>NoSuchKey</Code><Key>NoSuchBucket/403 Forbidden</Key></Error>";
    let result = connect_bucket("404 Not Found", body).read_range("NoSuchBucket", 0..1).await;
    assert_eq!(result.err().unwrap().fault, ArchiveFault::Missing);
    let result = connect_bucket("404 Not Found", "").read_range("NoSuchKey", 0..1).await;
    assert_eq!(result.err().unwrap().fault, ArchiveFault::Unavailable);
    let result = connect_bucket("400 Bad Request", "503 Service").read_range("a", 0..1).await;
    assert_eq!(result.err().unwrap().fault, ArchiveFault::Unavailable);
}

#[tokio::test]
async fn no_request_uses_http_if_the_operator_forbids_it() {
    let body = "<Error><Code>NoSuchKey</Code></Error>";
    for (value, expected) in [("true", ArchiveFault::Missing), ("false", ArchiveFault::Unavailable)]
    {
        let bucket = connect_bucket_with_variable("404 Not Found", body, ("AWS_ALLOW_HTTP", value));
        assert_eq!(bucket.read_range("object", 0..1).await.err().unwrap().fault, expected);
    }
}

#[tokio::test]
async fn refused_credentials_and_a_wrong_region_are_no_outage() {
    use ArchiveFault::{Denied, Misconfigured, Unavailable};
    for (status, body, expected) in [
        ("400 Bad Request", "<Error><Code>ExpiredToken</Code></Error>", Denied),
        ("400 Bad Request", "<Error><Code>InvalidToken</Code></Error>", Denied),
        (
            "400 Bad Request",
            "<Error><Code>AuthorizationHeaderMalformed</Code></Error>",
            Misconfigured,
        ),
        ("301 Moved Permanently", "<Error><Code>PermanentRedirect</Code></Error>", Misconfigured),
        ("400 Bad Request", "<Error><Code>RequestTimeout</Code></Error>", Unavailable),
    ] {
        let result = connect_bucket(status, body).read_range("object", 0..1).await;
        assert_eq!(result.err().unwrap().fault, expected, "{body}");
    }
}
