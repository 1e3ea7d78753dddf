//! Reads the frames of a Python program, through the stable interface of CPython 3.9 and later.
//!
//! mpi4py gives the interpreter's lock up around a call. A few more microseconds there let a busy
//! thread take it, which then keeps it for a switch interval of 5 ms. So after a long compute block,
//! the recorder does its slow work before mpi4py lets go. Only after a long call does it take the lock.
//! It runs none of the program's code: the garbage collector is held off meanwhile.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fmt::Write;
use std::ptr::null_mut;
use std::sync::{Once, OnceLock};

use crate::call::Scratch;
use crate::{entry, linker, session};

const MOST_FRAMES: usize = 16;

type Object = *mut c_void;

/// `F` must be the function's own type.
unsafe fn function<F>(name: &CStr) -> Option<F> {
    const GLOBAL_SCOPE: isize = 0;
    let address = linker::ask(GLOBAL_SCOPE, name);
    (address != 0).then(|| unsafe { std::mem::transmute_copy(&address) })
}

pub struct Python {
    is_initialized: unsafe extern "C" fn() -> c_int,
    this_thread: unsafe extern "C" fn() -> Object,
    lock: unsafe extern "C" fn() -> c_int,
    unlock: unsafe extern "C" fn(c_int),
    has_lock: unsafe extern "C" fn() -> c_int,
    give_up_lock: unsafe extern "C" fn() -> Object,
    take_error: unsafe extern "C" fn(&mut Object, &mut Object, &mut Object),
    restore_error: unsafe extern "C" fn(Object, Object, Object),
    top_frame: unsafe extern "C" fn(Object) -> Object,
    outer_frame: unsafe extern "C" fn(Object) -> Object,
    code: unsafe extern "C" fn(Object) -> Object,
    line: unsafe extern "C" fn(Object) -> c_int,
    attribute: unsafe extern "C" fn(Object, *const c_char) -> Object,
    as_text: unsafe extern "C" fn(Object) -> *const c_char,
    release: unsafe extern "C" fn(Object),
    /// Python 3.9 lacks these, and makes no object here that could set its collector off.
    disable_collector: Option<unsafe extern "C" fn() -> c_int>,
    enable_collector: Option<unsafe extern "C" fn() -> c_int>,
}

impl Python {
    pub fn get() -> Option<&'static Self> {
        static PYTHON: OnceLock<Option<Python>> = OnceLock::new();
        // SAFETY: the types are those of Python's headers.
        let find = || unsafe {
            Some(Self {
                is_initialized: function(c"Py_IsInitialized")?,
                this_thread: function(c"PyGILState_GetThisThreadState")?,
                lock: function(c"PyGILState_Ensure")?,
                unlock: function(c"PyGILState_Release")?,
                has_lock: function(c"PyGILState_Check")?,
                give_up_lock: function(c"PyEval_SaveThread")?,
                take_error: function(c"PyErr_Fetch")?,
                restore_error: function(c"PyErr_Restore")?,
                top_frame: function(c"PyThreadState_GetFrame")?,
                outer_frame: function(c"PyFrame_GetBack")?,
                code: function(c"PyFrame_GetCode")?,
                line: function(c"PyFrame_GetLineNumber")?,
                attribute: function(c"PyObject_GetAttrString")?,
                as_text: function(c"PyUnicode_AsUTF8")?,
                release: function(c"Py_DecRef")?,
                disable_collector: function(c"PyGC_Disable"),
                enable_collector: function(c"PyGC_Enable"),
            })
        };
        PYTHON.get_or_init(find).as_ref()
    }

    /// Has mpi4py, which holds the address `caller`, say whenever it is about to give the lock up.
    pub fn follow_lock(&self, caller: usize) {
        static FOLLOWED: Once = Once::new();
        unsafe extern "C" fn give_up_lock() -> Object {
            entry::between_calls(Scratch::prepare_for_python_call);
            // SAFETY: this is the call that mpi4py meant to make.
            Python::get().map_or(null_mut(), |python| unsafe { (python.give_up_lock)() })
        }
        let (real, ours) = (self.give_up_lock as usize, give_up_lock as *const () as usize);
        // SAFETY: the two have one type.
        FOLLOWED.call_once(|| unsafe { linker::redirect_calls_of(caller, real, ours) });
    }

    pub fn has_lock(&self) -> bool {
        // SAFETY: any thread may ask at any time.
        unsafe { (self.has_lock)() != 0 }
    }

    /// The number of this thread's stack of frames. The thread must hold the interpreter's lock, or be
    /// free to take it.
    pub unsafe fn stack(&self) -> Option<u16> {
        unsafe {
            let thread = ((self.is_initialized)() != 0).then(|| (self.this_thread)());
            let thread = thread.filter(|thread| !thread.is_null())?;
            let (held, [mut kind, mut error, mut traceback]) = ((self.lock)(), [null_mut(); 3]);
            (self.take_error)(&mut kind, &mut error, &mut traceback);
            let collected = self.disable_collector.is_some_and(|disable| disable() != 0);
            let (mut text, mut frame) = (String::new(), (self.top_frame)(thread));
            for _ in 0..MOST_FRAMES {
                if frame.is_null() {
                    break;
                }
                let (code, outer) = ((self.code)(frame), (self.outer_frame)(frame));
                let [name, file] = [c"co_name", c"co_filename"].map(|it| self.text_of(code, it));
                let _ = writeln!(text, "{}\t{name}\t{file}", (self.line)(frame).max(0));
                (self.release)(code);
                (self.release)(std::mem::replace(&mut frame, outer));
            }
            (self.release)(frame);
            self.enable_collector.filter(|_| collected).map(|enable| enable());
            (self.restore_error)(kind, error, traceback);
            let number = session::stack(text);
            (self.unlock)(held);
            Some(number)
        }
    }

    unsafe fn text_of(&self, object: Object, attribute: &CStr) -> String {
        unsafe {
            let value = (self.attribute)(object, attribute.as_ptr());
            let text = (!value.is_null()).then(|| (self.as_text)(value)).filter(|it| !it.is_null());
            let text = text.map_or("?".into(), |text| {
                CStr::from_ptr(text).to_string_lossy().replace(['\t', '\n'], " ")
            });
            (self.release)(value);
            text
        }
    }
}
