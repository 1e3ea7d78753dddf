//! Finds the function that made an MPI call by a jump, as compilers end one with its last call.
//!
//! Such a call returns to its maker's caller. The instruction before that address then calls no
//! function of MPI, and the jumps out of the one that it does call lead to the maker. Code is searched
//! and not decoded, so bytes count as a jump only if they lead exactly to a function.

use object::elf::{R_X86_64_GLOB_DAT, R_X86_64_JUMP_SLOT};
use object::{
    Object, ObjectSection, ObjectSymbol, ObjectSymbolTable, RelocationFlags, RelocationTarget,
    SectionKind,
};
use ripplecast_trace::MpiCall;
use rustc_hash::FxHashMap;

use crate::libraries;
use crate::loaded::{self, ByFile};
use crate::symbols::{Elf, Symbol, function_at};

#[derive(Clone)]
pub enum Maker {
    /// The function that the call returns to.
    Caller,
    /// One of this file, by one of the jumps that end at these addresses.
    Jumps(String, Vec<u64>),
    Unknown,
}

/// Where a call or a jump leads.
#[derive(Clone, Copy)]
enum Target {
    Code(u64),
    /// Through the dynamic linker.
    Named(&'static str),
}

/// Such as `waitall`, if the symbol is named like a function of MPI in any language.
fn mpi_word(symbol: &str) -> Option<String> {
    let lower = symbol.trim_matches('_').to_ascii_lowercase();
    let prefixes = ["mpi_", "pmpi_", "mpix_", "pmpix_", "ompi_", "zn3mpi", "znk3mpi"];
    let word = prefixes.iter().find_map(|prefix| lower.strip_prefix(prefix))?;
    let endings = ["_large", "_f08ts", "_f08", "_f", "_c"];
    Some(endings.iter().fold(word, |word, end| word.strip_suffix(end).unwrap_or(word)).to_owned())
}

/// Whether only MPI or a tool in front of it can have a function of this name, with that word.
fn is_reserved(symbol: &str, word: &str) -> bool {
    let is_recorded = MpiCall::of_word(word).is_some_and(|it| it != MpiCall::LOCAL)
        || ["comm_free", "pcontrol"].contains(&word);
    // Programs in C have wrappers such as `mpi_barrier`.
    let is_plain = symbol.starts_with("mpi_") && !symbol.ends_with('_');
    let starts = ["_ZN3MPI", "_ZNK3MPI", "ompi_"];
    is_recorded && !is_plain || starts.iter().any(|it| symbol.starts_with(it))
}

/// Whether a function may end with a jump to an address that it has loaded.
fn jumps_by_register(body: &[u8]) -> bool {
    body.windows(2).any(|it| matches!(it, [0xff, 0xe0..=0xe7 | 0x20..=0x24]))
}

struct Code {
    elf: Elf,
    /// Each section of code, with its address.
    text: Vec<(u64, &'static [u8])>,
    /// The symbols whose addresses the dynamic linker writes, by where it does.
    slots: FxHashMap<u64, &'static str>,
    /// The start of the table of those, from which code that can be moved counts its far addresses.
    table: u64,
}

impl Code {
    fn of(bytes: &'static [u8]) -> Option<Self> {
        let elf = Elf::parse(bytes).ok()?;
        let text = elf.sections().filter(|it| it.kind() == SectionKind::Text);
        let text = text.filter_map(|it| Some((it.address(), it.data().ok()?))).collect();
        let symbols = elf.dynamic_symbol_table()?;
        let slots =
            elf.dynamic_relocations()?.filter_map(|(slot, it)| match (it.flags(), it.target()) {
                (
                    RelocationFlags::Elf { r_type: R_X86_64_GLOB_DAT | R_X86_64_JUMP_SLOT },
                    RelocationTarget::Symbol(index),
                ) => Some((slot, symbols.symbol_by_index(index).ok()?.name().ok()?)),
                _ => None,
            });
        let table = elf.section_by_name(".got.plt").or_else(|| elf.section_by_name(".got"));
        let table = table.map_or(0, |it| it.address());
        Some(Self { slots: slots.collect(), table, text, elf })
    }

    /// The name, the start and the bytes of the function that holds `address`.
    fn function(&self, address: u64) -> Option<(&'static str, u64, &'static [u8])> {
        let it = function_at(&self.elf, address)?;
        let body = self.bytes_from(it.address())?.get(..it.size() as usize)?;
        Some((it.name().ok()?, it.address(), body))
    }

    /// To the end of its section.
    fn bytes_from(&self, address: u64) -> Option<&'static [u8]> {
        self.text.iter().find_map(|&(start, bytes)| {
            bytes.get(address.checked_sub(start)? as usize..).filter(|rest| !rest.is_empty())
        })
    }

    /// Of an instruction that ends at `end`, with this distance to a slot.
    fn through_slot(&self, end: u64, distance: [u8; 4]) -> Option<Target> {
        let slot = end.wrapping_add_signed(i32::from_le_bytes(distance).into());
        self.slots.get(&slot).copied().map(Target::Named)
    }

