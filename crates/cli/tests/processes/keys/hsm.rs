//! `--key pkcs11:URI`, with SoftHSM.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::support::{Invocation, TestCluster, get_numbers};

const MODULE_PATH: &str = "/usr/lib/softhsm/libsofthsm2.so";
const PIN: &str = "pin-4711";

fn create_token(cluster: &TestCluster) {
    let (directory, settings_file) =
        (cluster.resolve_path("tokens"), cluster.resolve_path("softhsm.conf"));
    fs::create_dir(&directory).unwrap();
    fs::write(&settings_file, format!("directories.tokendir = {}", directory.display())).unwrap();
    nuvale_api::files::create_file(
        &cluster.resolve_path("pin"),
        0o600,
        format!("{PIN}\r\n").as_bytes(),
    )
    .unwrap();
    let mut command = Command::new("softhsm2-util");
    command.args([
        "--init-token",
        "--free",
        "--label",
        "bank",
        "--so-pin",
        "12345678",
        "--pin",
        PIN,
    ]);
    let output =
        command.env("SOFTHSM2_CONF", settings_file).output().expect("SoftHSM is installed");
    assert!(output.status.success(), "{output:?}");
}

fn format_uri(object: &str) -> String {
    format!("pkcs11:token=bank;object={object}?module-path={MODULE_PATH}&pin-source=file:pin")
}

fn invoke_with_uri(cluster: &TestCluster, uri: &str, arguments: &str) -> Invocation {
    (cluster.invoke_as_operator(&format!("{arguments} --key {uri}")))
        .with_variable("SOFTHSM2_CONF", cluster.resolve_path("softhsm.conf"))
        .with_variable("XDG_STATE_HOME", cluster.resolve_path("state"))
}

#[tokio::test]
async fn a_member_an_auditor_and_an_operator_work_with_keys_that_cannot_be_extracted() {
    let cluster = TestCluster::start(4).await;
    create_token(&cluster);
    let invoke =
        |role: &str, arguments: &str| invoke_with_uri(&cluster, &format_uri(role), arguments);
    for role in ["member", "auditor", "operator"] {
        let keygen = format!("keygen {role} --id 3");
        let part = invoke(role, &keygen).run().await.expect_exit_code(0).stdout;
        assert_eq!(invoke(role, &keygen).run().await.stdout, part, "a repetition replaced the key");
        fs::write(cluster.resolve_path(&format!("{role}.toml")), part).unwrap();
    }
    cluster
        .change_configuration("--rekey member.toml --add auditor.toml --rekey operator.toml")
        .await;

    let append = invoke("member", "append --timeout 60s --lines -").with_input("first\nsecond\n");
    let outcome = append.run().await.expect_exit_code(0);
    assert!(!outcome.stderr.contains("can be extracted"), "{}", outcome.stderr);
    assert_eq!(get_numbers(&outcome.parse_lines(), "member_id"), [3, 3]);
    cluster.verify_lines(&outcome.parse_lines()).await;
    assert!(fs::read_dir(cluster.resolve_path("state/nuvale")).unwrap().next().is_some());

    let propose = "configuration propose --timeout 60s --set-name 3=DEUTDEFF --output named.json";
    invoke("operator", propose).run().await.expect_exit_code(0);
    invoke("operator", "configuration sign named.json").run().await.expect_exit_code(0);
    for id in 0..2 {
        cluster
            .run_as_operator(&format!("configuration sign --key operators/{id}.key named.json"))
            .await;
    }
    invoke("operator", "configuration submit --timeout 60s named.json")
        .run()
        .await
        .expect_exit_code(0);
    invoke("auditor", "audit --timeout 60s").run().await.expect_exit_code(0);
}

#[tokio::test]
async fn each_unusable_uri_is_named_without_its_pin() {
    let cluster = TestCluster::create(4).await;
    create_token(&cluster);
    let uri = format_uri("key").replace("pin-source=file:pin", &format!("pin-value={PIN}"));
    invoke_with_uri(&cluster, &uri, "keygen member --id 9").run().await.expect_exit_code(0);
    for (old, new, exit_code, message) in [
        ("4711", "4711x", 2, "refused the PIN"),
        ("token=bank", "token=other", 3, "0 tokens match"),
        ("object=key", "object=other", 2, "0 private keys match"),
        ("libsofthsm2", "missing", 2, "cannot load the module-path"),
        ("object=", "label=", 2, "\"label\" is not an attribute"),
        ("&pin-value", ";pin-value", 2, "module-path contains pin-value="),
        ("&pin-value", "?pin-value", 2, "module-path contains pin-value="),
        ("&pin-value=", "%26pin:", 2, "cannot load the module-path"),
        ("&pin-value", "&pin-source", 2, "the file that pin-source names"),
        ("object=key", "object=key&pin=pin-4711", 2, "0 private keys match"),
        ("token=bank", "token=My bank", 2, "quote the whole"),
        ("pkcs11:", "'pkcs11:", 2, "without quotes"),
    ] {
        let outcome = invoke_with_uri(&cluster, &uri.replace(old, new), "read")
            .expect_error(exit_code, message)
            .await;
        assert!(!outcome.stderr.contains(PIN), "{}", outcome.stderr);
    }
    let keygen = invoke_with_uri(&cluster, &format!("'{uri}'"), "keygen member --id 9");
    keygen.expect_error(2, "without quotes").await;
    let help = Invocation::new("read --help").with_variable("NUVALE_KEY", &uri).run().await;
    assert!(!help.expect_exit_code(0).stdout.contains(PIN));
}

#[tokio::test]
async fn a_misplaced_uri_is_refused_without_its_pin() {
    for attribute in ["pin-value=", "pin=", "pin_value=", "pin-value%3D"] {
        let uri = format!("pkcs11:object=key?{attribute}{PIN}");
        for invocation in [
            Invocation::new("read").with_variable("NUVALE_CHECKPOINT_FILE", &uri),
            Invocation::new("read").with_variable("NUVALE_LOG_FORMAT", &uri),
            Invocation::new("verify").with_arguments([&uri]),
            Invocation::new("verify --").with_arguments([format!("--key={uri}")]),
        ] {
            let outcome = invocation.expect_error(2, "only --key and NUVALE_KEY may have").await;
            assert!(!outcome.stderr.contains(PIN), "{}", outcome.stderr);
        }
    }
}

#[tokio::test]
async fn a_key_file_that_others_can_read_is_reported() {
    let cluster = TestCluster::create(4).await;
    for (mode, is_reported) in [(0o600, false), (0o640, true), (0o604, true)] {
        fs::set_permissions(
            cluster.resolve_path("members/0.key"),
            fs::Permissions::from_mode(mode),
        )
        .unwrap();
        let stderr = cluster.invoke_as_member(0, "read --timeout 10ms").run().await.stderr;
        assert_eq!(stderr.contains("other users can read"), is_reported, "{stderr}");
    }
}
