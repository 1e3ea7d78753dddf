//! Turns addresses in a program's files into functions, files and lines.
//!
//! An agent's memory counts as its job's. So files are mapped, which a host's agents share, and debug
//! information is parsed for one source file at a time.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use addr2line::Context;
use addr2line::gimli::{self, Dwarf, EndianSlice, LittleEndian, Section};
use object::read::elf::{ElfFile64, ElfSymbol64};
use object::{Endianness, Object, ObjectSection, ObjectSymbol, SymbolKind};
use ripplecast_trace::CallSite;

use crate::loaded::{self, ByFile};

/// Each agent would have to unpack a compressed section for itself.
const MOST_UNPACKED_BYTES: u64 = 4 << 20;
const PARSED_UNITS: usize = 4;

pub type Elf = ElfFile64<'static, Endianness>;
pub type Symbol<'a> = ElfSymbol64<'static, 'a, Endianness>;
type Reader = EndianSlice<'static, LittleEndian>;

/// The symbol tables of the files that have been asked about.
#[derive(Default)]
pub struct Symbols(ByFile<Elf>);

impl Symbols {
    pub fn elf(&mut self, path: &str) -> Option<&Elf> {
        self.0.get(path, |bytes| Elf::parse(bytes).ok()).map(|elf| &*elf)
    }

    /// Whether it is among the linker's stubs for calls to other files.
    pub fn is_stub(&mut self, path: &str, address: u64) -> bool {
        let mut sections = self.elf(path).into_iter().flat_map(|elf| elf.sections());
        sections.any(|it| {
            address.wrapping_sub(it.address()) < it.size()
                && it.name().is_ok_and(|name| name.starts_with(".plt"))
        })
    }

    /// The linker's name for the function that a call returns to at `address`.
    pub fn symbol(&mut self, path: &str, address: u64) -> Option<&'static str> {
        function_at(self.elf(path)?, address.wrapping_sub(1))?.name().ok()
    }

    /// The function that a call returns to at `address`, or else the file and that address.
    pub fn function(&mut self, path: &str, address: u64) -> String {
        self.symbol(path, address).map_or_else(|| bare(path, address), plain)
    }
}

/// What stands for a function whose name is not known.
pub fn bare(path: &str, address: u64) -> String {
    let file_name = Path::new(loaded::path_of(path)).file_name().unwrap_or_default();
    format!("{}+{address:#x}", file_name.display())
}

/// The function whose code holds `address`.
pub fn function_at(elf: &Elf, address: u64) -> Option<Symbol<'_>> {
    // The value of a thread-local variable is an offset, which looks like a low address.
    let symbols = elf.symbols().chain(elf.dynamic_symbols());
    let mut symbols = symbols.filter(|symbol| symbol.kind() == SymbolKind::Text);
    symbols.find(|symbol| address.wrapping_sub(symbol.address()) < symbol.size())
}

/// One source file's debug information.
#[derive(Clone, PartialEq)]
struct Unit {
    bytes: Range<usize>,
    /// False if it names its functions through other units, as after link-time optimisation.
    stands_alone: bool,
}

struct DebugInfo {
    elf_sections: gimli::DwarfSections<&'static [u8]>,
    /// With the addresses of their code.
    units: Vec<(Range<u64>, Unit)>,
    parsed: VecDeque<(Unit, Context<Reader>)>,
}

