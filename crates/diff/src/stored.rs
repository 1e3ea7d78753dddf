//! How summaries are stored: a byte for the version, and then postcard.
//!
//! A summary outlives its trace's events, so it cannot be made again. A new layout gets a new version,
//! and every earlier one must still be read. What is only added follows the value, where earlier releases do not look.

use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("its summary is damaged")]
    Damaged,
    #[error("its summary has version {0}, which a later release wrote")]
    Later(u8),
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("a summary is plain data")
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    Ok(decode_with_addition::<T, ()>(bytes)?.0)
}

/// The addition is the default if its writer knew none.
pub(crate) fn decode_with_addition<'a, T: Deserialize<'a>, A: Deserialize<'a> + Default>(
    bytes: &'a [u8],
) -> Result<(T, A), Unreadable> {
    let mut parts = Parts::of(bytes)?;
    Ok((parts.next()?.ok_or(Unreadable::Damaged)?, parts.next()?.unwrap_or_default()))
}

/// A value and its additions, which are read in turn.
pub(crate) struct Parts<'a>(&'a [u8]);

impl<'a> Parts<'a> {
    pub fn of(bytes: &'a [u8]) -> Result<Self, Unreadable> {
        match bytes {
            [VERSION, rest @ ..] => Ok(Self(rest)),
            &[version, ..] if version > VERSION => Err(Unreadable::Later(version)),
            _ => Err(Unreadable::Damaged),
        }
    }

    /// None if its writer knew no more.
    pub fn next<T: Deserialize<'a>>(&mut self) -> Result<Option<T>, Unreadable> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (value, rest) = postcard::take_from_bytes(self.0).or(Err(Unreadable::Damaged))?;
        self.0 = rest;
        Ok(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summary::{Kind, OutsideSteps, RankTime, Role, StepTime, Steps};
    use crate::{HostTally, JobHosts, TraceSummary};

    #[test]
    fn summaries_of_version_1_open_for_ever() {
        let head = b"\x01\x01\x14\x01\x18\x01\x07\x01h\x01\x00\x02";
        let series = b"\x01\x01r\x04\x01\x00\x01\x04\x06\x08\x0a\x0c\x01\x07\x0c\x1a\x1c\x01\x08\x12\x0a\x16";
        let summary: TraceSummary = decode(&[&head[..], series].concat()).unwrap();
        assert_eq!(
            (&summary.steps_ns[..], summary.steps, summary.total_ns),
            (&[10][..], Steps::Found, 12)
        );
        assert_eq!(
            (&summary.nodes[0], summary.ranks[0].role),
            (&(7, "h".into()), Role::FarmWorker)
        );
        let series = summary.series(&("r".into(), Kind::Files)).unwrap();
        let time = RankTime {
            rank: 0,
            pieces: 1,
            steady_ns: 2,
            steady_error_ns: 3,
            delay_ns: 4,
            delay_error_ns: 5,
            stretch_ns: 6,
            delay_step: Some(7),
            outside: OutsideSteps { pieces: 12, steady_ns: 13, delay_ns: 14 },
            ..RankTime::default()
        };
        assert_eq!(series.ranks, [time]);
        assert_eq!(series.steps, [StepTime { step: 8, ns: 9, pieces: 10, longest_ns: 11 }]);

        let hosts = b"\x01\x01\x01n\x02\x01\x08\x03\x01\x03n09\x14\x01\x04\x01r";
        let mut tally = HostTally::default();
        tally.add("t", JobHosts::decode(hosts).unwrap());
        let nodes = tally.finish().nodes;
        let told = Vec::from_iter(nodes.iter().map(|node| (&*node.host, node.lost_ns.0)));
        assert_eq!(told, [("n09", 10), ("n08", 0), ("n10", 0)]);
        assert_eq!(JobHosts::decode(b"\x02"), Err(Unreadable::Later(2)));
    }
}