    /// The same with a distance to code, which may be a linker's stub.
    fn direct(&self, end: u64, distance: i32) -> Option<Target> {
        const ENDBR64: [u8; 4] = [0xf3, 0x0f, 0x1e, 0xfa];
        let address = end.wrapping_add_signed(distance.into());
        let all = self.bytes_from(address)?;
        let stub = match all.strip_prefix(&ENDBR64).unwrap_or(all) {
            [0xff, 0x25, rest @ ..]
            | [0xf2, 0xff, 0x25, rest @ ..]
            | [0x41, 0xbb, _, _, _, _, 0xff, 0x25, rest @ ..] => self
                .through_slot(address + (all.len() - rest.len()) as u64 + 4, *rest.first_chunk()?),
            _ => None,
        };
        // Under -fno-plt, a function that only passes its arguments on looks like a stub.
        let holds = |it: &object::read::elf::ElfSection64<_>| {
            address.wrapping_sub(it.address()) < it.size()
                && it.name().is_ok_and(|name| name.starts_with(".plt"))
        };
        if self.elf.sections().any(|it| holds(&it)) { stub } else { Some(Target::Code(address)) }
    }

    /// Of the call that returns to `address`. None if it goes through a pointer.
    fn called(&self, address: u64) -> Option<Target> {
        match *self.bytes_from(address.checked_sub(6)?)?.first_chunk()? {
            [0xff, 0x15, a, b, c, d] => self.through_slot(address, [a, b, c, d]),
            [_, 0xe8, a, b, c, d] => self.direct(address, i32::from_le_bytes([a, b, c, d])),
            _ => None,
        }
    }

    /// The jumps in `bytes`, which lie at `start`, each with its end.
    fn jumps(&self, start: u64, bytes: &'static [u8]) -> impl Iterator<Item = (u64, Target)> {
        (0..bytes.len()).filter_map(move |at| {
            let end = |length: u64| start + at as u64 + length;
            let direct =
                |length, distance| Some((end(length), self.direct(end(length), distance)?));
            match bytes[at..] {
                [0xe9, a, b, c, d, ..] => direct(5, i32::from_le_bytes([a, b, c, d])),
                [0x0f, 0x80..=0x8f, a, b, c, d, ..] => direct(6, i32::from_le_bytes([a, b, c, d])),
                [0xff, 0x25, a, b, c, d, ..] => {
                    Some((end(6), self.through_slot(end(6), [a, b, c, d])?))
                }
                [0xeb, near, ..] => {
                    Some((end(2), Target::Code(end(2).wrapping_add_signed((near as i8).into()))))
                }
                _ => None,
            }
        })
    }

    /// The same for the functions whose whole addresses are loaded, as for all calls under `-mcmodel=large`.
    fn loads(&self, start: u64, bytes: &'static [u8]) -> impl Iterator<Item = (u64, Target)> {
        bytes.windows(10).zip(start + 10..).filter_map(|(instruction, end)| {
            let [0x48 | 0x49, 0xb8..=0xbf, number @ ..] = instruction else { return None };
            let number = u64::from_le_bytes(*number.first_chunk()?);
            let moved = number.wrapping_add(self.table);
            let target = self.direct(number, 0).or_else(|| self.direct(moved, 0));
            Some((end, target.or_else(|| self.through_slot(moved, [0; 4]))?))
        })
    }

    /// Of a target that is the start of a function.
    fn name(&self, target: Target) -> Option<&'static str> {
        match target {
            Target::Named(name) => Some(name),
            Target::Code(at) => self.function(at).filter(|it| it.1 == at).map(|it| it.0),
        }
    }

    fn exported(&self, name: &str) -> Option<u64> {
        let is_it = |it: &Symbol| it.is_definition() && it.name() == Ok(name);
        self.elf.dynamic_symbols().find(is_it).map(|it| it.address())
    }
}

#[derive(Default)]
pub struct TailCalls {
    files: ByFile<Code>,
    /// By the arguments of [`Self::maker`].
    makers: FxHashMap<(String, u64, Option<String>), Maker>,
    /// Whether any of the rank's code jumps to a function of MPI.
    is_jumped_to: FxHashMap<String, bool>,
}

impl TailCalls {
    fn code(&mut self, path: &str) -> Option<&Code> {
        self.files.get(path, Code::of).map(|code| &*code)
    }

