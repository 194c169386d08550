//! A vendor's PKCS #11 library. Its initialization belongs to the process, not to one key.
//!
//! A call into the library can block forever, so each runs on a thread of its own, which nobody joins.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, Rv, RvError};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki_sys::{CK_FUNCTION_LIST, CK_RV, CK_SLOT_ID, CK_TOKEN_INFO, CKF_CLOCK_ON_TOKEN};
use nuvale_api::process_local::ProcessLocal;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::{SIGNATURE_TIMEOUT, SignerError};

/// The wait for running calls before a new initialization. New calls wait meanwhile.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A forked child has its own, because it has none of the threads that hold these locks.
#[derive(Default)]
struct ProcessState {
    /// Each thread that calls a library holds it for reading.
    call_lock: RwLock<()>,
    is_exiting: AtomicBool,
    /// By the address of the function list, which is the same for every path of one library.
    modules: Mutex<HashMap<usize, &'static Module>>,
}

fn get_process_state() -> &'static ProcessState {
    static STATE: ProcessLocal<ProcessState> = ProcessLocal::new();
    STATE.get_value()
}

/// Returns whether the library at `address` is recorded already, which only an ancestor can have done.
fn record_loaded_library(address: usize) -> bool {
    static ADDRESSES: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());
    // A fork can copy the lock in its locked state.
    ADDRESSES.try_lock_for(DRAIN_TIMEOUT).is_none_or(|mut addresses| !addresses.insert(address))
}

/// Refuses new calls of PKCS #11 libraries, and waits up to [`SIGNATURE_TIMEOUT`] for the running ones.
/// C's `exit` runs it, because a library's destructors would crash a thread that is inside the library.
pub extern "C" fn stop_token_calls() {
    let state = get_process_state();
    if !state.is_exiting.swap(true, Ordering::SeqCst) {
        drop(state.call_lock.try_write_for(SIGNATURE_TIMEOUT));
    }
}

thread_local! {
    /// Whether this thread holds `call_lock` for reading. A library may fork in a call.
    static IS_CALL_THREAD: Cell<bool> = const { Cell::new(false) };
    /// Set while this thread forks. It has no guard if the wait has timed out.
    static FORK_GUARD: RefCell<Option<Option<RwLockWriteGuard<'static, ()>>>> = const { RefCell::new(None) };
}

/// Waits up to [`SIGNATURE_TIMEOUT`] for the running calls, because a child would inherit the library's
/// locks without the threads that hold them.
extern "C" fn pause_calls_for_fork() {
    let lock_calls = || get_process_state().call_lock.try_write_for(SIGNATURE_TIMEOUT);
    if !IS_CALL_THREAD.get() {
        FORK_GUARD.try_with(|guard| _ = guard.borrow_mut().get_or_insert_with(lock_calls)).ok();
    }
}

extern "C" fn resume_calls_in_parent() {
    FORK_GUARD.try_with(RefCell::take).ok();
}

/// The child has a `call_lock` of its own, and none of the threads that wait for this one.
extern "C" fn forget_fork_guard() {
    std::mem::forget(FORK_GUARD.try_with(RefCell::take));
}

#[expect(unsafe_code)]
fn register_fork_handlers() {
    // SAFETY: The handlers are plain functions without preconditions.
    unsafe {
        libc::pthread_atfork(
            Some(pause_calls_for_fork),
            Some(resume_calls_in_parent),
            Some(forget_fork_guard),
        )
    };
}

/// At an exit and before a fork, handlers run in reverse order. So these precede those that the library has registered.
#[expect(unsafe_code)]
fn register_process_handlers() {
    register_fork_handlers();
    // SAFETY: The handler is a plain function without preconditions.
    unsafe { libc::atexit(stop_token_calls) };
}

/// Drops `call` without running it once the process is exiting.
pub(crate) fn spawn_call(call: impl FnOnce() + Send + 'static) -> Result<(), SignerError> {
    // A fork may precede the end of the library's initialization.
    static HAS_FORK_HANDLERS: AtomicBool = AtomicBool::new(false);
    if !HAS_FORK_HANDLERS.swap(true, Ordering::Relaxed) {
        register_fork_handlers();
    }
    let run_call = || {
        IS_CALL_THREAD.set(true);
        let state = get_process_state();
        let _call = state.call_lock.read();
        if !state.is_exiting.load(Ordering::SeqCst) {
            call();
        }
    };
    let result = std::thread::Builder::new().name("nuvale-pkcs11".into()).spawn(run_call);
    result.map(drop).map_err(|error| SignerError::Failed(format!("cannot start a thread: {error}")))
}

pub(crate) fn convert_error(error: Error) -> SignerError {
    SignerError::Failed(match error {
        Error::Pkcs11(code, function) => format!("C_{function:?} returned {code:?}"),
        error => error.to_string(),
    })
}

/// Counts the initializations of a library. A session is valid only in the generation that has opened it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Generation(u64);

