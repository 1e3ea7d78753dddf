//! Marks the compute in which a rank waited for its GPU. The low end of a range takes it for waiting.

use ripplecast_trace::{DeviceTie, Op};
use serde::{Deserialize, Serialize};

use super::Batch;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeviceWaits {
    /// When the wait that is under way began.
    began_ns: Option<i64>,
    pub has_any: bool,
}

impl DeviceWaits {
    pub fn mark(&mut self, batch: &mut Batch) {
        if self.began_ns.is_none()
            && batch.kinds.items.iter().all(|kind| kind.doubt.device.is_none())
        {
            return;
        }
        for (number, (start, end)) in batch.kind.iter_mut().zip(batch.start.iter().zip(&batch.end))
        {
            let mut kind = batch.kinds.items[*number as usize];
            let (began_ns, tie) = (self.began_ns.take(), kind.doubt.device.map(|work| work.tie));
            kind.doubt.idle_ns = match (tie, began_ns) {
                (Some(DeviceTie::Begins), _) => {
                    self.began_ns = Some(end.0);
                    continue;
                }
                (Some(DeviceTie::Ends), _) => Some(began_ns.map_or(0, |ns| start.0 - ns)),
                (None, Some(_)) if kind.op == Op::Compute => {
                    self.began_ns = began_ns;
                    Some(0)
                }
                _ => continue,
            };
            (*number, self.has_any) = (batch.kinds.number(kind), true);
        }
    }
}
