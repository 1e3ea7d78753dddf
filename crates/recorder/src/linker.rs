//! The loaded files: finding MPI's symbols in them, and putting ours in their place.

use std::collections::HashMap;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::aside::aside;
use crate::sys::mprotect;

/// The first fields of `dl_phdr_info`.
#[repr(C)]
struct Object {
    bias: usize,
    name: *const c_char,
    segments: *const Segment,
    segment_count: u16,
    /// How many files the process has ever loaded, and unloaded.
    loads: u64,
    unloads: usize,
}

#[repr(C)]
struct Segment {
    kind: u32,
    flags: u32,
    file_offset: usize,
    address: usize,
    physical: usize,
    file_bytes: usize,
    memory_bytes: usize,
    alignment: usize,
}

#[repr(C)]
struct Symbol {
    name: u32,
    info: u8,
    other: u8,
    section: u16,
    value: usize,
    size: usize,
}

#[repr(C)]
struct Relocation {
    place: usize,
    kind: u32,
    symbol: u32,
    addend: isize,
}

type Visit = unsafe extern "C" fn(&Object, usize, *mut c_void) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> usize;
    fn dlerror() -> usize;
    fn dl_iterate_phdr(visit: Visit, data: *mut c_void) -> c_int;
}

const RTLD_DEFAULT: isize = 0;
const RTLD_NEXT: isize = -1;
const PAGE: usize = 4096;

const PT_LOAD: u32 = 1;
const PT_DYNAMIC: u32 = 2;
const PT_NOTE: u32 = 4;
const PT_GNU_RELRO: u32 = 0x6474_e552;

const DT_PLTRELSZ: usize = 2;
const DT_HASH: usize = 4;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
const DT_GNU_HASH: usize = 0x6fff_fef5;

/// A number that changes whenever a library is loaded.
pub fn loads() -> u64 {
    let mut loads = 0;
    each_object(|object| {
        loads = object.loads;
        UNLOADS.store(object.unloads, Relaxed);
    });
    loads
}

static UNLOADS: AtomicUsize = AtomicUsize::new(0);

/// As of the last load. While it stays the same, no address has passed to another library.
#[inline(always)]
pub fn unloads() -> usize {
    UNLOADS.load(Relaxed)
}

/// The definition that the program's global scope has after this library's, or 0.
pub fn next_function(name: &CStr) -> usize {
    ask(RTLD_NEXT, name)
}

/// The address of one of MPI's variables, or 0. The program's own copy of it counts first.
pub fn variable(name: &CStr) -> usize {
    match ask(RTLD_DEFAULT, name) {
        0 => definitions(name).first().copied().unwrap_or(0),
        address => address,
    }
}

pub fn ask(scope: isize, name: &CStr) -> usize {
    // SAFETY: the name ends in NUL. A failure's message is not left for the program to find.
    unsafe { (dlsym(scope, name.as_ptr()), dlerror()).0 }
}

/// Each library's own definition of `name`, in any scope, in the order of loading. One that has been
/// replaced is left out.
pub fn definitions(name: &CStr) -> Vec<usize> {
    let mut found = Vec::new();
    each_object(|object| {
        let own = object.definition(name).filter(|&at| object.segment(at).is_some());
        found.extend(own.filter(|_| !object.path().is_empty()));
    });
    found
}

/// What the library that holds `library` gives for `name`, and whether that lies outside it.
pub fn lookup(library: usize, name: &CStr) -> Option<(usize, bool)> {
    let mut found = None;
    each_object(|object| {
        if object.segment(library).is_some() {
            found = object.definition(name).map(|at| (at, object.segment(at).is_none()));
        }
    });
    found
}

/// Whether the library that holds `library` needs a symbol that starts in one of these ways.
pub fn imports(library: usize, prefixes: &[&[u8]]) -> bool {
    let mut found = false;
    each_object(|object| {
        found |= object.segment(library).is_some() && object.names(prefixes, |it| it.section == 0);
    });
    found
}

