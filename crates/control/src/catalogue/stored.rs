//! The catalogue and its changes as Raft stores them, in this release and in earlier ones.
//!
//! A restart replays the log, so a change must keep the effect that it had when it was committed.
//! Each therefore ends with the version of the rules that it was made under.

use std::collections::BTreeMap;
use std::io;

use ripplecast_common::ApiError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Catalogue, Change, Command, Outcome, Rules, v1, v2, v3, v4};
use crate::{Time, records};

const VERSION: u8 = Rules::V8 as u8;
/// The first whose changes have tags, and whose snapshots have a heading.
const FIRST_TAGGED: u8 = 4;
/// Version 1 begins with the number of changes applied, which in a snapshot is never zero.
const SNAPSHOT_MARK: u8 = 0;

fn too_new(version: u8) -> io::Error {
    let cause = format!("it has version {version}, and this release reads up to {VERSION}");
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// `imbl` itself would reserve whatever length damaged bytes state.
pub(super) fn read_map<'de, D, K, V>(deserializer: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    Ok(BTreeMap::<K, V>::deserialize(deserializer)?.into())
}

impl Change {
    /// A change and its tag, unless a release without tags made it.
    pub(crate) fn tagged(encoded: &[u8]) -> Option<(Self, u32)> {
        let (change, version, tag): (_, u8, _) = records::decode(encoded).ok()?;
        (version >= FIRST_TAGGED).then_some((change, tag))
    }

    /// Whether an undamaged change has a command or rules that this release does not know.
    pub(crate) fn is_from_later_release(encoded: &[u8]) -> bool {
        !matches!(postcard::take_from_bytes::<Self>(encoded), Ok((_, [] | [..=VERSION, ..])))
    }
}

impl Catalogue {
    /// A change for the log, in a form that every member reads. The ids that it gives out get this `tag`.
    pub(crate) fn encode_change(&self, command: Command, time: Time, tag: u32) -> Vec<u8> {
        let (change, rules) =
            (Change { unix_ms: time.latest.unix_ms(), command }, self.agreed_rules());
        let doubt_ms = change.unix_ms - time.earliest.unix_ms();
        match rules {
            Rules::V5 => records::encode(&(change, rules as u8, tag)),
            _ => records::encode(&(change, rules as u8, tag, doubt_ms)),
        }
    }

    /// Applies a change from the log. One without a version leaves the rules as they are.
    pub(crate) fn replay(&mut self, encoded: &[u8]) -> io::Result<Result<Outcome, ApiError>> {
        match postcard::take_from_bytes(encoded).map_err(io::Error::other)? {
            (change, []) => Ok(self.apply_by_present_rules(&change, 0)),
            (change, [version @ (2 | 3)]) => {
                self.rules = self.rules.max(if *version == 2 { Rules::V2 } else { Rules::V3 });
                Ok(self.apply_by_present_rules(&change, 0))
            }
            (change, [version @ (4 | 5), tag @ ..]) => {
                self.tag = records::decode(tag)?;
                self.rules = self.rules.max(if *version == 4 { Rules::V4 } else { Rules::V5 });
                Ok(self.apply_by_present_rules(&change, 0))
            }
            (change, [version @ 6..=VERSION, rest @ ..]) => {
                let (tag, doubt_ms) = records::decode(rest)?;
                self.tag = tag;
                self.rules = self.rules.max(match version {
                    6 => Rules::V6,
                    7 => Rules::V7,
                    _ => Rules::V8,
                });
                Ok(self.apply_by_present_rules(&change, doubt_ms))
            }
            (_, [version, ..]) => Err(too_new(*version)),
        }
    }

    /// A snapshot of the catalogue, and of whatever goes with it.
    pub(crate) fn snapshot(&self, heading: &impl Serialize, beside: &impl Serialize) -> Vec<u8> {
        let version = self.rules.max(Rules::V5) as u8;
        let all = (SNAPSHOT_MARK, version, records::encode(heading), self, beside);
        records::encode_large(&all, self.memory_bytes())
    }

    /// Refuses a backup's catalogue that a member would, or did when this change was first applied.
    pub(super) fn check_all_read(&self, snapshot: &[u8]) -> Result<(), ApiError> {
        let oldest = match self.rules {
            rules if rules < Rules::V6 => "0.5.0",
            Rules::V6 => "0.6.0",
            Rules::V7 => "0.7.0",
            _ => return Ok(()),
        };
        Self::check_is_read_by(snapshot, oldest)
    }

