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
use rustc_hash::FxHashMap;

use crate::loaded;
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

/// Such as `waitall`, if the symbol is a function of MPI in any language.
fn mpi_word(symbol: &str) -> Option<String> {
    let lower = symbol.trim_matches('_').to_ascii_lowercase();
    let prefixes = ["mpi_", "pmpi_", "mpix_", "pmpix_", "ompi_", "zn3mpi", "znk3mpi"];
    let word = prefixes.iter().find_map(|prefix| lower.strip_prefix(prefix))?;
    let endings = ["_large", "_f08ts", "_f08", "_f", "_c"];
    Some(endings.iter().fold(word, |word, end| word.strip_suffix(end).unwrap_or(word)).to_owned())
}

struct Code {
    elf: Elf,
    /// Each section of code, with its address.
    text: Vec<(u64, &'static [u8])>,
    /// The symbols whose addresses the dynamic linker writes, by where it does.
    slots: FxHashMap<u64, &'static str>,
}

impl Code {
    fn of(path: &str) -> Option<Self> {
        let elf = Elf::parse(loaded::map(path)?.1).ok()?;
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
        Some(Self { slots: slots.collect(), text, elf })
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

    fn exported(&self, name: &str) -> Option<u64> {
        let is_it = |it: &Symbol| it.is_definition() && it.name() == Ok(name);
        self.elf.dynamic_symbols().find(is_it).map(|it| it.address())
    }
}

#[derive(Default)]
pub struct TailCalls {
    files: FxHashMap<String, Option<Code>>,
    /// By the arguments of [`Self::maker`].
    makers: FxHashMap<(String, u64, Option<String>), Maker>,
    /// Whether any of the rank's code jumps to a function of MPI.
    is_jumped_to: FxHashMap<String, bool>,
}

impl TailCalls {
    fn code(&mut self, path: &str) -> Option<&Code> {
        self.files.entry(path.to_owned()).or_insert_with(|| Code::of(path)).as_ref()
    }

    /// Who made the MPI call that returns to `address` in `path`. `call` is its name, if that is known.
    pub fn maker(&mut self, path: &str, address: u64, call: Option<&str>) -> Maker {
        let key = (path.to_owned(), address, call.and_then(mpi_word));
        if let Some(known) = self.makers.get(&key) {
            return known.clone();
        }
        let maker = match (self.code(path).map(|code| code.called(address)), key.2.as_deref()) {
            (Some(Some(Target::Named(name))), _) if mpi_word(name).is_some() => {
                return Maker::Caller;
            }
            (Some(Some(target)), word) => self.follow(path, target, word).unwrap_or(Maker::Unknown),
            // The pointer may have been to MPI's function, or to any that jumps there.
            (Some(None), Some(word)) if self.is_jumped_to(path, word) => Maker::Unknown,
            _ => Maker::Caller,
        };
        self.makers.entry(key).or_insert(maker).clone()
    }

    fn is_jumped_to(&mut self, path: &str, word: &str) -> bool {
        if let Some(&known) = self.is_jumped_to.get(word) {
            return known;
        }
        let is_it = |name: &str| mpi_word(name).as_deref() == Some(word);
        let found = loaded::paths_of_code(path).iter().any(|path| {
            let code = self.code(path).filter(|code| code.slots.values().any(|name| is_it(name)));
            code.is_some_and(|code| {
                let mut jumps =
                    code.text.iter().flat_map(|&(start, bytes)| code.jumps(start, bytes));
                jumps.any(|(end, target)| {
                    matches!(target, Target::Named(name) if is_it(name))
                        && function_at(&code.elf, end - 1).is_some_and(|it| !is_of_mpi(&it))
                })
            })
        });
        *self.is_jumped_to.entry(word.to_owned()).or_insert(found)
    }

    /// None unless exactly one function that `first` leads to jumps to the call.
    fn follow(&mut self, path: &str, first: Target, word: Option<&str>) -> Option<Maker> {
        let is_call = |own: String| word.is_none_or(|word| word == own);
        let (mut reached, mut next) = (vec![self.place(path, first)?], 0);
        let (mut maker, mut ends) = (None, Vec::new());
        while let Some((path, start)) = reached.get(next).cloned() {
            let code = self.code(&path)?;
            let starting = |at| function_at(&code.elf, at).filter(|it| it.address() == at);
            let function = starting(start)?;
            if is_of_mpi(&function) {
                // A binding or a tool that is linked in. Only the first can be one.
                return Some(Maker::Caller);
            }
            let mut onward = Vec::new();
            let body = code.bytes_from(start)?.get(..function.size() as usize)?;
            for (end, target) in code.jumps(start, body) {
                let name = match target {
                    Target::Named(name) => Some(name),
                    Target::Code(at) if at.wrapping_sub(start) < function.size() => None,
                    Target::Code(at) => starting(at).and_then(|it| it.name().ok()),
                };
                match name.map(|name| mpi_word(name).map(is_call)) {
                    Some(Some(true)) if *maker.get_or_insert(next) != next => return None,
                    Some(Some(true)) => ends.push(end),
                    Some(None) => onward.push(target),
                    _ => {}
                }
            }
            for target in onward {
                reached.extend(self.place(&path, target).filter(|it| !reached.contains(it)));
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

fn is_of_mpi(function: &Symbol) -> bool {
    function.name().ok().and_then(mpi_word).is_some()
}