pub struct CallSite {
    /// Whether the instruction names its function.
    pub is_direct: bool,
    /// Whether it is in this library, or in one that has or needs MPI's functions under those names.
    pub is_ours: bool,
    pub knows_profiling_names: bool,
}

/// The call that returns to `address`, unless that is in no file.
pub fn call_before(address: usize) -> Option<CallSite> {
    const READABLE: u32 = 4;
    let (mut site, start) = (None, address.wrapping_sub(6));
    each_object(|object| {
        let is_readable = |at| object.segment(at).is_some_and(|it| it.flags & READABLE != 0);
        if is_readable(start) && is_readable(address.wrapping_sub(1)) {
            // SAFETY: it is loaded, and the linker's lock keeps it so.
            let [first, second, distance @ ..] = unsafe { (start as *const [u8; 6]).read() };
            let target = address.wrapping_add_signed(i32::from_le_bytes(distance) as isize);
            site = Some(CallSite {
                is_direct: matches!([first, second], [_, 0xe8] | [0xff, 0x15])
                    && object.segment(target).is_some(),
                is_ours: object.segment(call_before as fn(_) -> _ as usize).is_some(),
                knows_profiling_names: !object.path().is_empty()
                    && object.names(&[b"PMPI_", b"pmpi_"], |_| true),
            });
        }
    });
    site
}

/// Shows `look` the program and each library. None is unloaded meanwhile.
fn each_object<F: FnMut(&Object)>(mut look: F) {
    unsafe extern "C" fn visit<F: FnMut(&Object)>(
        object: &Object,
        _: usize,
        look: *mut c_void,
    ) -> c_int {
        // SAFETY: `look` is the closure below.
        unsafe { (*look.cast::<F>())(object) };
        0
    }
    // SAFETY: the closure outlives the call.
    let mut all = || unsafe { dl_iterate_phdr(visit::<F>, ptr::from_mut(&mut look).cast()) };
    aside(&mut all).unwrap_or_else(all);
}

/// The file that holds the code at `address`, and the address that the file's symbols give it.
/// `dladdr` would also search all of the file's symbols, on the rank's time.
pub fn place(address: usize) -> (String, u64) {
    let mut place = (String::new(), 0);
    each_object(|object| {
        if object.segment(address).is_some() {
            let path = match object.path().is_empty() {
                true => std::env::current_exe().unwrap_or_default().to_string_lossy().into_owned(),
                false => object.path().to_string_lossy().into_owned(),
            };
            let name = format!("{path}\t{}", object.fingerprint());
            place = (name, address.wrapping_sub(object.bias) as u64);
        }
    });
    place
}

/// Replaces functions of the library that holds `library`, both where the linker has already put
/// their addresses and where it will look them up. `stand_in` is given each one's name and address,
/// and may return another address. None is replaced twice. Returns whether all of them could be replaced.
pub unsafe fn redirect(
    library: usize,
    mut stand_in: impl FnMut(&CStr, usize) -> Option<usize>,
) -> bool {
    const FUNCTION: u8 = 2;
    let (mut replaced, mut all) = (HashMap::new(), true);
    each_object(|object| unsafe {
        let (Some(_), Some(names)) = (object.segment(library), object.table(DT_STRTAB)) else {
            return;
        };
        for symbol in object.symbols() {
            let Symbol { name, info, section, value, .. } = symbol.read();
            let (name, real) = (names + name as usize, object.bias.wrapping_add(value));
            if section != 0
                && info & 15 == FUNCTION
                && object.segment(real).is_some()
                && let Some(ours) = stand_in(CStr::from_ptr(name as _), real)
            {
                replaced.insert(real, ours);
                all &= object.overwrite(&raw mut (*symbol).value, ours.wrapping_sub(object.bias));
            }
        }
    });
    each_object(|object| all &= unsafe { object.replace_addresses(&replaced) });
    all
}

