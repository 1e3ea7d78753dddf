//! Names call sites after the function that makes the call.
//!
//! The name comes from the file's symbols, so it is the same on every rank and in every run.

use std::fs::File;
use std::path::Path;

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol, ReadCache, SymbolKind};
use ripplecast_trace::{Function, MpiCall, RankWriter, Unmodelled};
use rustc_hash::FxHashMap;

pub struct Site {
    /// Such as `MPI_Send`.
    pub call: String,
    /// The function that makes the call.
    pub caller: String,
    /// If events keep that name.
    pub function: Option<Function>,
    /// What the call is taken for if a trace cannot describe it.
    pub family: Unmodelled,
    /// Whether it finds requests complete without freeing them.
    pub peeks: bool,
    /// Of the call, and of the compute that leads up to it.
    pub regions: ripplecast_timeline::Site,
}

#[derive(Default)]
pub struct Sites {
    sites: Vec<Site>,
    files: FxHashMap<String, Option<ReadCache<File>>>,
}

impl Sites {
    pub fn get(&self, number: u32) -> Option<&Site> {
        self.sites.get(number as usize)
    }

    /// `address` is the call's return address, in the terms of `path`'s symbols.
    pub fn add(&mut self, call: &str, path: &str, address: u64, writer: &mut RankWriter) -> &Site {
        let file_name = Path::new(path).file_name().unwrap_or_default().to_string_lossy();
        // All of a Python program's calls come from mpi4py, which says nothing about the program.
        let name = if path.is_empty() || path.contains("/mpi4py/") {
            call.to_owned()
        } else {
            let open = || File::open(path).ok().map(ReadCache::new);
            let file = self.files.entry(path.to_owned()).or_insert_with(open);
            let function = file.as_ref().and_then(|file| function(file, address.wrapping_sub(1)));
            function.unwrap_or_else(|| format!("{file_name}+{address:#x}"))
        };
        let (region, before) = (writer.region(&name), writer.region(&format!("before {name}")));
        let regions = ripplecast_timeline::Site { region, before };
        let function = Function::named(call);
        let family = MpiCall::named(call).unwrap_or(MpiCall::UNKNOWN).family();
        let peeks = call.starts_with("MPI_Request_get_status");
        self.sites.push_mut(Site {
            call: call.to_owned(),
            caller: name,
            function,
            family,
            peeks,
            regions,
        })
    }
}

fn function(file: &ReadCache<File>, address: u64) -> Option<String> {
    let elf = ElfFile64::<Endianness, _>::parse(file).ok()?;
    // The value of a thread-local variable is an offset, which looks like a low address.
    let symbols = elf.symbols().chain(elf.dynamic_symbols());
    let mut symbols = symbols.filter(|symbol| symbol.kind() == SymbolKind::Text);
    let symbol = symbols.find(|symbol| address.wrapping_sub(symbol.address()) < symbol.size())?;
    Some(plain(symbol.name().ok()?))
}

/// A symbol as the program's author knows it.
fn plain(symbol: &str) -> String {
    // Compilers add `.cold` or `.constprop.0` to their copies of a function.
    let symbol = symbol.split('.').next().unwrap_or(symbol);
    if symbol.starts_with("_Z") {
        let options = cpp_demangle::DemangleOptions::new().no_params().no_return_type();
        let name = cpp_demangle::Symbol::new(symbol).ok().and_then(|s| s.demangle(&options).ok());
        // A slash would start a new level of the region's path.
        return name.map_or_else(|| symbol.to_owned(), |name| name.replace('/', "|"));
    }
    match symbol.split_once("_MOD_") {
        Some((_, procedure)) => procedure.to_owned(),
        None if symbol == "MAIN__" => "main".to_owned(),
        None => symbol.to_owned(),
    }
}

#[test]
fn symbols_read_as_in_the_source() {
    assert_eq!(
        plain("_ZN9LAMMPS_NS9CommBrick12forward_commEi"),
        "LAMMPS_NS::CommBrick::forward_comm"
    );
    assert_eq!(plain("__grid_MOD_exchange.constprop.0"), "exchange");
    assert_eq!(plain("forward_step_"), "forward_step_");
}