#[derive(Default)]
struct Initialization {
    generation: Generation,
    /// False if other code of the process has initialized the library, and so may be calling it.
    is_owned: bool,
}

type GetTokenInfo = unsafe extern "C" fn(CK_SLOT_ID, *mut CK_TOKEN_INFO) -> CK_RV;

/// It is never unloaded.
pub(crate) struct Module {
    pub library: Pkcs11,
    get_token_info: GetTokenInfo,
    /// Each call holds it for reading, because `C_Finalize` must not overlap another call.
    initialization: RwLock<Initialization>,
    first_signature: Once,
}

impl Module {
    /// The error omits `path`, which has the PIN if the URI is mistyped.
    pub fn load(path: &str) -> Result<&'static Self, SignerError> {
        let (address, module) = Self::open_library(Path::new(path)).map_err(|error| {
            let cause = error.to_string().replace(path, "the library");
            SignerError::InvalidKey(format!("cannot load the module-path: {cause}"))
        })?;
        let state = get_process_state();
        let (module, mut initialization) = match state.modules.lock().entry(address) {
            Entry::Occupied(entry) => return Ok(entry.get()),
            Entry::Vacant(entry) => {
                let module = *entry.insert(Box::leak(Box::new(module)));
                (module, module.initialization.write())
            }
        };
        // PKCS #11 requires a forked child to initialize the library for itself.
        initialization.is_owned = record_loaded_library(address);
        let result = module.initialize_library(&mut initialization);
        register_process_handlers();
        result.map(|()| module)
    }

    #[expect(unsafe_code)]
    fn open_library(path: &Path) -> Result<(usize, Self), Error> {
        let library = Pkcs11::new(path)?;
        let mut address: *mut CK_FUNCTION_LIST = std::ptr::null_mut();
        // SAFETY: `library` keeps the library loaded, and so its function list valid.
        let functions = unsafe {
            let symbols = cryptoki_sys::Pkcs11::new(path).map_err(Error::LibraryLoading)?;
            let get_function_list = symbols.C_GetFunctionList.map_err(Error::LibraryLoading)?;
            Rv::from(get_function_list(&mut address)).into_result(Function::GetFunctionList)?;
            address.as_ref().ok_or(Error::NullFunctionPointer)?
        };
        let get_token_info = functions.C_GetTokenInfo.ok_or(Error::NullFunctionPointer)?;
        let (initialization, first_signature) = (RwLock::default(), Once::new());
        Ok((address.addr(), Self { library, get_token_info, initialization, first_signature }))
    }

    /// Finalizes the library first, if it is initialized and no other code uses it.
    fn initialize_library(&self, state: &mut Initialization) -> Result<(), SignerError> {
        let initialize =
            || self.library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
        let is_initialized = |result: &Result<(), Error>| {
            matches!(result, Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)))
        };
        let mut result = initialize();
        if is_initialized(&result) && state.is_owned {
            self.library.clone().finalize().ok();
            result = initialize();
        }
        if is_initialized(&result) {
            return Ok(());
        }
        *state = Initialization {
            generation: Generation(state.generation.0 + 1),
            is_owned: result.is_ok(),
        };
        result.map_err(convert_error)
    }

    pub fn run_call<T>(&self, call: impl FnOnce(Generation) -> T) -> T {
        let initialization = self.initialization.read();
        call(initialization.generation)
    }

    /// Repeats a failed `call` after a new initialization, if `needs_initialization` agrees. Many libraries
    /// find a token, or reconnect to it, only then.
    pub fn run_call_with_recovery<T>(
        &self,
        call: impl Fn(Generation) -> Result<T, SignerError>,
        needs_initialization: impl FnOnce(&SignerError) -> bool,
    ) -> Result<T, SignerError> {
        let (failed_generation, error) = match self.run_call(|it| (it, call(it))) {
            (generation, Err(error)) => (generation, error),
            (_, result) => return result,
        };
        if needs_initialization(&error) {
            let mut state = self.initialization.try_write_for(DRAIN_TIMEOUT).ok_or(error)?;
            if state.generation == failed_generation {
                self.initialize_library(&mut state)?;
            }
            drop(state);
            return self.run_call(call);
        }
        Err(error)
    }

    /// A library may register further exit handlers when it first signs.
    pub fn record_signature(&self) {
        self.first_signature.call_once(register_process_handlers);
    }

    /// Unlike [`Pkcs11::get_token_info`], it accepts a token whose clock has no valid time.
    #[expect(unsafe_code)]
    pub fn read_token_info(&self, slot: Slot) -> Result<TokenInfo, Error> {
        let mut info = CK_TOKEN_INFO::default();
        // SAFETY: The library stays loaded, and `info` has the type that the function fills.
        let code = unsafe { (self.get_token_info)(slot.into(), &mut info) };
        Rv::from(code).into_result(Function::GetTokenInfo)?;
        info.flags &= !CKF_CLOCK_ON_TOKEN;
        info.try_into()
    }
}
