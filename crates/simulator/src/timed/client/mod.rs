//! The load generator's processes, with the tasks of `nuvale-bench` and `nuvale-client`.

mod append_call;
mod channel;
mod duplicates;
mod generator;
mod hostile;
mod reads;
mod session;
mod writer;

pub use generator::Generator;
pub use session::Recorder;
