//! One run of the binary.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Stdio;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use super::TIMEOUT;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_nuvale");

pub struct Invocation {
    command: Command,
    input: Vec<u8>,
}

pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Invocation {
    /// `arguments` is split at spaces.
    pub fn new(arguments: &str) -> Self {
        Self::from_executable(Path::new(EXECUTABLE), arguments)
    }

    pub fn from_executable(executable: &Path, arguments: &str) -> Self {
        let mut command = Command::new(executable);
        command.args(arguments.split_whitespace()).kill_on_drop(true);
        command.env_remove("NUVALE_CLUSTER").env_remove("NUVALE_KEY");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self { command, input: Vec::new() }
    }

    pub fn with_arguments(mut self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Self {
        self.command.args(arguments);
        self
    }

    pub fn with_path(self, option: &str, path: impl AsRef<Path>) -> Self {
        self.with_arguments([option.as_ref(), path.as_ref()])
    }

    pub fn with_variable(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    /// `None` removes a variable.
    pub fn with_variables(mut self, variables: &[(String, Option<String>)]) -> Self {
        for (name, value) in variables {
            self.command.env_remove(name).envs(value.iter().map(|value| (name, value)));
        }
        self
    }

    pub fn with_working_directory(mut self, path: &Path) -> Self {
        self.command.current_dir(path);
        self
    }

    pub fn with_stdout(mut self, stdout: impl Into<Stdio>) -> Self {
        self.command.stdout(stdout);
        self
    }

    pub fn with_stderr(mut self, stderr: impl Into<Stdio>) -> Self {
        self.command.stderr(stderr);
        self
    }

    pub fn with_input(self, input: impl Into<Vec<u8>>) -> Self {
        Self { input: input.into(), ..self }
    }

    pub fn spawn(&mut self) -> Child {
        self.command.spawn().unwrap()
    }

    pub async fn run(mut self) -> Outcome {
        let mut child = self.spawn();
        let (mut stdin, input) = (child.stdin.take().unwrap(), self.input);
        // A command that fails may exit before it has read its input.
        tokio::spawn(async move { stdin.write_all(&input).await.ok() });
        Outcome::collect(child).await
    }

    /// Expects exit code 0, and returns the lines of stdout as JSON.
    pub async fn read_json(self) -> Vec<Value> {
        self.run().await.expect_exit_code(0).parse_lines()
    }

    /// Expects `exit_code`, and `message` in stderr.
    pub async fn expect_error(self, exit_code: i32, message: &str) -> Outcome {
        let outcome = self.run().await.expect_exit_code(exit_code);
        assert!(outcome.stderr.contains(message), "{message:?} is not in {:?}", outcome.stderr);
        outcome
    }
}

impl Outcome {
    pub async fn collect(child: Child) -> Self {
        let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await;
        let output = output.expect("the command timed out").unwrap();
        Self {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    #[track_caller]
    pub fn expect_exit_code(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "stderr: {}", self.stderr);
        self
    }

    pub fn parse_lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

pub fn decode_payload(line: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(line["payload_base64"].as_str().unwrap()).unwrap()
}

/// The values of `field` in those of `lines` that have it.
pub fn get_numbers(lines: &[Value], field: &str) -> Vec<u64> {
    lines.iter().filter_map(|line| line[field].as_u64()).collect()
}
