//! Walks another process's stack by the call frame information in its files.
//!
//! The kernel does not give a blocked thread's frame pointer. Where a function needs that, its frame
//! is searched for, and counts only if every call from there to the stack's end leads to its callee.

use std::ops::ControlFlow;
use std::sync::Arc;

use addr2line::gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, EvaluationResult, LittleEndian, Location,
    Register, RegisterRule, UnwindContext, UnwindExpression, UnwindSection, Value, X86_64,
};

use super::capture::State;
use super::code::{self, Target};
use super::modules::{Module, Modules};

const MOST_FRAMES: usize = 128;
/// How much a frame may have grown since its function began, for the search to find it.
const SEARCHED_WORDS: u64 = 2048;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub file: Arc<str>,
    /// Where its function starts in the process.
    pub function: u64,
    /// The same in the terms of the file's symbols, and just after its current instruction's start in those.
    pub entry: u64,
    pub address: u64,
}

#[derive(Clone, Copy)]
struct Registers {
    rip: u64,
    rsp: u64,
    rbp: Option<u64>,
    preserved: [Option<u64>; 5],
}

impl Registers {
    fn of(state: &State) -> Self {
        Self {
            rip: state.rip.wrapping_add(1),
            rsp: state.rsp,
            rbp: state.rbp,
            preserved: state.preserved,
        }
    }

    /// What a function itself has put into those that it must give back to its `caller`.
    fn held(&self, caller: &Self) -> impl Iterator<Item = u64> + use<> {
        let all = |it: &Self| it.preserved.into_iter().chain([it.rbp]);
        all(self).zip(all(caller)).filter(|(own, outer)| own != outer).filter_map(|it| it.0)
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
    pub modules: Modules,
}

impl Module {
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
            let numbers = [X86_64::RBX, X86_64::R12, X86_64::R13, X86_64::R14, X86_64::R15];
            let preserved = std::array::from_fn(|at| saved(numbers[at], own.preserved[at]));
            Some(Caller::Found(Registers { rip, rsp, rbp, preserved }))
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
        Self { modules: Modules::new(process) }
    }

    /// The code before `address`, and that from it on.
    fn code_around(&mut self, address: u64) -> Option<(&'static [u8], &'static [u8])> {
        let module = self.modules.at(address)?;
        module.bytes.split_at_checked(
            (address - module.mapping.range.start + module.mapping.offset) as usize,
        )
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
                self.modules.at(own.rip).and_then(|module| module.step(own, state))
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

    /// Unwinds only as far as `take` wants, and searches for no frame. With each frame comes what the
    /// functions beneath it hold in their registers, innermost first.
    pub fn go_outwards(
        &mut self,
        state: &State,
        mut take: impl FnMut(Frame, &[u64]) -> ControlFlow<()>,
    ) {
        let (mut inner, mut held) = (Registers::of(state), Vec::new());
        self.visit(inner, state, |frame, own| {
            held.extend(std::mem::replace(&mut inner, own).held(&own));
            take(frame, &held)
        });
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
        let mappings = self.modules.mappings();
        (0..SEARCHED_WORDS).map(|word| lowest.wrapping_add(8 * word)).find_map(|rbp| {
            let address = state.word_at(rbp.wrapping_add(8))?;
            let is_code = mappings.iter().any(|it| it.range.contains(&address));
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

    /// Outermost first, as far as they can be found, and whether that is all.
    pub fn unwind(&mut self, state: &State) -> (Vec<Frame>, bool) {
        let (mut frames, mut is_whole) = self.walk(Registers::of(state), state);
        if let Some((last, known)) = frames.last().filter(|it| !is_whole && it.1.rbp.is_none())
            && let Some(outer) = self.search(last.function, *known, state)
        {
            frames.extend(outer.into_iter().skip(1));
            is_whole = true;
        }
        (frames.into_iter().rev().map(|(frame, _)| frame).collect(), is_whole)
    }
}
