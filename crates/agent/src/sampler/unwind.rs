//! Walks another process's stack by the call frame information in its files.
//!
//! The kernel does not give a blocked thread's frame pointer. Where a function needs that, its frame
//! is searched for, and counts only if every call from there to the stack's end leads to its callee.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use addr2line::gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, EvaluationResult, LittleEndian, Location,
    Register, RegisterRule, UnwindContext, UnwindExpression, UnwindSection, Value, X86_64,
};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection, ObjectSegment};

use super::capture::State;
use super::code::{self, Target};

const MOST_FRAMES: usize = 128;
/// How much a frame may have grown since its function began, for the search to find it.
const SEARCHED_WORDS: u64 = 2048;
const VDSO: &str = "[vdso]";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub file: Arc<str>,
    /// Where its function starts in the process.
    pub function: u64,
    /// The same in the terms of the file's symbols, and just after its current instruction's start in those.
    pub entry: u64,
    pub address: u64,
}

/// A file's code, as the process has it mapped.
struct Module {
    range: Range<u64>,
    /// Where that starts in the file.
    offset: u64,
    path: Arc<str>,
    bytes: &'static [u8],
    /// What the process's addresses lie above the file's.
    bias: u64,
    /// The address and the bytes of `.eh_frame_hdr` and `.eh_frame`.
    sections: [(u64, Range<usize>); 2],
}

#[derive(Clone, Copy)]
struct Registers {
    rip: u64,
    rsp: u64,
    rbp: Option<u64>,
}

impl Registers {
    fn of(state: &State) -> Self {
        Self { rip: state.rip.wrapping_add(1), rsp: state.rsp, rbp: state.rbp }
    }
}

#[derive(Clone, Copy)]
enum Caller {
    Found(Registers),
    /// The frame is the outermost.
    None,
    Unknown,
}

pub struct Unwinder {
    process: u32,
    modules: Vec<Module>,
    unreadable_pages: BTreeSet<u64>,
}

