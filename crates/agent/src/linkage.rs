//! Tells from a program's file whether the library can come between it and its MPI.

use std::fs::File;
use std::path::Path;

use memchr::memmem;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection, ObjectSymbol, ReadCache};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Linkage {
    /// It calls a shared MPI.
    Shared,
    /// It holds MPI itself, so no call passes the dynamic linker.
    Static,
}

/// Texts that a stripped program holds if MPICH or Open MPI is inside it.
const SIGNS: [[&str; 2]; 2] =
    [["MPIR_CVAR_", "Invalid communicator"], ["ompi_mpi_init", "invalid communicator"]];

impl Linkage {
    /// None for any other file, and for a program that reaches MPI only through a library.
    pub fn of(path: &Path) -> Option<Self> {
        let file = ReadCache::new(path.is_file().then(|| File::open(path).ok())??);
        let elf = ElfFile64::<Endianness, _>::parse(&file).ok()?;
        let starts = |name: &str| {
            let name = name.strip_prefix('P').unwrap_or(name);
            matches!(name, "MPI_Init" | "MPI_Init_thread") || name.starts_with("mpi_init_")
        };
        let mut imports = elf.dynamic_symbols().filter(ObjectSymbol::is_undefined);
        if imports.any(|symbol| symbol.name().is_ok_and(starts)) {
            return Some(Self::Shared);
        }
        let mut own =
            elf.symbols().chain(elf.dynamic_symbols()).filter(ObjectSymbol::is_definition);
        let holds_signs = || {
            let text = elf.section_by_name(".rodata").and_then(|it| it.data().ok());
            let holds = |sign: &&str| memmem::find(text.unwrap_or_default(), sign.as_bytes());
            // Ripplecast itself holds them all.
            holds(&crate::variable::AGENT).is_none()
                && SIGNS.iter().any(|signs| signs.iter().all(|sign| holds(sign).is_some()))
        };
        let defines = own.any(|it| matches!(it.name(), Ok("PMPI_Init" | "PMPI_Init_thread")));
        (defines || holds_signs()).then_some(Self::Static)
    }
}

#[test]
fn a_program_that_only_knows_the_signs_is_not_taken_for_mpi() {
    assert_eq!(Linkage::of(&std::env::current_exe().unwrap()), None);
}
