//! The code that stands in for each of MPI's functions, and how a program comes to call it.
//!
//! Of the C names, only those of MPI 3.1 are exported: a program takes any other that it can
//! resolve as a sign that its MPI has it. Every function also has a hidden stub, to which MPI's own
//! symbol is pointed. That serves the newer functions, and callers that look in MPI before they look
//! here: a library loaded with `RTLD_DEEPBIND`, or `dlsym` on MPI's handle.

use std::collections::HashMap;
use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use crate::entry::Entry;
use crate::{linker, table};

/// An entry and its stub, which is `exported` under its symbol or stays `hidden`.
macro_rules! entry {
    (exported $binding:ident $row:tt $prefix:literal $stem:ident $suffix:literal) => {
        entry!(#[unsafe(export_name = concat!($prefix, stringify!($stem), $suffix))] $binding $row $prefix $stem $suffix)
    };
    (hidden $($rest:tt)*) => { entry!(#[doc(hidden)] $($rest)*) };
    (#[$linkage:meta] $binding:ident ($name:ident, $mode:ident, $family:expr) $prefix:literal $stem:ident $suffix:literal) => {{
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
        #[$linkage]
        unsafe extern "C" fn stub() {
            std::arch::naked_asm!("lea r11, [rip + {}]", "jmp {}", sym ENTRY, sym enter)
        }
        &ENTRY
    }};
}

/// A row is the C name, the Fortran name, the mode, `large` if it takes counts, and the family.
/// The rows' hidden entries are the result.
macro_rules! functions {
    ($since:ident: $($name:ident $fortran:ident $mode:ident $($large:ident)? => $family:expr;)*) => {
        &[$(
            functions!(@$since $name $fortran ($name, $mode, $family)),
            functions!(@$($large)? $name $fortran ($name, $mode, $family)),
        )*]
    };
    (@mpi3 $name:ident $fortran:ident $row:tt) => {{
        let _ = entry!(exported C $row "MPI_" $name "");
        let _ = entry!(exported C $row "PMPI_" $name "");
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_");
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_f08_");
        &[entry!(hidden C $row "MPI_" $name ""), entry!(hidden C $row "PMPI_" $name "")]
    }};
    // Open MPI 4 has persistent collectives as extensions.
    (@mpi4 $name:ident $fortran:ident $row:tt) => {{
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_");
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_f08_");
        &[
            entry!(hidden C $row "MPI_" $name ""),
            entry!(hidden C $row "PMPI_" $name ""),
            entry!(hidden C $row "MPIX_" $name ""),
            entry!(hidden C $row "PMPIX_" $name ""),
        ]
    }};
    (@large $name:ident $fortran:ident $row:tt) => {{
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_f08ts_");
        let _ = entry!(exported Fortran $row "mpi_" $fortran "_f08ts_large_");
        &[
            entry!(hidden LargeCount $row "MPI_" $name "_c"),
            entry!(hidden LargeCount $row "PMPI_" $name "_c"),
            entry!(hidden LargeCount $row "MPIX_" $name "_c"),
        ]
    }};
    (@$name:ident $fortran:ident $row:tt) => { &[] };
}

pub(crate) use {entry, functions};

pub const IN_EVERY_MPI: &CStr = c"PMPI_Get_library_version";

fn hidden() -> impl Iterator<Item = &'static Entry> {
    table::MPI_3.iter().chain(table::MPI_4).copied().flatten().copied()
}

/// Stands in for the functions of the MPI that holds `address`, once. Returns whether it could.
pub fn intercept(address: usize) -> bool {
    static DONE: OnceLock<bool> = OnceLock::new();
    *DONE.get_or_init(|| {
        let hidden: HashMap<_, _> = hidden().map(|it| (it.symbol.as_bytes(), it)).collect();
        // SAFETY: a stub passes its arguments on to the function that it replaces.
        unsafe {
            linker::redirect(address, |symbol, real| {
                let entry = hidden.get(symbol.to_bytes_with_nul())?;
                entry.real.store(real, Relaxed);
                Some(entry.stub as usize)
            })
        }
    })
}

/// MPI's own function, if `address` is that of the hidden stub which stands in for it.
pub fn replaced_by(address: usize) -> Option<usize> {
    hidden().find(|entry| entry.stub as usize == address).map(|entry| entry.real.load(Relaxed))
}

/// Runs before the program, which may keep an address of MPI's or reach `MPI_Init` past the exports.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = {
    extern "C" fn at_load() {
        match linker::linked_function(IN_EVERY_MPI) {
            0 => {}
            address => _ = intercept(address),
        }
    }
    at_load
};