impl DebugInfo {
    fn of(elf: &Elf) -> Option<Self> {
        let section = |id: gimli::SectionId| {
            let Some(section) = elf.section_by_name(id.name()) else { return Some(&[][..]) };
            let sizes = section.compressed_file_range().ok()?;
            (sizes.uncompressed_size <= sizes.compressed_size.max(MOST_UNPACKED_BYTES))
                .then_some(())?;
            Some(match section.uncompressed_data().ok()? {
                Cow::Borrowed(bytes) => bytes,
                Cow::Owned(bytes) => &*bytes.leak(),
            })
        };
        let elf_sections = gimli::DwarfSections::load(|id| section(id).ok_or(())).ok()?;
        let mut info = Self { elf_sections, units: Vec::new(), parsed: VecDeque::new() };
        let dwarf = info.dwarf();
        let mut headers = dwarf.units();
        while let Ok(Some(header)) = headers.next() {
            let (start, unit) =
                (header.offset().as_debug_info_offset()?.0, dwarf.unit(header).ok()?);
            let kinds = (1..).map_while(|code| unit.abbreviations.get(code));
            let stands_alone =
                kinds.flat_map(|it| it.attributes()).all(|it| it.form() != gimli::DW_FORM_ref_addr);
            let own = Unit { bytes: start..start + header.length_including_self(), stands_alone };
            let mut ranges = dwarf.unit_ranges(&unit).ok()?;
            while let Ok(Some(range)) = ranges.next() {
                // The linker leaves code that it has dropped at address 0.
                info.units.extend((range.begin > 0).then(|| (range.begin..range.end, own.clone())));
            }
        }
        Some(info)
    }

    fn dwarf(&self) -> Dwarf<Reader> {
        self.elf_sections.borrow(|&bytes| EndianSlice::new(bytes, LittleEndian))
    }

    /// Innermost first. A function that it does not know has no name.
    fn frames(&mut self, address: u64) -> Option<Vec<CallSite>> {
        let (_, unit) = self.units.iter().find(|(code, _)| code.contains(&address))?;
        if !self.parsed.iter().any(|it| it.0 == *unit) {
            let mut dwarf = self.dwarf();
            dwarf.debug_info = dwarf.debug_info.reader().range(unit.bytes.clone()).into();
            // That index goes by places in the whole section, so it would give the first unit's addresses.
            dwarf.debug_aranges = EndianSlice::new(&[], LittleEndian).into();
            self.parsed.truncate(PARSED_UNITS - 1);
            self.parsed.push_front((unit.clone(), Context::from_dwarf(dwarf).ok()?));
        }
        let (_, context) = self.parsed.iter().find(|it| it.0 == *unit)?;
        let site = |function: Option<String>, location: Option<addr2line::Location>| {
            let (file, line) = location.and_then(|it| Some((it.file?.to_owned(), it.line))).unzip();
            CallSite { function: function.unwrap_or_default(), file, line: line.flatten() }
        };
        if !unit.stands_alone {
            return Some(vec![site(None, context.find_location(address).ok()?)]);
        }
        let (mut found, mut frames) =
            (context.find_frames(address).skip_all_loads().ok()?, Vec::new());
        while let Some(frame) = found.next().ok()? {
            let function = frame.function.and_then(|name| Some(plain(&name.raw_name().ok()?)));
            frames.push(site(function, frame.location));
        }
        Some(frames).filter(|frames| !frames.is_empty())
    }
}

/// The debug information of the files that have been asked about.
#[derive(Default)]
pub struct Lines {
    symbols: Symbols,
    files: ByFile<DebugInfo>,
}

impl Lines {
    /// The agent's threads have one between them, so that no file is read twice.
    pub fn shared() -> MutexGuard<'static, Self> {
        static SHARED: LazyLock<Mutex<Lines>> = LazyLock::new(Mutex::default);
        SHARED.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn info(&mut self, path: &str) -> Option<&mut DebugInfo> {
        self.files.get(path, |bytes| DebugInfo::of(&Elf::parse(bytes).ok()?))
    }

    pub fn has_any(&mut self, path: &str) -> bool {
        self.info(path).is_some_and(|info| !info.units.is_empty())
    }

    /// By the symbols alone.
    pub fn function(&mut self, path: &str, address: u64) -> CallSite {
        let (function, file) = (self.symbols.function(path, address), loaded::path_of(path));
        CallSite { function, file: Some(file.into()), line: None }
    }

    /// The call that returns to `address`, and then the calls that were inlined around it.
    pub fn frames(&mut self, path: &str, address: u64) -> Vec<CallSite> {
        let frames = self.info(path).and_then(|info| info.frames(address.wrapping_sub(1)));
        let mut frames =
            frames.unwrap_or(vec![CallSite { function: String::new(), file: None, line: None }]);
        for site in &mut frames {
            site.file.get_or_insert_with(|| loaded::path_of(path).into());
            if site.function.is_empty() {
                site.function = self.symbols.function(path, address);
            }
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
