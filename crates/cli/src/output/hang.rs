//! The details of a hang, below its finding.

use ripplecast_api::queries::Hang;
use ripplecast_trace::words::counted;

use super::Text;

impl Text {
    pub fn hang(&mut self, hang: &Hang) {
        if hang.places.len() > 1 && !hang.is_deadlock {
            let verb = if hang.ranks.is_empty() { "stand still" } else { "hold the job up" };
            self.line(format!("The ranks that {verb}:"));
            hang.places.iter().for_each(|place| self.line(format!("  {}", place.text)));
            self.gap();
        }
        if hang.chain.is_empty() {
            return;
        }
        self.line(if hang.is_deadlock {
            "The cycle of waits:"
        } else {
            "The longest chain of waits:"
        });
        for (at, link) in hang.chain.iter().enumerate() {
            let left_out = hang.links - hang.chain.len() as u32;
            if left_out > 0 && at == hang.chain.len() / 2 {
                self.line(format!("  ... and {} ...", counted(left_out, "more wait")));
            }
            self.line(format!("  {}", link.text));
        }
        self.gap();
    }
}
