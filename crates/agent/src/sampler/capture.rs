//! Reads another thread's registers and stack, with no effect on it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crate::perf::{self, Records};

const STACK_BYTES: usize = 16 << 10;
const RING_PAGES: usize = 16;
const SAMPLE_AFTER: Duration = Duration::from_micros(100);
const LOOKS: u32 = 8;

/// A thread at one moment.
pub struct State<'a> {
    pub rip: u64,
    pub rsp: u64,
    /// The kernel does not tell that of a blocked thread.
    pub rbp: Option<u64>,
    /// The same for `rbx`, and `r12` to `r15`.
    pub preserved: [Option<u64>; 5],
    /// The number of the one in which it is blocked, or -1 if it is blocked outside any.
    pub system_call: Option<i64>,
    /// From `rsp` up. Older frames change slowly enough to be read later.
    stack: Vec<u64>,
    memory: Option<&'a File>,
}

impl<'a> State<'a> {
    /// Takes a timer's record from its registers on.
    pub fn of_sample(words: &[u64], memory: Option<&'a File>) -> Option<Self> {
        let (&[perf::ABI_64, rbx, rbp, rsp, rip, r12, r13, r14, r15], rest) =
            words.split_first_chunk()?
        else {
            return None;
        };
        let &[_, ref stack @ .., filled_bytes] = rest else { return None };
        let preserved = [rbx, r12, r13, r14, r15].map(Some);
        let stack = stack.get(..filled_bytes as usize / 8)?.to_vec();
        Some(Self { rip, rsp, rbp: Some(rbp), preserved, system_call: None, stack, memory })
    }

    pub fn word_at(&self, address: u64) -> Option<u64> {
        let copied =
            address.checked_sub(self.rsp).and_then(|above| self.stack.get(above as usize / 8));
        copied.copied().or_else(|| {
            let mut word = [0; 8];
            self.memory?.read_exact_at(&mut word, address).ok().map(|()| u64::from_le_bytes(word))
        })
    }
}

/// Finds a thread while it is blocked.
pub struct Blocked {
    system_call: Option<File>,
    memory: Option<File>,
}

impl Blocked {
    pub fn open(process: u32, thread: u32) -> Self {
        let open = |name| File::open(format!("/proc/{process}/task/{thread}/{name}")).ok();
        let memory = open("mem");
        Self { system_call: memory.as_ref().and_then(|_| open("syscall")), memory }
    }

    pub fn is_allowed(&self) -> bool {
        self.system_call.is_some()
    }

    /// Its system call, `rip` and `rsp`, unless it runs.
    pub fn place(&self) -> Option<(i64, u64, u64)> {
        let mut text = [0; 256];
        let length = self.system_call.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut words = str::from_utf8(&text[..length]).ok()?.split_whitespace();
        let call = words.next()?.parse().ok()?;
        let mut last = || u64::from_str_radix(words.next_back()?.strip_prefix("0x")?, 16).ok();
        Some((call, last()?, last()?))
    }

    pub fn capture(&self) -> Option<State<'_>> {
        let ((call, rip, rsp), mut bytes) = (self.place()?, vec![0; STACK_BYTES]);
        let length = self.memory.as_ref()?.read_at(&mut bytes, rsp).ok()?;
        let stack = bytes[..length].as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        let (system_call, memory) = (Some(call), self.memory.as_ref());
        (self.place()? == (call, rip, rsp)).then_some(State {
            rip,
            rsp,
            rbp: None,
            preserved: [None; 5],
            system_call,
            stack,
            memory,
        })
    }
}

/// Finds a thread whether it runs or not.
pub struct Target {
    blocked: Blocked,
    timer: Option<Records>,
}

impl Target {
    pub fn open(process: u32, thread: u32) -> Self {
        let timer = perf::open_stack_timer(thread, SAMPLE_AFTER, STACK_BYTES);
        let timer = timer.and_then(|timer| Records::of(timer, RING_PAGES));
        Self { blocked: Blocked::open(process, thread), timer }
    }

    pub fn capture(&self) -> Option<State<'_>> {
        self.blocked.capture().or_else(|| self.running())
    }

    fn running(&self) -> Option<State<'_>> {
        let (timer, mut state) = (self.timer.as_ref()?, None);
        timer.take(|_, _| ());
        timer.fire_once();
        let _ = (1..=LOOKS).any(|look| {
            std::thread::sleep(2 * look * SAMPLE_AFTER);
            timer.has_any()
        });
        timer.disable();
        timer.take(|kind, words| {
            if kind == perf::SAMPLE && state.is_none() {
                state = State::of_sample(words, self.blocked.memory.as_ref());
            }
        });
        state
    }
}
