//! Runs a writer's rare, slow operations on Tokio, and wakes the writer with the result.

use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::event_loop::TaskHandle;

/// Dropping it cancels the operation.
pub(super) struct Operation<T> {
    result: oneshot::Receiver<T>,
    _task: AbortOnDropHandle<()>,
}

impl<T: Send + 'static> Operation<T> {
    pub fn start(writer: &TaskHandle, future: impl Future<Output = T> + Send + 'static) -> Self {
        let (writer, (sender, result)) = (writer.clone(), oneshot::channel());
        let task = tokio::spawn(async move {
            sender.send(future.await).ok();
            writer.wake_task();
        });
        Self { result, _task: AbortOnDropHandle::new(task) }
    }

    /// Empties `slot` once its operation has a result.
    pub fn take_result(slot: &mut Option<Self>) -> Option<T> {
        slot.as_mut()?.result.try_recv().ok().inspect(|_| *slot = None)
    }
}
