//! Compute between the polls of a changed exchange may be work, or only a pause that would go with them.

use ripplecast_tile::{Action, End, RegionId};
use ripplecast_trace::Op;

use super::editor::Findings;
use super::entry::{Entry, is_call};

/// The region of the poll that a rank has just made in vain, if that is no longer made there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FailedPoll(Option<RegionId>);

impl FailedPoll {
    /// Takes a rank's next entry, and whether the exchange that it is in after that `goes`. The low end of the
    /// range does without compute that follows such a poll in its own region.
    #[inline]
    pub fn take(
        &mut self,
        (entry, action): (&mut Entry, &Action),
        goes: bool,
        findings: &mut Findings,
    ) {
        if !goes {
            self.0 = None;
        } else if is_call(action.op) {
            let has_failed = matches!(action.op, Op::Test | Op::Probe)
                && action.edges | action.completes == 0
                && action.has_residual();
            self.0 = has_failed.then_some(action.region);
        } else if action.op == Op::Compute && self.0 == Some(action.region) {
            entry.residual = entry.residual.except_at(End::Low);
            findings.has_ends[End::Low as usize] = true;
        }
    }
}
