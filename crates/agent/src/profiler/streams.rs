//! Tells whether a runtime formats for a file or for a string, by the stream that its functions hold.

use std::fs::File;
use std::os::unix::fs::FileExt;

use ripplecast_trace::inside::Activity;
use rustc_hash::FxHashMap;

use crate::sampler::{Frame, State};

const MOST_TEXT_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Runtime {
    C,
    Cpp,
    Gfortran,
    IntelFortran,
}

pub struct Streams {
    /// The rank's, where the host lets it be read.
    memory: Option<File>,
    /// What each of the program's calls was last seen to be for.
    calls: FxHashMap<Frame, Activity>,
}

/// A rank's stack as it was sampled, and the rest of its memory as it is now.
struct View<'a> {
    state: &'a State<'a>,
    memory: Option<&'a File>,
}

impl View<'_> {
    fn word(&self, address: u64, offset: i64) -> Option<u64> {
        let (address, mut word) = (address.checked_add_signed(offset)?, [0; 8]);
        self.state.word_at(address).or_else(|| {
            self.memory?.read_exact_at(&mut word, address).ok().map(|()| u64::from_le_bytes(word))
        })
    }

    fn text(&self, address: u64) -> Option<String> {
        let mut bytes = [0; MOST_TEXT_BYTES as usize];
        let length = self.memory?.read_at(&mut bytes, address).ok()?;
        Some(std::ffi::CStr::from_bytes_until_nul(&bytes[..length]).ok()?.to_str().ok()?.into())
    }

    /// Of glibc's `FILE`. Those on the stack are its own buffers, whatever they serve.
    fn c_has_file(&self, stream: u64) -> Option<bool> {
        const MAGIC: u32 = 0xfbad;
        const IS_FILE: u32 = 0x2000;
        const DESCRIPTOR_AT: i64 = 112;
        const CLOSED: i32 = -1;
        let flags = self.word(stream, 0)? as u32;
        (flags >> 16 == MAGIC && self.state.word_at(stream).is_none()).then_some(())?;
        match self.word(stream, DESCRIPTOR_AT)? as i32 {
            CLOSED if flags & IS_FILE != 0 => None,
            descriptor => Some(flags & IS_FILE != 0 && descriptor >= 0),
        }
    }

    /// Of the parameters that gfortran's code leaves on its stack for a formatted `read` or `write`. They
    /// begin with flags, the unit, the source file's name and the line.
    fn fortran_has_file(&self, statement: u64, caller: &Frame) -> Option<bool> {
        const HAS_FORMAT_OR_LIST: u32 = 1 << 12 | 1 << 7;
        const HAS_INTERNAL_UNIT: u32 = 1 << 14;
        const NEAR: u64 = 1 << 30;
        (statement.checked_sub(self.state.rsp)? < NEAR).then_some(())?;
        let [flags, source, line] = [0, 8, 16].map(|offset| self.word(statement, offset));
        let is_it = flags? as u32 & HAS_FORMAT_OR_LIST != 0
            && source?.abs_diff(caller.function) < NEAR
            && (1..1 << 24).contains(&(line? as u32));
        is_it.then_some(flags? as u32 & HAS_INTERNAL_UNIT == 0)
    }

    /// Of a C++ stream or its buffer, by the name of its type.
    fn cpp_has_file(&self, object: u64) -> Option<bool> {
        let type_info = self.word(self.word(object, 0)?, -8)?;
        let name = self.text(self.word(type_info, 8)?)?;
        let kinds =
            [("stringstream", false), ("stringbuf", false), ("fstream", true), ("filebuf", true)];
        kinds.into_iter().find(|(kind, _)| name.contains(kind)).map(|(_, has_file)| has_file)
    }
}

impl Streams {
    pub fn new(process: u32) -> Self {
        let memory = File::open(format!("/proc/{process}/mem")).ok();
        Self { memory, calls: FxHashMap::default() }
    }

    /// `held` is what the runtime's functions beneath `caller` have in their registers, innermost first.
    pub fn activity(
        &mut self,
        state: &State,
        (caller, runtime): (&Frame, Runtime),
        held: &[u64],
    ) -> Option<Activity> {
        let view = View { state, memory: self.memory.as_ref() };
        let has_file =
            held.iter().rev().filter(|&&it| it % 8 == 0).find_map(|&address| match runtime {
                Runtime::C => view.c_has_file(address),
                Runtime::Cpp => view.cpp_has_file(address),
                Runtime::Gfortran => view.fortran_has_file(address, caller),
                Runtime::IntelFortran => None,
            });
        if let Some(has_file) = has_file {
            let activity = if has_file { Activity::FileIo } else { Activity::Compute };
            self.calls.insert(caller.clone(), activity);
        }
        self.calls.get(caller).copied()
    }
}
