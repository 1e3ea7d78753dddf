//! The first line: `#Paraver (date):end_ns:nodes(cpus):applications:tasks(threads:node,...)...`.

use ripplecast_trace::MAX_RANKS;

use crate::import::MAX_TIME_NS;

pub(super) struct Header {
    unit_ns: u64,
    pub end_ns: i64,
    pub applications: u64,
    /// For each task of the first application, its node, counted from 1.
    pub nodes: Vec<u32>,
}

impl Header {
    pub fn parse(line: &[u8]) -> Result<Self, String> {
        let header = str::from_utf8(line).ok().and_then(Self::read);
        let header = header.ok_or("this is not the header of a Paraver trace")?;
        match header.nodes.len() <= MAX_RANKS as usize {
            true => Ok(header),
            false => Err(format!("the trace is past the limit of {MAX_RANKS} ranks")),
        }
    }

    fn read(line: &str) -> Option<Self> {
        let (end, rest) = line.strip_prefix("#Paraver")?.split_once("):")?.1.split_once(':')?;
        let (end, unit_ns) = match end.split_once('_').unwrap_or((end, "us")) {
            (end, "ns") => (end, 1),
            (end, "us") => (end, 1_000),
            (end, "ms") => (end, 1_000_000),
            _ => return None,
        };
        let (applications, rest) = rest.split_once(':')?.1.split_once(':')?;
        let (count, tasks) = rest.split_once(')')?.0.split_once('(')?;
        let node = |task: &str| task.split_once(':')?.1.parse().ok();
        let nodes: Vec<u32> = tasks.split(',').map(node).collect::<Option<_>>()?;
        let mut header =
            Self { unit_ns, end_ns: 0, applications: applications.parse().ok()?, nodes };
        header.end_ns = header.time_ns(end.parse().ok()?).ok()?;
        (count.parse() == Ok(header.nodes.len())).then_some(header)
    }

    pub fn time_ns(&self, time: u64) -> Result<i64, String> {
        let ns = time.checked_mul(self.unit_ns).filter(|&ns| ns <= MAX_TIME_NS as u64);
        ns.map(|ns| ns as i64).ok_or_else(|| format!("the time {time} is too large"))
    }
}
