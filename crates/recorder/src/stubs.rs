//! The code that stands in for each of MPI's functions, and how a program comes to call it.
//!
//! A stub is not exported, since it would then take calls that are meant for any library with such
//! a name, and a program would take it as a sign that its MPI has the function. Instead MPI's own
//! symbols are pointed at the stubs as soon as MPI is loaded. So the linker binds every call as it
//! would without the recorder, and only those that it binds to MPI pass through here.

use std::collections::HashMap;
use std::ffi::CStr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, PoisonError};

use crate::entry::{Binding, Entry, enter};
use crate::table::{self, Family};
use crate::wire::mode;
use crate::{linker, sys};

/// An entry and its stub.
macro_rules! entry {
    ($(#[$linkage:meta])? $binding:ident ($name:ident, $mode:ident, $family:expr) $prefix:literal $stem:ident $suffix:literal) => {{
        #[allow(unused_imports, reason = "some rows call a function instead")]
        use Family::*;
        static ENTRY: Entry = Entry {
            symbol: concat!($prefix, stringify!($stem), $suffix, "\0"),
            name: concat!("MPI_", stringify!($name)),
            binding: Binding::$binding,
            family: $family,
            mode: mode::$mode,
            real: AtomicUsize::new(0),
            stub,
        };
        #[unsafe(naked)]
        $(#[$linkage])?
        unsafe extern "C" fn stub() {
            std::arch::naked_asm!("lea r11, [rip + {}]", "jmp {}", sym ENTRY, sym enter)
        }
        &ENTRY
    }};
}

/// A row is the C name, the Fortran name, the mode, `large` if it takes counts, and the family.
/// The rows' entries are the result.
macro_rules! functions {
    ($since:ident: $($name:ident $fortran:ident $mode:ident $($large:ident)? => $family:expr;)*) => {
        &[$(
            functions!(@$since $name $fortran ($name, $mode, $family)),
            functions!(@$($large)? $name $fortran ($name, $mode, $family)),
        )*]
    };
    (@mpi3 $name:ident $fortran:ident $row:tt) => {
        &[
            entry!(C $row "MPI_" $name ""),
            entry!(C $row "PMPI_" $name ""),
            entry!(Fortran $row "mpi_" $fortran "_"),
            entry!(Fortran $row "mpi_" $fortran "_f08_"),
        ]
    };
    // Open MPI 4 has persistent collectives as extensions.
    (@mpi4 $name:ident $fortran:ident $row:tt) => {
        &[
            entry!(C $row "MPI_" $name ""),
            entry!(C $row "PMPI_" $name ""),
            entry!(C $row "MPIX_" $name ""),
            entry!(C $row "PMPIX_" $name ""),
            entry!(Fortran $row "mpi_" $fortran "_"),
            entry!(Fortran $row "mpi_" $fortran "_f08_"),
        ]
    };
    (@large $name:ident $fortran:ident $row:tt) => {
        &[
            entry!(LargeCount $row "MPI_" $name "_c"),
            entry!(LargeCount $row "PMPI_" $name "_c"),
            entry!(LargeCount $row "MPIX_" $name "_c"),
            entry!(Fortran $row "mpi_" $fortran "_f08ts_"),
            entry!(Fortran $row "mpi_" $fortran "_f08ts_large_"),
        ]
    };
    (@$name:ident $fortran:ident $row:tt) => { &[] };
}

pub(crate) use {entry, functions};

/// The one exported function, so that a script can mark steps without finding its MPI's library.
/// MPI's own does nothing, so a call that is not passed on is not changed.
#[used]
static MARKS: &Entry = entry!(
    #[unsafe(export_name = "MPI_Pcontrol")]
    C (Pcontrol, BLOCKING, Pcontrol) "MPI_" Pcontrol ""
);

/// An address in the C library of the MPI that is intercepted.
static LIBRARY: AtomicUsize = AtomicUsize::new(0);
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

/// One of MPI's bindings. Each may be a library of its own.
struct Interface {
    /// Names of which a real MPI has one, and the stubs of a serial library none.
    signs: &'static [&'static CStr],
    init: &'static CStr,
    has: fn(&Entry) -> bool,
}

const INTERFACES: [Interface; 3] = [
    Interface {
        signs: &[c"PMPI_Get_library_version"],
        init: c"MPI_Init",
        has: |entry| entry.binding != Binding::Fortran,
    },
    Interface {
        signs: &[c"pmpi_get_library_version_"],
        init: c"mpi_init_",
        has: |entry| entry.binding == Binding::Fortran && !entry.symbol.contains("_f08"),
    },
    Interface {
        signs: &[c"pmpi_init_f08_", c"pmpir_init_f08_"],
        init: c"mpi_init_f08_",
        has: |entry| entry.symbol.contains("_f08"),
    },
];

impl Interface {
    /// Stands in for the first library that has this interface, and returns an address in it. None
    /// if there is none, or if this or another copy of the recorder stands in for one already.
    fn intercept(&self) -> Option<usize> {
        let libraries = Vec::from_iter(self.signs.iter().flat_map(|it| linker::definitions(it)));
        let is_taken = |&library| linker::lookup(library, self.init).is_some_and(|init| init.1);
        let &library = libraries.first().filter(|_| !libraries.iter().any(is_taken))?;
        let entries = table::MPI_3.iter().chain(table::MPI_4).copied().flatten().copied();
        let entries = entries.filter(|entry| (self.has)(entry));
        let entries: HashMap<_, _> = entries.map(|it| (it.symbol.as_bytes(), it)).collect();
        // SAFETY: a stub passes its arguments on to the function that it replaces.
        let is_whole = unsafe {
            linker::redirect(library, |symbol, real| {
                let entry = entries.get(symbol.to_bytes_with_nul())?;
                entry.real.store(real, Relaxed);
                Some(entry.stub as usize)
            })
        };
        if !is_whole && !HAS_FAILED.swap(true, Relaxed) {
            sys::warn("the system does not let the recorder intercept MPI's functions");
        }
        Some(library)
    }
}

/// Whether every call into MPI passes through a stub.
pub fn are_complete() -> bool {
    !HAS_FAILED.load(Relaxed)
}

/// One of the intercepted MPI's functions, or 0.
pub fn function(name: &CStr) -> usize {
    linker::lookup(LIBRARY.load(Relaxed), name).map_or(0, |(address, _)| address)
}

/// The start-up code of every library calls a function of this name if there is one, for gprof. That
/// is after all that is loaded with it has been linked, and before its constructors or its loader
/// can call MPI or keep an address of MPI's.
#[unsafe(export_name = "__gmon_start__")]
extern "C" fn after_load() {
    intercept_new();
}

fn intercept_new() {
    static SEEN: Mutex<u64> = Mutex::new(0);
    let loads = linker::loads();
    let mut seen = SEEN.lock().unwrap_or_else(PoisonError::into_inner);
    if std::mem::replace(&mut *seen, loads) != loads
        && let [Some(library), ..] = INTERFACES.each_ref().map(Interface::intercept)
    {
        LIBRARY.store(library, Relaxed);
    }
}

/// For a program that is built for gprof, and so has that function itself.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = {
    extern "C" fn at_load() {
        // Or the compiler would merge it with the function whose name the program takes.
        std::hint::black_box(intercept_new as fn())();
    }
    at_load
};

/// AddressSanitizer ends a program if another library is loaded before its own. That guards against
/// one that replaces the C library's functions, which this does not.
#[unsafe(export_name = "__asan_default_options")]
extern "C" fn sanitizer_options() -> *const std::ffi::c_char {
    c"verify_asan_link_order=0".as_ptr()
}
