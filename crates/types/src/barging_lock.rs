//! Locks without poisoning for short critical sections that many threads enter.
//!
//! `parking_lot` hands a contended lock to a thread that is still asleep, and yields the core while it spins.
//! On a busy machine all other threads then wait until the scheduler has run that one. These locks go to
//! whichever thread is running. See `journal/append-budget.md`.

use std::sync::{Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

#[derive(Default)]
pub struct BargingMutex<T>(Mutex<T>);

impl<T> BargingMutex<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub struct BargingRwLock<T>(RwLock<T>);

impl<T> BargingRwLock<T> {
    pub fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}
