//! Writers that outlive the runtime that opened their stream.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use nuvale_client::{AppendError, Completion, Error, Rejection, StreamOptions, StreamWriter};
use tokio::runtime::{Builder, Runtime};

use crate::mock::{MockCluster, STREAM};

fn build_runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

/// Returns the runtime of the mock nodes, and a writer whose own runtime has shut down.
fn open_writer_without_runtime(options: StreamOptions) -> (Runtime, StreamWriter) {
    let (runtime, opening_runtime) = (build_runtime(), build_runtime());
    let client = runtime.block_on(MockCluster::start()).build_client();
    let writer = opening_runtime.block_on(client.open_stream(STREAM.stream_id, options)).unwrap();
    (runtime, writer)
}

#[test]
fn a_writer_that_outlives_its_runtime_reports_the_shutdown() {
    // The first entry then needs a query, so it is not sent even if the call has opened.
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let (runtime, writer) = open_writer_without_runtime(options);
    for _ in 0..2 {
        let result = runtime.block_on(writer.append("entry".into()));
        let Err(AppendError::Unknown(Error::UnconfirmedRepeat(cause))) = result else {
            panic!("an entry that may be a repeat has the outcome {result:?}");
        };
        assert!(matches!(*cause, Error::Shutdown), "{cause:?}");
    }
}

#[test]
fn an_entry_behind_a_chain_gets_an_outcome_after_the_shutdown() {
    let (sender, receiver) = mpsc::channel();
    let on_completion = Arc::new(move |completions: &[Completion]| {
        completions.iter().for_each(|completion| sender.send(completion.result.clone()).unwrap());
    });
    let options = StreamOptions { on_completion: Some(on_completion), ..Default::default() };
    let (_runtime, writer) = open_writer_without_runtime(options);
    let chain = writer.start_chain();
    let result = writer.append_tagged("entry".into(), 0);
    drop((chain, writer));
    let error = result.err().unwrap_or_else(|| {
        receiver.recv_timeout(Duration::from_secs(60)).expect("an outcome").unwrap_err()
    });
    assert!(
        matches!(error, AppendError::Rejected(Rejection::NotSent(Error::Shutdown))),
        "{error:?}"
    );
}
