//! What clients sent and got back, and which faults were injected, as one JSON object a line.
//!
//! A call includes its retries, so it takes effect somewhere between its begin and its end. One that
//! never returns is written down as hung.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunId, RunState, TraceId};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use crate::menu::{Job, Question, Workload};

const FILE: &str = "history.jsonl";
const MAX_KEPT_ANSWER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub trace: TraceId,
    pub rank: u32,
    pub number: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Create {
        name: String,
    },
    Upload {
        chunks: Vec<(Key, String)>,
        sealed: bool,
    },
    ReadBack {
        key: Key,
        hash: Option<String>,
    },
    /// A chunk that the trace's seal lacks.
    Intrude {
        trace: TraceId,
    },
    Send {
        name: String,
    },
    Restep {
        name: String,
    },
    /// Asks again for the build of a trace whose build has not failed.
    Rebuild {
        trace: TraceId,
    },
    AwaitTrace {
        name: String,
        workload: Workload,
    },
    DeleteTrace {
        trace: TraceId,
    },
    Submit {
        trace: TraceId,
        job: Job,
        key: String,
        ordered: bool,
    },
    AwaitRun {
        run: RunId,
    },
    Look {
        run: RunId,
    },
    ListRuns {
        trace: TraceId,
    },
    Cancel {
        run: RunId,
    },
    DeleteRun {
        run: RunId,
    },
    Ask {
        run: RunId,
        question: Question,
    },
    /// With the harness's own token.
    Grant {
        user: String,
    },
    /// With a token of that user, which may be one that it made with another.
    UseToken {
        user: String,
    },
    Revoke {
        user: String,
    },
    /// Lasts until the fault is undone.
    Fault {
        kind: String,
        servers: Vec<usize>,
    },
    /// Finds that the upgrade of the latest server has given the work to the new release.
    TakeOver,
    /// Waits for what a cluster without faults must come to.
    Expect {
        what: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Done,
    Hash(String),
    Trace {
        trace: TraceId,
        run: RunId,
        summary: String,
    },
    Run {
        run: RunId,
        state: RunState,
        attempt: u32,
        servers: u32,
        /// Whether it simulated fewer events than its timelines have.
        spared: bool,
        swept: bool,
        result: Option<String>,
    },
    Runs(Vec<RunId>),
    Answer {
        run: RunId,
        hash: String,
    },
    Error(ApiError),
    /// The one server that was asked, once, was silent or said "unavailable".
    Away,
    Hung,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Since 1970, to line up with servers' logs. They never go back.
    pub begin_us: u64,
    pub end_us: u64,
    pub call: Call,
    pub reply: Reply,
}

pub struct History {
    pub dir: PathBuf,
    began: (Instant, u64),
    state: Mutex<State>,
}

struct State {
    /// Gone once the history is closed.
    file: Option<File>,
    pending: BTreeMap<u64, (u64, Call)>,
    next: u64,
}

impl History {
    pub fn create(dir: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(dir.join("answers"))?;
        let file = Some(File::create_new(dir.join(FILE))?);
        let began = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let state = Mutex::new(State { file, pending: BTreeMap::new(), next: 0 });
        Ok(Self { dir: dir.to_owned(), began, state })
    }

    pub fn read(dir: &Path) -> anyhow::Result<Vec<Entry>> {
        let lines = BufReader::new(File::open(dir.join(FILE))?).lines();
        lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
    }

    fn now_us(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_micros() as u64
    }

    pub fn begin(&self, call: Call) -> u64 {
        let mut state = self.state.lock();
        let number = state.next;
        state.next += 1;
        state.pending.insert(number, (self.now_us(), call));
        number
    }

    pub fn end(&self, number: u64, reply: Reply) {
        let mut state = self.state.lock();
        if let Some((begin_us, call)) = state.pending.remove(&number)
            && let Some(file) = &mut state.file
        {
            let entry = Entry { begin_us, end_us: self.now_us(), call, reply };
            let line = serde_json::to_string(&entry).expect("an entry serialises") + "\n";
            file.write_all(line.as_bytes()).expect("the history can be written");
        }
    }

    pub fn record(&self, call: Call, make: impl FnOnce() -> Result<Reply, ApiError>) -> Reply {
        let number = self.begin(call);
        let reply = make().unwrap_or_else(Reply::Error);
        self.end(number, reply.clone());
        reply
    }

    /// Waits until `holds`, and records a hang if that takes longer than `limit`.
    pub fn expect(&self, what: &str, limit: Duration, mut holds: impl FnMut() -> bool) -> bool {
        let (number, began) = (self.begin(Call::Expect { what: what.into() }), Instant::now());
        while !holds() {
            if began.elapsed() > limit {
                self.end(number, Reply::Hung);
                return false;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        self.end(number, Reply::Done);
        true
    }

    /// Waits for all calls that are under way, so that no later fault can shake a stuck one loose.
    pub fn expect_progress(&self, when: &str, limit: Duration) -> bool {
        let next = self.state.lock().next;
        self.expect(&format!("calls end {when}"), limit, || {
            self.state
                .lock()
                .pending
                .range(..next)
                .all(|(_, it)| matches!(it.1, Call::Fault { .. }))
        })
    }

    /// Hashes an answer, and keeps its text so that one that differs can be looked at.
    pub fn keep(&self, answer: &[u8]) -> String {
        let hash = hash(answer);
        let path = self.dir.join("answers").join(&hash);
        if answer.len() <= MAX_KEPT_ANSWER_BYTES && !path.exists() {
            std::fs::write(path, answer).expect("an answer can be written");
        }
        hash
    }

    pub fn close(&self) {
        let pending: Vec<u64> = self.state.lock().pending.keys().copied().collect();
        pending.into_iter().for_each(|number| self.end(number, Reply::Hung));
        self.state.lock().file = None;
    }
}

/// As the HTTP interface writes a chunk's hash.
pub fn hash(bytes: &[u8]) -> String {
    format!("{:032x}", u128::from_be_bytes(ChunkHash::of(bytes).0))
}
