//! Tells the libraries that work for a program from the program's own.

use object::{Object, ObjectSymbol};

use crate::symbols::{Elf, Symbol};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    /// A language's, whose time is its caller's.
    Runtime,
    OpenMp,
    Files,
    /// One with MPI's interface. The libraries beneath it are known by being called from it.
    Mpi,
    Recorder,
}

/// Their compilers link to them by these names, so no other library can have one.
const RUNTIMES: &str = "[vdso] ld ld-linux-x86-64 libc libm libmvec libpthread libdl librt libgcc_s libstdc++ \
    libc++ libc++abi libgfortran libquadmath libifcore libifcoremt libimf libsvml libintlc libflang \
    libflangrti libnvf";

/// Packagers add to these names, so such a library must also have a symbol that starts in one of these ways.
const FILES: [(&str, &str); 8] = [
    ("libhdf5", "H5 h5 __h5 _ZN2H5"),
    ("libnetcdf", "nc_ nf_ _ZN6netCDF"),
    ("libpnetcdf", "ncmpi_"),
    ("libadios", "adios_ adios2_ _ZN6adios2"),
    ("libsion", "sion_ _sion_ fsion_"),
    ("libcgns", "cg_"),
    ("libcfitsio", "ffopen"),
    ("libeccodes", "codes_ grib_ __eccodes"),
];

/// Whether a library gives others a symbol that is `wanted`.
fn exports(elf: &Elf, wanted: impl Fn(&str) -> bool) -> bool {
    elf.dynamic_symbols().filter(Symbol::is_definition).any(|it| it.name().is_ok_and(&wanted))
}

/// Every library of MPI has its functions under the profiling names too.
pub fn is_mpi(elf: &Elf) -> bool {
    exports(elf, |name| name.get(..4).is_some_and(|start| start.eq_ignore_ascii_case("pmpi")))
}

/// Whether a library calls MPI.
pub fn needs_mpi(elf: &Elf) -> bool {
    let mut needs =
        elf.dynamic_symbols().filter(Symbol::is_undefined).filter_map(|it| it.name().ok());
    needs.any(|name| name.get(..4).is_some_and(|start| start.eq_ignore_ascii_case("mpi_")))
}

/// Whether only a language's runtime can have a function of this name: Fortran's, or that of C++'s streams.
pub fn is_of_runtime(symbol: &str) -> bool {
    let starts = "_gfortran_ _gfortrani_ _ZNSo _ZNSi _ZSt16__ostream_insert _ZNSt13basic_filebuf \
        _ZNSt14basic_ifstream _ZNSt14basic_ofstream";
    starts.split(' ').any(|start| symbol.starts_with(start))
}

/// Whether a function beneath such an `entry` is one that the runtime has called back, as a stream's buffer is.
pub fn is_callback(symbol: &str, entry: &str) -> bool {
    let of_cpp = "_ZNS _ZNKS _ZS _ZZNS _ZN9__gnu_cxx _ZNK9__gnu_cxx _ZN10__cxxabi _ZNK10__cxxabi _Znw _Zna _Zdl _Zda __";
    match entry.starts_with("_Z") {
        true => !of_cpp.split(' ').any(|start| symbol.starts_with(start)),
        false => symbol.contains("_MOD_") || symbol.ends_with('_'),
    }
}

/// Whether a runtime has been linked into a file.
pub fn holds_runtime(elf: &Elf) -> bool {
    elf.symbols().filter(Symbol::is_definition).any(|it| it.name().is_ok_and(is_of_runtime))
}

/// Whether a file has this name, but for a version or a packager's hash.
pub fn has_name(path: &str, name: &str) -> bool {
    let is_version =
        |rest: &str| rest.bytes().take_while(|&it| it != b'.').all(|it| it.is_ascii_hexdigit());
    let rest = path.rsplit('/').next().and_then(|own| own.strip_prefix(name));
    rest.is_some_and(|rest| {
        rest.is_empty() || rest.starts_with('.') || rest.strip_prefix('-').is_some_and(is_version)
    })
}

pub fn is_runtime(path: &str) -> bool {
    RUNTIMES.split_whitespace().any(|name| has_name(path, name))
}

impl Library {
    /// None for the program and its own libraries.
    pub fn of(path: &str, elf: Option<&Elf>) -> Option<Self> {
        if is_runtime(path) {
            return Some(Self::Runtime);
        }
        // A program may hold a runtime, and give its plug-ins that one's symbols.
        let elf = elf.filter(|elf| elf.section_by_name(".interp").is_none())?;
        let name = path.rsplit('/').next().unwrap_or(path);
        let has_all = |names: &[&str]| names.iter().all(|&name| exports(elf, |own| own == name));
        let is_for_files = |&(start, signs): &(&str, &str)| {
            name.starts_with(start)
                && signs.split(' ').any(|it| exports(elf, |own| own.starts_with(it)))
        };
        if has_all(&["__gmon_start__", "MPI_Pcontrol"]) {
            Some(Self::Recorder)
        } else if is_mpi(elf) {
            Some(Self::Mpi)
        } else if has_all(&["GOMP_barrier"]) || has_all(&["__kmpc_barrier"]) {
            Some(Self::OpenMp)
        } else {
            FILES.iter().any(is_for_files).then_some(Self::Files)
        }
    }
}

#[test]
fn a_runtime_has_its_whole_name() {
    for name in
        ["libc.so.6", "libm-2.17.so", "libgfortran-040039e1.so.5.0.0", "ld-linux-x86-64.so.2"]
    {
        assert!(is_runtime(&format!("/lib/{name}")), "{name}");
    }
    for name in ["libc-ares.so", "libm-tools.so", "libmvector.so", "libnvfuser.so", "libimfit.so"] {
        assert!(!is_runtime(&format!("/lib/{name}")), "{name}");
    }
}
