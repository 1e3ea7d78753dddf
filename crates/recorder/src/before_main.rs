//! Notes the time before `main` runs, and changes a launcher's arguments and environment as [`crate::preload`] says.

use std::ffi::{CStr, CString, OsStr, OsString, c_char, c_int};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::preload::{keep_both, launcher};
use crate::{probe, sys};

/// When the process had loaded its libraries.
pub static LOADED_NS: AtomicU64 = AtomicU64::new(0);

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: unsafe extern "C" fn(c_int, *mut *const c_char, *mut *const c_char) = at_load;

/// The C library passes the arrays that `main` will get. Its own functions for the environment are
/// not used, since a shell replaces them with ones that do not work yet.
unsafe extern "C" fn at_load(
    _: c_int,
    arguments: *mut *const c_char,
    variables: *mut *const c_char,
) {
    LOADED_NS.store(sys::now_ns(), Relaxed);
    // SAFETY: both arrays end in a null pointer, and the process has one thread.
    unsafe {
        let Some((syntax, start)) = launcher(&read(arguments, 2)) else { return };
        let before = [arguments, variables].map(|array| read(array, usize::MAX));
        let [mut words, mut settings] = before.clone();
        let answers = |shared: &str| {
            probe::answers(shared) || {
                sys::warn(&format!("this launch is not recorded: {shared} does not answer"));
                false
            }
        };
        keep_both(syntax, &mut words[start..], &mut settings, answers);
        for ((array, old), new) in
            [arguments, variables].into_iter().zip(before).zip([words, settings])
        {
            for (at, (_, new)) in old.into_iter().zip(new).enumerate().filter(|it| it.1.0 != it.1.1)
            {
                _ = CString::new(new.into_vec()).map(|new| array.add(at).write(new.into_raw()));
            }
        }
    }
}

unsafe fn read(array: *const *const c_char, most: usize) -> Vec<OsString> {
    let words =
        (0..most).take_while(|_| !array.is_null()).map(|at| unsafe { array.add(at).read() });
    let word = |word| OsStr::from_bytes(unsafe { CStr::from_ptr(word) }.to_bytes()).to_owned();
    words.take_while(|word| !word.is_null()).map(word).collect()
}
