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
        let (sender, result) = oneshot::channel();
        let notifier = Notifier { sender: Some(sender), writer: writer.clone() };
        let task = tokio::spawn(async move { notifier.send_result(future.await) });
        Self { result, _task: AbortOnDropHandle::new(task) }
    }

    /// Empties `slot` once its operation has a result.
    pub fn take_result(slot: &mut Option<Self>) -> Option<T> {
        slot.as_mut()?.result.try_recv().ok().inspect(|_| *slot = None)
    }

    /// Whether [`Operation::take_result`] has found that the task ended without a result, as it does when
    /// its runtime shuts down.
    pub fn is_cancelled(slot: &Option<Self>) -> bool {
        slot.as_ref().is_some_and(|operation| operation.result.is_terminated())
    }
}

/// Wakes the writer when the task ends, with or without a result.
struct Notifier<T> {
    sender: Option<oneshot::Sender<T>>,
    writer: TaskHandle,
}

impl<T> Notifier<T> {
    fn send_result(mut self, result: T) {
        self.sender.take().map(|sender| sender.send(result));
    }
}

impl<T> Drop for Notifier<T> {
    fn drop(&mut self) {
        // The writer must find the channel closed.
        self.sender = None;
        self.writer.wake_task();
    }
}