/// Has the library that holds `library`, and no other, call `ours` in place of `real`.
pub unsafe fn redirect_calls_of(library: usize, real: usize, ours: usize) {
    each_object(|object| {
        if object.segment(library).is_some() {
            unsafe { object.replace_addresses(&HashMap::from([(real, ours)])) };
        }
    });
}

impl Object {
    /// Where the linker has put them. Returns whether all could be replaced.
    unsafe fn replace_addresses(&self, replaced: &HashMap<usize, usize>) -> bool {
        /// `R_X86_64_64`, `GLOB_DAT` and `JUMP_SLOT`.
        const ADDRESSES: [u32; 3] = [1, 6, 7];
        let mut all = true;
        for relocation in self.relocations().filter(|it| ADDRESSES.contains(&it.kind)) {
            let slot = self.bias.wrapping_add(relocation.place) as *mut usize;
            if slot.is_aligned()
                && let Some(&ours) = replaced.get(&unsafe { slot.read_volatile() })
            {
                all &= unsafe { self.overwrite(slot, ours) };
            }
        }
        all
    }

    /// The program's is empty.
    fn path(&self) -> &CStr {
        // SAFETY: the linker names every object.
        unsafe { CStr::from_ptr(self.name) }
    }

    fn headers(&self) -> &[Segment] {
        // SAFETY: the linker has given both.
        unsafe { std::slice::from_raw_parts(self.segments, self.segment_count.into()) }
    }

    fn segments(&self, kind: u32) -> impl Iterator<Item = &Segment> {
        self.headers().iter().filter(move |segment| segment.kind == kind)
    }

    fn fingerprint(&self) -> u64 {
        let place = |note: &Segment| (self.bias.wrapping_add(note.address), note.file_bytes);
        let notes = self.segments(PT_NOTE).map(place).filter(|it| self.segment(it.0).is_some());
        let headers = (self.headers().as_ptr() as usize, size_of_val(self.headers()));
        // SAFETY: these are loaded, and the linker's lock keeps them so.
        let bytes = |(start, length)| unsafe { std::slice::from_raw_parts(start as _, length) };
        crate::wire::fingerprint([headers].into_iter().chain(notes).map(bytes))
    }

    /// The loaded segment that holds `address`.
    fn segment(&self, address: usize) -> Option<&Segment> {
        let own = address.wrapping_sub(self.bias);
        self.segments(PT_LOAD).find(|it| own.wrapping_sub(it.address) < it.memory_bytes)
    }

    fn dynamic(&self, tag: usize) -> Option<usize> {
        let section = self.segments(PT_DYNAMIC).next()?;
        let first = self.bias.wrapping_add(section.address) as *const [usize; 2];
        // SAFETY: the section is loaded, and consists of such pairs.
        let entries = unsafe { std::slice::from_raw_parts(first, section.memory_bytes / 16) };
        entries.iter().take_while(|it| it[0] != 0).find(|it| it[0] == tag).map(|it| it[1])
    }

    /// The linker makes these addresses absolute only if it can write to the section.
    fn table(&self, tag: usize) -> Option<usize> {
        let address = self.dynamic(tag)?;
        [address, self.bias.wrapping_add(address)]
            .into_iter()
            .find(|&at| self.segment(at).is_some())
    }

