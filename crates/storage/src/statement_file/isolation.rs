//! Runs redb's writes where a panic cannot abort the process.
//!
//! redb verifies its checksums only in a check of the whole file, and may panic on a damaged page. If a
//! write unwinds, a destructor can panic again on a poisoned lock, which aborts. So each write has a thread
//! of its own, which the panic hook blocks forever. That leaks the thread and the open database.
//!
//! A write also recurses without end if damage has made a page its own ancestor, in any of redb's trees.
//! Each level reads a page, so the backend fails that read before the stack overflows.

use std::cell::Cell;
use std::ops::Deref;
use std::sync::mpsc;
use std::{io, panic, ptr, thread};

const STACK_BYTES: usize = 4 << 20;
/// Far more than a write to an intact tree uses.
const MAX_USED_STACK_BYTES: usize = STACK_BYTES / 2;

thread_local!(static REPORT_PANIC: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) });
thread_local!(static STACK_START: Cell<Option<usize>> = const { Cell::new(None) });

#[inline(never)]
fn get_stack_address() -> usize {
    let variable = 0_u8;
    ptr::from_ref(std::hint::black_box(&variable)).addr()
}

/// Fails with `InvalidData` if the write of this thread has used more than `MAX_USED_STACK_BYTES`.
pub(super) fn check_stack_depth() -> io::Result<()> {
    match STACK_START.get() {
        Some(start) if start.abs_diff(get_stack_address()) > MAX_USED_STACK_BYTES => {
            Err(io::Error::new(io::ErrorKind::InvalidData, "a page is its own ancestor"))
        }
        _ => Ok(()),
    }
}

/// A value that is created, changed and dropped on such threads.
pub(super) struct Isolated<T: Send + 'static>(Option<T>);

impl<T: Send + 'static> Isolated<T> {
    pub fn create(
        create: impl FnOnce() -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<Self, redb::Error> {
        run_without_unwinding(create).map(Some).map(Self)
    }

    /// After an error, `self` may only be dropped.
    pub fn update_value(
        &mut self,
        update: impl FnOnce(&mut T) -> Result<(), redb::Error> + Send + 'static,
    ) -> Result<(), redb::Error> {
        let mut value = self.0.take().expect("no update has failed");
        *self = Self::create(move || update(&mut value).map(|()| value))?;
        Ok(())
    }
}

impl<T: Send + 'static> Deref for Isolated<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("no update has failed")
    }
}

/// A database commits when it closes. The next write meets any damage again.
impl<T: Send + 'static> Drop for Isolated<T> {
    fn drop(&mut self) {
        if let Some(value) = self.0.take() {
            let drop_value = move || {
                drop(value);
                Ok(())
            };
            run_without_unwinding(drop_value).ok();
        }
    }
}

pub(super) fn build_panic_error() -> redb::Error {
    redb::Error::Corrupted("a page is invalid".to_owned())
}

fn run_without_unwinding<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, redb::Error> + Send + 'static,
) -> Result<T, redb::Error> {
    let (sender, result) = mpsc::channel();
    thread::Builder::new().name("statement-write".into()).stack_size(STACK_BYTES).spawn(
        move || {
            STACK_START.set(Some(get_stack_address()));
            let panic_sender = sender.clone();
            REPORT_PANIC
                .set(Some(Box::new(move || drop(panic_sender.send(Err(build_panic_error()))))));
            drop(sender.send(operation()));
        },
    )?;
    result.recv().unwrap_or_else(|_| Err(build_panic_error()))
}

/// Extends the panic hook, which the process must not replace afterwards: a blocked thread holds its lock.
pub fn install_statement_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        previous_hook(information);
        if let Ok(Some(report_panic)) = REPORT_PANIC.try_with(Cell::take) {
            report_panic();
            loop {
                thread::park();
            }
        }
    }));
}
