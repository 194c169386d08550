use std::fs;
use std::os::unix::fs::PermissionsExt;

use nuvale_files::{
    generate_key, read_cluster_file, read_key_file, write_cluster_file, write_key_file,
};
use nuvale_types::fixtures::build_configuration;

#[test]
fn key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (directory.path().join("members/0.key"), generate_key());
    write_key_file(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(write_key_file(&path, &generate_key()).unwrap_err().to_string().contains("0.key"));
    assert_eq!(read_key_file(&path).unwrap().seed(), key.seed());
    // Clients of version 0.1.0 accept no prefix before the digits.
    let seed_line = format!("seed = \"{}\"", const_hex::encode(key.seed()));
    assert!(fs::read_to_string(&path).unwrap().contains(&seed_line));
}

#[test]
fn key_file_error_omits_the_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bad.key");
    fs::write(&path, "format_version = 1\nseed = \"abcdef012345\"\n").unwrap();
    let message = read_key_file(&path).unwrap_err().to_string();
    assert!(message.contains("not a key file") && !message.contains("abcdef"), "{message}");
}

#[test]
fn cluster_file_tolerates_byte_order_mark_and_crlf_and_is_validated() {
    let directory = tempfile::tempdir().unwrap();
    let (path, configuration) = (directory.path().join("cluster.toml"), build_configuration(4, 2));
    write_cluster_file(&path, &configuration).unwrap();
    let text = fs::read_to_string(&path).unwrap();

    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(read_cluster_file(&path).unwrap(), configuration);

    fs::write(&path, text.replace("max_faulty = 1", "max_faulty = 2")).unwrap();
    assert!(read_cluster_file(&path).unwrap_err().to_string().contains("at least 7 nodes"));
}
