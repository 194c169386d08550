//! Builds the S3 client from the `AWS_` variables.

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientOptions, RetryConfig};
use url::Url;

/// The library's quick retries, after a refused connection or a server error.
const MAX_RETRIES: usize = 3;

/// The variables of each source of credentials, in the library's order. The library skips an
/// incomplete source, and at last queries the instance metadata service without being told to.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ]
};

/// Sends no request. An empty variable counts as unset, and turns the checksum off.
pub(super) fn build_s3_store(
    url: &str,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<AmazonS3, String> {
    // The library's own timeout would limit the length of a transfer.
    // Only an endpoint that the operator sets can be HTTP, and `AWS_ALLOW_HTTP` overrides this default.
    let options = ClientOptions::new().with_timeout_disabled().with_allow_http(true);
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    // A bucket with Object Lock refuses an upload without a checksum.
    let mut default_checksum = Some(Checksum::SHA256);
    for (name, value) in variables.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        default_checksum.take_if(|_| key == AmazonS3ConfigKey::Checksum);
        // A secret that `echo` has written ends with a line feed.
        let value = value.trim_start_matches('\u{feff}').trim();
        check_variable(&name, key, value)?;
        if !value.is_empty() {
            builder = builder.with_config(key, value);
        }
    }
    if let Some(checksum) = default_checksum {
        builder = builder.with_checksum_algorithm(checksum);
    }
    check_credentials(&builder)?;
    let retry = RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() };
    // The tags authenticate the payload.
    let builder = builder.with_retry(retry).with_unsigned_payload(true);
    builder.with_url(url).build().map_err(|error| {
        // Only the innermost cause names what is missing, such as the system's CA certificates.
        let first: &dyn std::error::Error = &error;
        let cause = std::iter::successors(Some(first), |error| error.source())
            .last()
            .map(ToString::to_string);
        match cause.filter(|cause| !error.to_string().contains(cause)) {
            Some(cause) => format!("{error}: {cause}"),
            None => error.to_string(),
        }
    })
}

/// The library would fail each request with such a value, which looks like an outage. No error has the value.
fn check_variable(name: &str, key: AmazonS3ConfigKey, value: &str) -> Result<(), String> {
    use AmazonS3ConfigKey::{
        AccessKeyId, DefaultRegion, Endpoint, Region, S3Endpoint, SecretAccessKey, Token,
    };
    let is_http_url =
        || Url::parse(value).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
    let problem = match key {
        _ if value.is_empty() => return Ok(()),
        Endpoint | S3Endpoint if !is_http_url() => {
            "is not a URL that starts with https:// or http://"
        }
        AccessKeyId | Token | Region | DefaultRegion | Endpoint | S3Endpoint
            if !value.bytes().all(|byte| byte.is_ascii_graphic()) =>
        {
            "has a space, a control character or one outside ASCII"
        }
        SecretAccessKey if value.contains(char::is_control) => "has a control character",
        _ => return Ok(()),
    };
    Err(format!("the value of {name} {problem}"))
}

/// The host and port of the endpoint that the library uses, however they are spelled. It is empty for
/// Amazon's endpoints, which share one namespace of buckets.
pub(super) fn normalize_endpoint(builder: &AmazonS3Builder) -> String {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let Some(url) = keys.iter().find_map(|key| Url::parse(&builder.get_config_value(key)?).ok())
    else {
        return String::new();
    };
    match (url.host_str().unwrap_or_default().trim_end_matches('.'), url.port()) {
        (host, _) if host.ends_with(".amazonaws.com") => String::new(),
        (host, Some(port)) => format!("{host}:{port}"),
        (host, None) => host.into(),
    }
}

fn check_credentials(builder: &AmazonS3Builder) -> Result<(), String> {
    let is_set = |key: &AmazonS3ConfigKey| builder.get_config_value(key).is_some();
    let source = CREDENTIAL_SOURCES.into_iter().find(|keys| keys.iter().any(is_set)).ok_or(
        "no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
         or AWS_METADATA_ENDPOINT for an instance role",
    )?;
    source.iter().find(|key| !is_set(key)).map_or(Ok(()), |key| {
        Err(format!("incomplete credentials: set {} too", key.as_ref().to_ascii_uppercase()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOPBACK_URL: &str = "http://127.0.0.1:1";

    fn find_error(names: &[&str], value: &str) -> Option<String> {
        let variables = names.iter().map(|name| (name.to_string(), value.into()));
        let endpoint = ("AWS_ENDPOINT_URL".into(), LOOPBACK_URL.into());
        build_s3_store("s3://b", variables.chain([endpoint])).err()
    }

    #[test]
    fn a_final_line_feed_is_ignored_and_another_malformed_value_is_named() {
        let names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        assert_eq!(find_error(&names, "value\r\n"), None);
        assert!(
            find_error(&names, "two\nlines")
                .unwrap()
                .starts_with("the value of AWS_ACCESS_KEY_ID has")
        );
        assert!(
            find_error(&["AWS_ENDPOINT"], "s3.example:9000")
                .unwrap()
                .contains("AWS_ENDPOINT is not a URL")
        );
    }

    #[test]
    fn spellings_of_one_endpoint_are_equal() {
        let normalize = |url| normalize_endpoint(&AmazonS3Builder::new().with_endpoint(url));
        for url in ["https://s3.example/", "https://S3.Example:443", "http://s3.example."] {
            assert_eq!(normalize(url), normalize("https://s3.example"), "{url}");
        }
        assert_ne!(normalize("https://s3.example:9000"), normalize("https://s3.example"));
        assert_eq!(normalize("https://s3.eu-central-1.amazonaws.com"), normalize(""));
        let overridden = (AmazonS3Builder::new().with_endpoint("https://other.example"))
            .with_config(AmazonS3ConfigKey::S3Endpoint, "https://s3.example");
        assert_eq!(normalize_endpoint(&overridden), normalize("https://s3.example"));
    }

    #[test]
    fn missing_or_empty_credentials_are_an_error_before_any_request() {
        for names in [&[][..], &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]] {
            assert!(find_error(names, "").unwrap().starts_with("no credentials"));
        }
    }

    #[test]
    fn half_of_a_source_of_credentials_is_an_error_that_names_the_other_half() {
        let sources = [
            ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
            ["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
            ["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
        ];
        for [first, second] in sources {
            assert!(find_error(&[first], LOOPBACK_URL).unwrap().contains(second));
            assert!(find_error(&[second], LOOPBACK_URL).unwrap().contains(first));
            assert_eq!(find_error(&[first, second], LOOPBACK_URL), None);
        }
    }
}
