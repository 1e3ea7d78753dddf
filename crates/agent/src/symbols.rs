//! Turns addresses in a program's files into functions, files and lines.

use std::fs::File;
use std::path::Path;

use addr2line::Loader;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection, ObjectSymbol, ReadCache, SymbolKind};
use ripplecast_trace::CallSite;
use rustc_hash::FxHashMap;

/// Debug information is mapped, and so shared by a host's agents, unless each has to unpack it.
const MOST_UNPACKED_BYTES: u64 = 32 << 20;

/// The symbol tables of the files that have been asked about.
#[derive(Default)]
pub struct Symbols(FxHashMap<String, Option<ReadCache<File>>>);

impl Symbols {
    fn elf(&mut self, path: &str) -> Option<ElfFile64<'_, Endianness, &ReadCache<File>>> {
        let open = || File::open(path).ok().map(ReadCache::new);
        ElfFile64::parse(self.0.entry(path.to_owned()).or_insert_with(open).as_ref()?).ok()
    }

    /// The function that a call returns to at `address`, or else the file and that address.
    pub fn function(&mut self, path: &str, address: u64) -> String {
        let named = self.elf(path).and_then(|elf| {
            // The value of a thread-local variable is an offset, which looks like a low address.
            let symbols = elf.symbols().chain(elf.dynamic_symbols());
            let mut symbols = symbols.filter(|symbol| symbol.kind() == SymbolKind::Text);
            let call = address.wrapping_sub(1);
            let symbol =
                symbols.find(|symbol| call.wrapping_sub(symbol.address()) < symbol.size())?;
            Some(plain(symbol.name().ok()?))
        });
        let file_name = Path::new(path).file_name().unwrap_or_default().to_string_lossy();
        named.unwrap_or_else(|| format!("{file_name}+{address:#x}"))
    }

    fn unpacked_bytes(&mut self, path: &str) -> Option<u64> {
        let elf = self.elf(path)?;
        let ranges = elf.sections().filter_map(|section| section.compressed_file_range().ok());
        Some(
            ranges
                .filter(|it| it.compressed_size != it.uncompressed_size)
                .map(|it| it.uncompressed_size)
                .sum(),
        )
    }
}

/// The same with their debug information.
#[derive(Default)]
pub struct Lines {
    symbols: Symbols,
    files: FxHashMap<String, Option<Loader>>,
}

impl Lines {
    /// The call that returns to `address`, and then the calls that were inlined around it.
    pub fn frames(&mut self, path: &str, address: u64) -> Vec<CallSite> {
        let Self { symbols, files } = self;
        let file = files.entry(path.to_owned()).or_insert_with(|| {
            symbols.unpacked_bytes(path).filter(|&bytes| bytes <= MOST_UNPACKED_BYTES)?;
            Loader::new(path).ok()
        });
        let mut found =
            file.as_ref().and_then(|file| file.find_frames(address.wrapping_sub(1)).ok());
        let mut frames = Vec::new();
        while let Some(frame) = found.as_mut().and_then(|found| found.next().ok()?) {
            let function = frame.function.and_then(|name| Some(plain(&name.raw_name().ok()?)));
            let (source, line) = frame.location.map_or((None, None), |it| (it.file, it.line));
            frames.push(CallSite {
                function: function.unwrap_or_else(|| symbols.function(path, address)),
                file: Some(source.unwrap_or(path).into()),
                line: line.filter(|_| source.is_some()),
            });
        }
        if frames.is_empty() {
            frames.push(CallSite {
                function: symbols.function(path, address),
                file: Some(path.into()),
                line: None,
            });
        }
        frames
    }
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