    /// The function of the same file that the call which returns to `address` in `path` leads to.
    pub fn own_callee(&mut self, path: &str, address: u64) -> Option<&'static str> {
        let code = self.code(path)?;
        code.name(code.called(address).filter(|it| matches!(it, Target::Code(_)))?)
    }

    /// The same for one of another file.
    pub fn callee(&mut self, path: &str, address: u64) -> Option<&'static str> {
        if let Target::Named(name) = self.code(path)?.called(address)? { Some(name) } else { None }
    }

    /// Who made the MPI call that returns to `address` in `path`. `call` is its name, if that is known.
    pub fn maker(&mut self, path: &str, address: u64, call: Option<&str>) -> Maker {
        let key = (path.to_owned(), address, call.and_then(mpi_word));
        if let Some(known) = self.makers.get(&key) {
            return known.clone();
        }
        let maker = match (self.code(path).map(|code| code.called(address)), key.2.as_deref()) {
            (Some(Some(target @ Target::Named(name))), _)
                if self.word(path, target, name).is_some() =>
            {
                Maker::Caller
            }
            (Some(Some(target)), word) => self.follow(path, target, word).unwrap_or(Maker::Unknown),
            // The pointer may have been to MPI's function, or to any that jumps there.
            (Some(None), Some(word))
                if self.is_jumped_to(path, word) && !self.loads_only(path, address, word) =>
            {
                Maker::Unknown
            }
            _ => Maker::Caller,
        };
        self.makers.entry(key).or_insert(maker).clone()
    }

    /// The word of a target of this name in `path`, if it is MPI's and not just named like that.
    fn word(&mut self, path: &str, target: Target, name: &str) -> Option<String> {
        mpi_word(name).filter(|word| {
            is_reserved(name, word)
                || match self.place(path, target) {
                    Some((path, _)) => {
                        self.code(&path).is_some_and(|code| libraries::is_mpi(&code.elf))
                    }
                    None => MpiCall::of_word(word).is_some(),
                }
        })
    }

    fn is_jumped_to(&mut self, path: &str, word: &str) -> bool {
        if let Some(&known) = self.is_jumped_to.get(word) {
            return known;
        }
        let is_it = |name: &str| mpi_word(name).as_deref() == Some(word);
        let found = loaded::paths_of_code(path).iter().any(|path| {
            let code = self.code(path).filter(|code| code.slots.values().any(|name| is_it(name)));
            let Some(code) = code else { return false };
            let holder = |(end, target): (u64, Target)| match target {
                Target::Named(name) if is_it(name) => code.function(end - 1),
                _ => None,
            };
            let jumpers = Vec::from_iter(code.text.iter().flat_map(|&(start, bytes)| {
                let loaders = code.loads(start, bytes).filter_map(holder);
                let near = code.jumps(start, bytes).filter_map(holder);
                near.chain(loaders.filter(|it| jumps_by_register(it.2)))
            }));
            jumpers.iter().any(|it| self.word(path, Target::Code(it.1), it.0).is_none())
        });
        *self.is_jumped_to.entry(word.to_owned()).or_insert(found)
    }

    /// Whether the function at `address` loads the call's address, and that of no function which jumps there.
    fn loads_only(&mut self, path: &str, address: u64, word: &str) -> bool {
        let Some(code) = self.code(path) else { return false };
        let Some((_, start, body)) = code.function(address - 1) else { return false };
        let named = |(_, target)| Some((target, code.name(target)?));
        let mut has_call = false;
        for (target, name) in Vec::from_iter(code.loads(start, body).filter_map(named)) {
            match self.word(path, target, name) {
                Some(own) => has_call |= own == word,
                None if self.follow(path, target, Some(word)).is_some() => return false,
                None => {}
            }
        }
        has_call
    }

    /// None if no function that `first` leads to is seen to jump to the call.
    fn follow(&mut self, path: &str, first: Target, word: Option<&str>) -> Option<Maker> {
        let is_call = |own: String| word.is_none_or(|word| word == own);
        let (mut reached, mut next) = (vec![self.place(path, first)?], 0);
        let (mut maker, mut ends) = (None, Vec::new());
        while let Some((path, start)) = reached.get(next).cloned() {
            let code = self.code(&path)?;
            let (name, _, body) = code.function(start).filter(|it| it.1 == start)?;
            let far = jumps_by_register(body).then(|| code.loads(start, body));
            let exits = code.jumps(start, body).chain(far.into_iter().flatten());
            let exits = Vec::from_iter(exits.filter_map(|(end, target)| match target {
                Target::Code(at) if at.wrapping_sub(start) < body.len() as u64 => None,
                _ => Some((end, target, code.name(target)?)),
            }));
            if self.word(&path, Target::Code(start), name).is_some() {
                // A binding or a tool that is linked in. Only the first can be one.
                return Some(Maker::Caller);
            }
            for (end, target, name) in exits {
                match self.word(&path, target, name).map(is_call) {
                    Some(true) if *maker.get_or_insert(next) != next => {
                        return Some(Maker::Unknown);
                    }
                    Some(true) => ends.push(end),
                    Some(false) => {}
                    None => {
                        reached.extend(self.place(&path, target).filter(|it| !reached.contains(it)))
                    }
                }
            }
            next += 1;
        }
        Some(Maker::Jumps(reached.swap_remove(maker?).0, ends))
    }

    /// The file and the address of a target in `path`.
    fn place(&mut self, path: &str, target: Target) -> Option<(String, u64)> {
        match target {
            Target::Code(address) => Some((path.to_owned(), address)),
            Target::Named(name) => loaded::paths_of_code(path).into_iter().find_map(|path| {
                let address = self.code(&path)?.exported(name)?;
                Some((path, address))
            }),
        }
    }
}