    /// The same for one server's release, such as `0.7.0`.
    pub fn check_is_read_by(snapshot: &[u8], release: &str) -> Result<(), ApiError> {
        match (snapshot, release.rsplit_once('.').map(|(series, _)| series)) {
            ([SNAPSHOT_MARK, 6..=VERSION, ..], Some("0.5"))
            | ([SNAPSHOT_MARK, 7..=VERSION, ..], Some("0.6"))
            | ([SNAPSHOT_MARK, VERSION, ..], Some("0.7")) => {}
            _ => return Ok(()),
        }
        Err(ApiError::conflict(format!("a server of {release} cannot read this backup"))
            .cure("upgrade all servers, and run this command again"))
    }

    /// Whether a backup's catalogue may be from a server of release 0.7.0, which left the topologies out.
    pub fn backup_lacks_topologies(snapshot: &[u8]) -> bool {
        snapshot.starts_with(&[SNAPSHOT_MARK, Rules::V7 as u8])
    }

    pub(crate) fn is_from_later_release(snapshot: &[u8]) -> bool {
        matches!(snapshot, [SNAPSHOT_MARK, version, ..] if *version > VERSION)
    }

    /// The part of a snapshot that is read without the catalogue. Releases before 0.4.0 wrote none.
    pub(crate) fn heading_of<T: DeserializeOwned>(snapshot: &[u8]) -> Option<T> {
        let [SNAPSHOT_MARK, FIRST_TAGGED..=VERSION, rest @ ..] = snapshot else { return None };
        records::decode(postcard::from_bytes(rest).ok()?).ok()
    }

    pub(crate) fn from_snapshot<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(Self, T)> {
        let (old, beside): (v3::Catalogue, T) = match bytes {
            [SNAPSHOT_MARK, 5..=VERSION, rest @ ..] => {
                let (_heading, catalogue, beside): (Vec<u8>, _, _) = records::decode(rest)?;
                return Ok((catalogue, beside));
            }
            [SNAPSHOT_MARK, 4, rest @ ..] => {
                let (_heading, old, beside): (Vec<u8>, v4::Catalogue, _) = records::decode(rest)?;
                return Ok((old.into(), beside));
            }
            [SNAPSHOT_MARK, 3, rest @ ..] => records::decode(rest)?,
            [SNAPSHOT_MARK, 2, rest @ ..] => records::decode(&v2::convert(rest)?)?,
            [SNAPSHOT_MARK, version, ..] => return Err(too_new(*version)),
            _ => records::decode::<(v1::Catalogue, T)>(bytes).map(|(old, it)| (old.into(), it))?,
        };
        Ok((old.into(), beside))
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_common::{RunId, RunState, TraceId};

    use super::*;
    use crate::{Caller, Fence, Finished, JobId, Needs, Profile, Submission};

    #[test]
    fn a_run_that_overtook_the_as_recorded_one_in_an_older_log_stays_published() {
        let (by, trace, needs) = (Caller::admin(), TraceId(1), Needs::default());
        let end = |job, then| Command::End {
            fence: Fence { job, attempt: 1 },
            ending: Ok(Finished { result: "result".into(), then }),
        };
        let submission = Submission { fresh: true, ..Submission::default() };
        let commands = [
            Command::Join { profile: Profile::default(), free_disk_bytes: 0 },
            Command::CreateTrace { by: by.clone(), name: "t".into(), header: Default::default() },
            Command::SealTrace { by: by.clone(), trace, seal: "s".into(), stored_bytes: 1, needs },
            end(JobId::Build(trace), Some(submission.clone())),
            Command::Submit { by, trace, submission },
            end(JobId::Run(RunId(2)), None),
        ];
        for (version, state) in
            [(2, RunState::Published), (3, RunState::Queued), (VERSION, RunState::Queued)]
        {
            let mut catalogue = Catalogue::default();
            for command in commands.clone() {
                let change = Change { unix_ms: 0, command };
                let encoded = match version {
                    VERSION => records::encode(&(change, version, 0, 0)),
                    _ => records::encode(&(change, version)),
                };
                catalogue.replay(&encoded).unwrap().ok();
            }
            assert_eq!(catalogue.run(RunId(2)).unwrap().state, state);
        }
    }
}
