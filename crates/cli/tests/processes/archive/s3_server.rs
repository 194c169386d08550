//! A MinIO server on loopback.

use std::path::PathBuf;
use std::process::Stdio;
use std::{env, fs};

use nuvale_testkit::local_cluster::PortReservation;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, RetryConfig};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::support::wait_until;

pub const BUCKET: &str = "ledger";
pub const SECRET_KEY: &str = "test-secret-key";
const ACCESS_KEY: &str = "test-access-key";

pub struct S3Server {
    process: Option<Child>,
    executable: PathBuf,
    directory: TempDir,
    ports: PortReservation,
}

impl S3Server {
    /// Returns `None`, and says so, if `minio` is not on the `PATH`.
    pub async fn start() -> Option<Self> {
        let search_path = env::var_os("PATH").unwrap_or_default();
        let mut candidates = env::split_paths(&search_path).map(|path| path.join("minio"));
        let Some(executable) = candidates.find(|path| path.is_file()) else {
            let test_name = std::thread::current().name().unwrap_or_default().to_owned();
            let line = format!("skipped {test_name}: it needs `minio` on the PATH\n");
            // The test harness would capture the output of `eprintln!`.
            std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).unwrap();
            return None;
        };
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::acquire(1));
        fs::create_dir_all(directory.path().join("data").join(BUCKET)).unwrap();
        let mut server = Self { process: None, executable, directory, ports: ports.unwrap() };
        server.restart().await;
        Some(server)
    }

    pub fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.base_port)
    }

    pub async fn kill(&mut self) {
        self.process.take().unwrap().kill().await.unwrap();
    }

    pub async fn restart(&mut self) {
        let mut command = Command::new(&self.executable);
        command.args(["server", "--quiet", "--address", &self.get_address(), "data"]);
        command.env_clear().env("HOME", self.directory.path()).envs([
            ("MINIO_ROOT_USER", ACCESS_KEY),
            ("MINIO_ROOT_PASSWORD", SECRET_KEY),
            ("MINIO_BROWSER", "off"),
            ("MINIO_UPDATE", "off"),
        ]);
        command.current_dir(self.directory.path()).stdout(Stdio::null()).stderr(Stdio::null());
        self.process = Some(command.kill_on_drop(true).spawn().unwrap());
        let client = self.build_client();
        wait_until("MinIO serves", async || client.list_with_delimiter(None).await.is_ok()).await;
    }

    pub fn build_client(&self) -> AmazonS3 {
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", self.get_address()))
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY)
            .with_secret_access_key(SECRET_KEY);
        builder.with_retry(RetryConfig { max_retries: 0, ..Default::default() }).build().unwrap()
    }

    /// Removes every inherited `AWS_` variable, so that no process addresses another server.
    pub fn list_variables(&self) -> Vec<(String, Option<String>)> {
        let inherited = env::vars().filter(|(name, _)| name.starts_with("AWS_"));
        let own = [
            ("AWS_ENDPOINT_URL", format!("http://{}", self.get_address())),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
            ("NO_PROXY", "127.0.0.1".into()),
        ];
        let own = own.map(|(name, value)| (name.into(), Some(value)));
        inherited.map(|(name, _)| (name, None)).chain(own).collect()
    }
}
