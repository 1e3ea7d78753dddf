//! The code that stands in for each of MPI's functions, and how a program comes to call it.
//!
//! A stub is not exported, since it would then take calls that are meant for any library with such
//! a name, and a program would take it as a sign that its MPI has the function. Instead MPI's own
//! symbols are pointed at the stubs as soon as MPI is loaded. So the linker binds every call as it
//! would without the recorder, and only those that it binds to MPI pass through here.
//! The same goes for a profiling tool in front of MPI, so that a call is recorded as the program made it.

use std::collections::HashMap;
use std::ffi::CStr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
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
            real: [const { AtomicUsize::new(0) }; $crate::stubs::LAYERS],
            stub,
        };
        #[unsafe(naked)]
        $(#[$linkage])?
        unsafe extern "C" fn stub() {
            std::arch::naked_asm!(
                "2:",
                ".irp layer, 0, 1, 2, 3",
                r".org 2b + {bytes} * \layer, 0xcc",
                r"mov r10b, \layer",
                "lea r11, [rip + {entry}]",
                "jmp {enter}",
                ".endr",
                bytes = const $crate::stubs::WAY_IN_BYTES,
                entry = sym ENTRY,
                enter = sym enter,
            )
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

/// They show which communicator a profiling tool takes for the world.
static PLACES: [&Entry; 2] = [
    entry!(C (Comm_rank, BLOCKING, Place) "PMPI_" Comm_rank ""),
    entry!(C (Comm_size, BLOCKING, Place) "PMPI_" Comm_size ""),
];

/// How many libraries of one binding can be intercepted at once. A stub has a way in for each.
pub const LAYERS: usize = 4;
pub const WAY_IN_BYTES: usize = 16;

static HAS_FAILED: AtomicBool = AtomicBool::new(false);
/// The intercepted libraries, by interface and layer.
static TAKEN: Mutex<[[Option<Taken>; LAYERS]; 3]> = Mutex::new([[None; LAYERS]; 3]);
/// A bit for each layer of the C interface: those that are a whole MPI, and those that started this one.
static WHOLE: AtomicU8 = AtomicU8::new(0);
static STARTED: AtomicU8 = AtomicU8::new(0);

#[derive(Clone, Copy)]
struct Taken {
    /// An address in it.
    library: usize,
    /// One of its replaced functions.
    witness: &'static CStr,
}

impl Taken {
    fn is_loaded(&self) -> bool {
        linker::lookup(self.library, self.witness).is_some_and(|(_, is_replaced)| is_replaced)
    }
}

/// One of MPI's bindings. Each may be a library of its own.
struct Interface {
    /// Names of which a real MPI has one, and the stubs of a serial library none.
    signs: &'static [&'static CStr],
    finalize: &'static CStr,
    has: fn(&Entry) -> bool,
}

const INTERFACES: [Interface; 3] = [
    Interface {
        signs: &[c"PMPI_Get_library_version"],
        finalize: c"MPI_Finalize",
        has: |entry| entry.binding != Binding::Fortran,
    },
    Interface {
        signs: &[c"pmpi_get_library_version_"],
        finalize: c"mpi_finalize_",
        has: |entry| entry.binding == Binding::Fortran && !entry.symbol.contains("_f08"),
    },
    Interface {
        signs: &[c"pmpi_init_f08_", c"pmpir_init_f08_"],
        finalize: c"mpi_finalize_f08_",
        has: |entry| entry.symbol.contains("_f08"),
    },
];

impl Interface {
    /// Stands in for every MPI that has this interface, since any may be the one that is started, and
    /// for the profiling tools in front of them, whose own work is not the program's.
    fn intercept(&self, layers: &mut [Option<Taken>; LAYERS]) {
        layers.iter_mut().for_each(|layer| *layer = layer.filter(Taken::is_loaded));
        let mpis = self.signs.iter().flat_map(|sign| linker::definitions(sign));
        let is_tool = |&library: &usize| linker::imports(library, &[b"PMPI_", b"pmpi_"]);
        let tools = std::iter::once_with(|| linker::definitions(self.finalize)).flatten();
        for library in mpis.chain(tools.filter(is_tool)) {
            if layers.iter().flatten().all(|it| it.library != library)
                && let Some(layer) = layers.iter().position(Option::is_none)
            {
                layers[layer] = self.take(library, layer);
            }
        }
    }

    /// None if it has no function left that this or another copy of the recorder has not replaced.
    fn take(&self, library: usize, layer: usize) -> Option<Taken> {
        let entries = table::MPI_3.iter().chain(table::MPI_4).copied().flatten().copied();
        let entries = entries.chain(PLACES).filter(|entry| (self.has)(entry));
        let entries: HashMap<_, _> = entries.map(|it| (it.symbol.as_bytes(), it)).collect();
        let mut witness = None;
        // SAFETY: a stub passes its arguments on to the function that it replaces.
        let is_whole = unsafe {
            linker::redirect(library, |symbol, real| {
                let entry = entries.get(symbol.to_bytes_with_nul())?;
                entry.real[layer].store(real, Relaxed);
                witness = CStr::from_bytes_with_nul(entry.symbol.as_bytes()).ok();
                Some(entry.stub as usize + layer * WAY_IN_BYTES)
            })
        };
        if !is_whole && !HAS_FAILED.swap(true, Relaxed) {
            sys::warn("the system does not let the recorder intercept MPI's functions");
        }
        witness.map(|witness| Taken { library, witness })
    }
}

/// Whether every call into MPI passes through a stub.
pub fn are_complete() -> bool {
    !HAS_FAILED.load(Relaxed)
}

/// Notes that `MPI_Init` passes through a layer. The outermost call names a new MPI.
pub fn starts(layer: usize, is_outermost: bool) {
    let earlier = if is_outermost { 0 } else { STARTED.load(Relaxed) };
    STARTED.store(earlier | 1 << layer, Relaxed);
}

/// Whether a layer of the C interface is an MPI other than the one that was started.
#[inline]
pub fn is_other_mpi(layer: usize) -> bool {
    (WHOLE.load(Relaxed) & !STARTED.load(Relaxed)) >> layer & 1 != 0
}

/// Whether a layer of the C interface is a profiling tool.
pub fn is_tool(layer: usize) -> bool {
    WHOLE.load(Relaxed) >> layer & 1 == 0
}

/// One of the started MPI's functions, or 0.
pub fn function(name: &CStr) -> usize {
    let [layers, ..] = *TAKEN.lock().unwrap_or_else(PoisonError::into_inner);
    let own = (0..LAYERS).filter(|&layer| !is_other_mpi(layer)).filter_map(|layer| layers[layer]);
    own.filter_map(|it| linker::lookup(it.library, name)).next().map_or(0, |(address, _)| address)
}

/// The start-up code of every library calls a function of this name if there is one, for gprof. That
/// is after all that is loaded with it has been linked, and before its constructors or its loader
/// can call MPI or keep an address of MPI's.
#[unsafe(export_name = "__gmon_start__")]
extern "C" fn after_load() {
    intercept_new();
}

fn intercept_new() {
    static SEEN: AtomicU64 = AtomicU64::new(0);
    let loads = linker::loads();
    let mut taken = TAKEN.lock().unwrap_or_else(PoisonError::into_inner);
    if SEEN.swap(loads, Relaxed) != loads {
        INTERFACES.iter().zip(&mut *taken).for_each(|(it, layers)| it.intercept(layers));
        let has = |it: Taken, name| linker::lookup(it.library, name).is_some();
        let is_whole = |it| has(it, c"MPI_Init") && has(it, c"PMPI_Get_library_version");
        let whole = (0..LAYERS).filter(|&layer| taken[0][layer].is_some_and(is_whole));
        WHOLE.store(whole.map(|layer| 1 << layer).sum(), Relaxed);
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