    /// Unlike `dlsym`, this needs no handle, and getting one could run the file's constructors.
    fn definition(&self, name: &CStr) -> Option<usize> {
        let (names, table) = (self.table(DT_STRTAB)?, self.table(DT_SYMTAB)? as *mut Symbol);
        // SAFETY: the linker reads the same tables in the same way.
        unsafe {
            let defines = |symbol: *mut Symbol| {
                let Symbol { name: own, section, value, .. } = symbol.read();
                (section != 0 && CStr::from_ptr((names + own as usize) as _) == name)
                    .then_some(self.bias.wrapping_add(value))
            };
            let Some(hash) = self.table(DT_GNU_HASH) else {
                return self.symbols().find_map(defines);
            };
            let word = |index| (hash as *const u32).add(index).read() as usize;
            let mix = |key: u32, &byte| key.wrapping_mul(33).wrapping_add(u32::from(byte));
            let key = name.to_bytes().iter().fold(5381, mix) as usize;
            let buckets = 4 + 2 * word(2);
            let first = word(buckets + key.checked_rem(word(0))?);
            let ends_chain = |&symbol: &usize| word(buckets + word(0) + symbol - word(1)) & 1 == 1;
            let last = (first != 0).then(|| (first..).find(ends_chain))??;
            (first..=last).find_map(|symbol| defines(table.add(symbol)))
        }
    }

    /// Whether any of the symbols that are `wanted` starts in one of these ways.
    fn names(&self, prefixes: &[&[u8]], wanted: impl Fn(&Symbol) -> bool) -> bool {
        let Some(names) = self.table(DT_STRTAB) else { return false };
        // SAFETY: the linker reads the same tables in the same way.
        unsafe {
            let symbols = self.symbols().map(|it| it.read()).filter(wanted);
            let mut own = symbols.map(|it| CStr::from_ptr((names + it.name as usize) as _));
            own.any(|name| prefixes.iter().any(|it| name.to_bytes().starts_with(it)))
        }
    }

    /// Only the hash tables tell how many there are.
    unsafe fn symbols(&self) -> impl Iterator<Item = *mut Symbol> {
        let word = |table, index| unsafe { (table as *const u32).add(index).read() as usize };
        let count = match (self.table(DT_HASH), self.table(DT_GNU_HASH)) {
            (Some(hash), _) => word(hash, 1),
            (_, Some(hash)) => {
                let (first, buckets) = (word(hash, 1), 4 + 2 * word(hash, 2));
                let chains = buckets + word(hash, 0);
                let last_chain = (buckets..chains).map(|index| word(hash, index)).max();
                let ends_chain = |&symbol: &usize| word(hash, chains + symbol - first) & 1 == 1;
                let last = last_chain.filter(|&it| it != 0).and_then(|it| (it..).find(ends_chain));
                last.map_or(0, |last| last + 1)
            }
            _ => 0,
        };
        let table = self.table(DT_SYMTAB).map(|table| table as *mut Symbol);
        table.into_iter().flat_map(move |table| (0..count).map(move |at| table.wrapping_add(at)))
    }

    fn relocations(&self) -> impl Iterator<Item = &Relocation> {
        let tables = [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)].into_iter();
        let tables = tables.filter_map(|(at, size)| self.table(at).zip(self.dynamic(size)));
        // SAFETY: the linker has read the same tables.
        tables.flat_map(|(at, bytes)| unsafe {
            std::slice::from_raw_parts(at as *const Relocation, bytes / size_of::<Relocation>())
        })
    }

    /// Writes a word, and leaves its page protected as the linker left it.
    unsafe fn overwrite(&self, place: *mut usize, value: usize) -> bool {
        const READ: c_int = 1;
        const WRITE: c_int = 2;
        const EXECUTE: c_int = 4;
        let Some(segment) = self.segment(place as usize) else { return false };
        let page_of = |address: usize| self.bias.wrapping_add(address) & !(PAGE - 1);
        let page = place as usize & !(PAGE - 1);
        let sealed = self
            .segments(PT_GNU_RELRO)
            .any(|it| (page_of(it.address)..page_of(it.address + it.memory_bytes)).contains(&page));
        let granted = |flag, right| if segment.flags & flag != 0 && !sealed { right } else { 0 };
        let protection = READ | granted(2, WRITE) | granted(1, EXECUTE);
        unsafe {
            let writable = mprotect(page, PAGE, protection | WRITE) == 0;
            if writable {
                place.write_volatile(value);
                mprotect(page, PAGE, protection);
            }
            writable
        }
    }
}