/// The addresses, the offset and the file of each mapping of code.
fn mappings(process: &str) -> Vec<(Range<u64>, u64, String)> {
    let number = |digits| u64::from_str_radix(digits, 16).ok();
    let maps = fs::read_to_string(format!("/proc/{process}/maps")).unwrap_or_default();
    Vec::from_iter(maps.lines().filter_map(|line| {
        let [range, rights, offset, _, _, path] = Vec::from_iter(line.splitn(6, ' '))[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let (range, offset, path) =
            (number(start)?..number(end)?, number(offset)?, path.trim_start());
        rights.contains('x').then(|| (range, offset, path.to_owned()))
    }))
}

impl Module {
    fn at(process: u32, address: u64) -> Option<Self> {
        let (range, offset, path) =
            mappings(&process.to_string()).into_iter().find(|it| it.0.contains(&address))?;
        let (path, bytes) = if path == VDSO {
            // Every process has the same one.
            let (own, ..) = mappings("self").into_iter().find(|it| it.2 == VDSO)?;
            let mut bytes = vec![0; (own.end - own.start) as usize];
            File::open("/proc/self/mem").ok()?.read_exact_at(&mut bytes, own.start).ok()?;
            (path, &*bytes.leak())
        } else {
            crate::loaded::map(&path)?
        };
        let elf = ElfFile64::<Endianness>::parse(bytes).ok()?;
        let in_file = address - range.start + offset;
        let own_address = elf.segments().find_map(|segment| {
            let (start, length) = segment.file_range();
            Some(segment.address() + in_file.checked_sub(start).filter(|&into| into < length)?)
        });
        let section = |name| {
            let section = elf.section_by_name(name)?;
            let (start, length) = section.file_range()?;
            Some((section.address(), start as usize..start.checked_add(length)? as usize))
        };
        let (bias, sections) = (
            address.wrapping_sub(own_address?),
            [section(".eh_frame_hdr")?, section(".eh_frame")?],
        );
        Some(Self { range, offset, path: path.into(), bytes, bias, sections })
    }

    /// The frame that has these registers, and those of its caller if they can be found.
    fn step(&self, own: Registers, state: &State) -> Option<(Frame, Caller)> {
        let [(index_at, index), (table_at, table)] = self.sections.clone();
        let bases = BaseAddresses::default().set_eh_frame_hdr(index_at).set_eh_frame(table_at);
        let index = EhFrameHdr::new(self.bytes.get(index)?, LittleEndian).parse(&bases, 8).ok()?;
        let (table, address) =
            (EhFrame::new(self.bytes.get(table)?, LittleEndian), own.rip.wrapping_sub(self.bias));
        let within = address.wrapping_sub(1);
        let entry = index
            .table()?
            .fde_for_address(&table, &bases, within, EhFrame::cie_from_offset)
            .ok()?;
        let register = |number: Register| match number {
            X86_64::RSP => Some(own.rsp),
            X86_64::RBP => own.rbp,
            X86_64::RA => Some(own.rip.wrapping_sub(1)),
            _ => None,
        };
        // Functions that align their stack for vectors describe it in expressions.
        let evaluate = |expression: &UnwindExpression<usize>| {
            let mut evaluation = expression.get(&table).ok()?.evaluation(entry.cie().encoding());
            evaluation.set_max_iterations(64);
            let mut next = evaluation.evaluate();
            loop {
                next = match next.ok()? {
                    EvaluationResult::RequiresRegister { register: number, .. } => {
                        evaluation.resume_with_register(Value::Generic(register(number)?))
                    }
                    EvaluationResult::RequiresMemory { address, .. } => {
                        evaluation.resume_with_memory(Value::Generic(state.word_at(address)?))
                    }
                    EvaluationResult::Complete => break,
                    _ => return None,
                };
            }
            let Location::Address { address } = evaluation.result().first()?.location else {
                return None;
            };
            Some(address)
        };
        let caller = || {
            let mut context = UnwindContext::new();
            let rules = entry.unwind_info_for_address(&table, &bases, &mut context, within).ok()?;
            if rules.register(X86_64::RA) == RegisterRule::Undefined {
                return Some(Caller::None);
            }
            let rsp = match rules.cfa() {
                CfaRule::RegisterAndOffset { register: base, offset } => {
                    register(*base)?.wrapping_add_signed(*offset)
                }
                CfaRule::Expression(expression) => evaluate(expression)?,
            };
            let saved = |number, unchanged| match rules.register(number) {
                RegisterRule::Offset(offset) => state.word_at(rsp.wrapping_add_signed(offset)),
                RegisterRule::Expression(expression) => state.word_at(evaluate(&expression)?),
                RegisterRule::Undefined | RegisterRule::SameValue => unchanged,
                _ => None,
            };
            let (rip, rbp) = (saved(X86_64::RA, None)?, saved(X86_64::RBP, own.rbp));
            Some(Caller::Found(Registers { rip, rsp, rbp }))
        };
        let function = entry.initial_address().wrapping_add(self.bias);
        Some((
            Frame { file: self.path.clone(), function, entry: entry.initial_address(), address },
            caller().unwrap_or(Caller::Unknown),
        ))
    }
}

impl Unwinder {
    pub fn new(process: u32) -> Self {
        Self { process, modules: Vec::new(), unreadable_pages: BTreeSet::new() }
    }

    fn module(&mut self, address: u64) -> Option<&Module> {
        if !self.modules.iter().any(|module| module.range.contains(&address)) {
            if self.unreadable_pages.contains(&(address >> 12)) {
                return None;
            }
            match Module::at(self.process, address) {
                Some(module) => self.modules.push(module),
                None => _ = self.unreadable_pages.insert(address >> 12),
            }
        }
        self.modules.iter().find(|module| module.range.contains(&address))
    }

    /// The code before `address`, and that from it on.
    fn code_around(&mut self, address: u64) -> Option<(&'static [u8], &'static [u8])> {
        let module = self.module(address)?;
        module.bytes.split_at_checked((address - module.range.start + module.offset) as usize)
    }

    /// Whether the call that returns to `address` leads to `function`. None if it is through a pointer.
    fn calls(&mut self, address: u64, function: u64, state: &State) -> Option<bool> {
        let target = match self.code_around(address).and_then(|code| code::call_before(code.0)) {
            None => None,
            Some(Target::Unknown) => return None,
            Some(Target::StoredAt(slot)) => state.word_at(address.wrapping_add_signed(slot)),
            Some(Target::At(distance)) => {
                let target = address.wrapping_add_signed(distance);
                let slot = self.code_around(target).and_then(|code| code::linkage_slot(code.1));
                slot.map_or(Some(target), |slot| state.word_at(target.wrapping_add_signed(slot)))
            }
        };
        Some(target == Some(function))
    }

    /// Gives `take` the frames from the innermost on. Returns whether it came to the outermost.
    fn visit(
        &mut self,
        first: Registers,
        state: &State,
        mut take: impl FnMut(Frame, Registers) -> ControlFlow<()>,
    ) -> bool {
        let (mut next, mut depths) = (Caller::Found(first), 0..MOST_FRAMES);
        while let Caller::Found(own) = next
            && depths.next().is_some()
            && let Some((frame, caller)) =
                self.module(own.rip).and_then(|module| module.step(own, state))
            && take(frame, own).is_continue()
        {
            next = caller;
        }
        matches!(next, Caller::None)
    }

    /// Innermost first, each with its registers, and whether the last is the outermost.
    fn walk(&mut self, first: Registers, state: &State) -> (Vec<(Frame, Registers)>, bool) {
        let mut frames = Vec::new();
        let is_whole = self.visit(first, state, |frame, own| {
            frames.push((frame, own));
            ControlFlow::Continue(())
        });
        (frames, is_whole)
    }

    /// Unwinds only as far as `take` wants, and searches for no frame.
    pub fn go_outwards(&mut self, state: &State, mut take: impl FnMut(Frame) -> ControlFlow<()>) {
        self.visit(Registers::of(state), state, |frame, _| take(frame));
    }

    /// The frames from that of `function` outwards, for which `known` lacks the frame pointer. Unused
    /// variables still hold the return addresses of earlier calls, which must not pass.
    fn search(
        &mut self,
        function: u64,
        known: Registers,
        state: &State,
    ) -> Option<Vec<(Frame, Registers)>> {
        let lowest = known.rsp.wrapping_add(code::least_frame_bytes(self.code_around(function)?.1));
        let mappings = mappings(&self.process.to_string());
        (0..SEARCHED_WORDS).map(|word| lowest.wrapping_add(8 * word)).find_map(|rbp| {
            let address = state.word_at(rbp.wrapping_add(8))?;
            let is_code = mappings.iter().any(|(range, ..)| range.contains(&address));
            if !is_code || !self.calls(address, function, state).unwrap_or(rbp == lowest) {
                return None;
            }
            let (frames, is_whole) = self.walk(Registers { rbp: Some(rbp), ..known }, state);
            let mut links = frames.iter().zip(frames.iter().skip(1));
            let holds = links.all(|((callee, _), (_, caller))| {
                self.calls(caller.rip, callee.function, state) != Some(false)
            });
            (is_whole && holds).then_some(frames)
        })
    }

    /// Outermost first, as far as they can be found.
    pub fn unwind(&mut self, state: &State) -> Vec<Frame> {
        let (mut frames, is_whole) = self.walk(Registers::of(state), state);
        if let Some((last, known)) = frames.last().filter(|it| !is_whole && it.1.rbp.is_none())
            && let Some(outer) = self.search(last.function, *known, state)
        {
            frames.extend(outer.into_iter().skip(1));
        }
        frames.into_iter().rev().map(|(frame, _)| frame).collect()
    }
}
