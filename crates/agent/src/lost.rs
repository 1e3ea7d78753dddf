//! Splits the time that a thread did not spend on its own work among the reasons for it.
//!
//! The amounts are the kernel's exact counts. The agent's looks only say which kind of sleep it was.

use ripplecast_trace::{Nanos, OffCpu, Part, PartKind};

use crate::watch::{Spell, Watch};
use crate::wire::{LEAST_LOST_NS, READ_EVERY_NS, Usage};

/// A rank that waits by yielding or napping leaves its core again and again. A frozen one does not.
const FEW_SWITCHES: u64 = 4;

#[derive(Clone, Copy, Debug)]
struct Share {
    reason: OffCpu,
    ns: u64,
    switches: u64,
    /// How much of it the thread could not have reacted to a message in.
    frozen_ns: u64,
}

/// What was lost in a stretch that ends at `at`.
#[derive(Clone, Debug)]
pub struct Lost {
    pub at: Nanos,
    wall_ns: u64,
    shares: Vec<Share>,
    /// How long another thread of the rank was at a disk.
    at_disk_ns: u64,
}

impl Lost {
    pub fn new<'a>(at: Nanos, usage: Usage, spells: impl Iterator<Item = &'a Spell>) -> Self {
        use OffCpu::{Io, PageFaults, Preempted, Sleeping, Stopped};
        let from = at - Nanos(usage.wall_ns.min(1 << 60) as i64);
        let spells: Vec<&Spell> = spells.filter(|it| it.last > from && it.first < at).collect();
        let of = |state| spells.iter().filter(move |spell| spell.state == state);
        let looks = |state| of(state).map(|spell| u128::from(spell.looks)).sum::<u128>();
        // A thread that never slept was throttled, or its virtual machine was not running.
        let off_ns = usage.off_cpu_ns();
        let preempted = if usage.sleeps == 0 { off_ns } else { usage.queued_ns.min(off_ns) };
        let asleep = off_ns - preempted;
        let (stopped, disk) = match looks(Stopped) + looks(Io) + looks(Sleeping) {
            0 => (0, if usage.blocks > 0 { asleep } else { 0 }),
            all => [Stopped, Io].map(|it| (u128::from(asleep) * looks(it) / all) as u64).into(),
        };
        let paging = if usage.major_faults >= usage.sleeps.div_ceil(2) { disk } else { 0 };
        let shares = [
            (Stopped, stopped, usage.sleeps),
            (Preempted, preempted, usage.preemptions),
            (Sleeping, asleep - stopped - disk, usage.sleeps),
            (Io, disk - paging, usage.sleeps),
            (PageFaults, usage.faulting_ns() + paging, usage.major_faults),
        ];
        let share = |(reason, ns, switches): (OffCpu, u64, u64)| {
            let length = |spell: &&Spell| (spell.last.min(at) - spell.first.max(from)).0 as u64;
            let frozen_ns = match reason {
                Preempted | Sleeping if switches > FEW_SWITCHES => {
                    of(reason).map(length).max().unwrap_or(0).min(ns)
                }
                _ => ns,
            };
            Share { reason, ns, switches, frozen_ns }
        };
        Self { at, wall_ns: usage.wall_ns, shares: shares.map(share).to_vec(), at_disk_ns: 0 }
    }

    /// Gives two causes their due that the thread's own counts cannot show.
    ///
    /// It was preempted for the agent, as far as that worked on its core meanwhile. And while another
    /// thread of the rank waited for a disk, this one slept or spun for that, as at an OpenMP barrier.
    pub fn explained_by(mut self, watch: &mut Watch) -> Self {
        let stretch = self.at - Nanos(self.wall_ns.min(1 << 60) as i64)..self.at;
        let [_, preempted, ..] = &mut self.shares[..] else { return self };
        let agent_ns = watch.agent_work.take(&stretch, preempted.ns);
        preempted.ns -= agent_ns;
        preempted.frozen_ns = preempted.frozen_ns.saturating_sub(agent_ns);
        self.at_disk_ns = watch.disk_waits.take(&stretch, self.wall_ns);
        self.shares.push(Share {
            reason: OffCpu::Tracer,
            ns: agent_ns,
            switches: 1,
            frozen_ns: agent_ns,
        });
        self
    }

    /// Whether the stretch is as long as an event that ends with it.
    pub fn spans(&self, length: Nanos) -> bool {
        self.wall_ns.saturating_add(READ_EVERY_NS) >= length.0 as u64
    }

    /// Keeps what belongs to the stretch's last event, which is `length` long. The stretch began
    /// just before that event, unless another thread's call came between.
    pub fn within(mut self, length: Nanos) -> Self {
        let length = length.0 as u64;
        let earlier = self.wall_ns.saturating_sub(length + READ_EVERY_NS);
        for share in &mut self.shares {
            share.ns = share.ns.saturating_sub(earlier).min(length);
            share.frozen_ns = share.frozen_ns.min(share.ns);
        }
        self.at_disk_ns = self.at_disk_ns.saturating_sub(earlier).min(length);
        self.wall_ns = self.wall_ns.min(length);
        self
    }

    /// For a compute block. Another thread's time at a disk stands for this one's sleep first, and
    /// then alike for its running and its waits for a core, since it may only have spun.
    pub fn parts(&self) -> Vec<Part> {
        use OffCpu::{Io, Preempted, Sleeping};
        let ns_of =
            |reason| self.shares.iter().find(|it| it.reason == reason).map_or(0, |it| it.ns);
        let others = self.shares.iter().filter(|share| share.reason != Preempted);
        let runnable_ns = others.fold(self.wall_ns, |ns, share| ns.saturating_sub(share.ns));
        let slept_ns = self.at_disk_ns.min(ns_of(Sleeping));
        let spun_ns = (self.at_disk_ns - slept_ns).min(runnable_ns);
        let part = |share: &Share| {
            let ns = match share.reason {
                Io => share.ns.saturating_add(slept_ns + spun_ns),
                Sleeping => share.ns - slept_ns,
                Preempted if spun_ns > 0 => {
                    let left = u128::from(runnable_ns - spun_ns);
                    (u128::from(share.ns) * left / u128::from(runnable_ns)) as u64
                }
                _ => share.ns,
            };
            let switches = match share.reason {
                Io if 2 * spun_ns > ns => 0,
                Io => share.switches.max(1),
                _ => share.switches,
            };
            let tag = switches.try_into().unwrap_or(i32::MAX);
            Part { bytes: ns, tag, ..Part::new(PartKind::OffCpu(share.reason)) }
        };
        self.shares.iter().map(part).filter(|part| part.bytes >= LEAST_LOST_NS).collect()
    }

    /// For a call: the main reason why it stood still, and for how long.
    pub fn freeze(&self) -> Option<(OffCpu, Nanos)> {
        let share = self.shares.iter().max_by_key(|share| share.frozen_ns)?;
        (share.frozen_ns >= LEAST_LOST_NS).then_some((share.reason, Nanos(share.frozen_ns as i64)))
    }
}

#[cfg(test)]
mod tests {
    use OffCpu::*;

    use super::*;

    const MS: u64 = 1_000_000;

    /// The freeze in a call of 300 ms, given one spell from 100 ms to its end.
    fn freeze(usage: Usage, state: Option<OffCpu>) -> Option<(OffCpu, u64)> {
        let (first, last) = (Nanos(100 * MS as i64), Nanos(300 * MS as i64));
        let spell = state.map(|state| Spell { state, first, last, looks: 10 });
        let lost = Lost::new(last, Usage { wall_ns: 300 * MS, ..usage }, spell.iter());
        lost.within(last).freeze().map(|(reason, lost)| (reason, lost.0 as u64 / MS))
    }

    #[test]
    fn the_agents_work_and_another_threads_disk_wait_get_their_share() {
        let at = |ms: u64| Nanos((ms * MS) as i64);
        let parts = |usage, agent_ms, disk_ms| {
            let mut watch = Watch::default();
            watch.agent_work.add(at(90)..at(130), agent_ms * MS);
            watch.disk_waits.add(at(150)..at(150 + disk_ms), disk_ms * MS);
            let lost = Lost::new(at(400), Usage { wall_ns: 300 * MS, ..usage }, [].iter());
            let parts = lost.explained_by(&mut watch).within(at(300)).parts();
            Vec::from_iter(parts.iter().map(|part| (part.kind, part.bytes / MS)))
        };
        let [preempted, sleeping, io, tracer] =
            [Preempted, Sleeping, Io, Tracer].map(PartKind::OffCpu);
        let (spun, slept) = (
            Usage { cpu_ns: 300 * MS, ..Usage::default() },
            Usage { sleeps: 1, ..Usage::default() },
        );
        assert_eq!(parts(spun, 20, 0), []);
        assert_eq!(parts(spun, 0, 200), [(io, 200)]);
        assert_eq!(parts(slept, 0, 200), [(sleeping, 100), (io, 200)]);
        assert_eq!(parts(slept, 0, 900), [(sleeping, 50), (io, 250)]);
        let shared = Usage { cpu_ns: 250 * MS, ..Usage::default() };
        assert_eq!(parts(shared, 0, 240), [(preempted, 10), (io, 240)]);
        assert_eq!(parts(shared, 20, 0), [(preempted, 30), (tracer, 20)]);
        assert_eq!(parts(shared, 40, 0), [(preempted, 20), (tracer, 30)]);
    }

    #[test]
    fn a_disk_wait_that_the_thread_ran_beside_has_no_stretches() {
        let at = |ms: u64| Nanos((ms * MS) as i64);
        let stretches = |cpu_ms| {
            let mut watch = Watch::default();
            watch.disk_waits.add(at(0)..at(300), 300 * MS);
            let usage =
                Usage { wall_ns: 300 * MS, cpu_ns: cpu_ms * MS, sleeps: 2, ..Usage::default() };
            let parts = Lost::new(at(300), usage, [].iter()).explained_by(&mut watch).parts();
            parts.iter().find(|part| part.kind == PartKind::OffCpu(Io)).unwrap().tag
        };
        assert_eq!([290, 10].map(stretches), [0, 2]);
    }

    #[test]
    fn one_long_absence_is_a_freeze_and_many_short_ones_are_not() {
        let slept = Usage { cpu_ns: 10 * MS, sleeps: 1, ..Usage::default() };
        assert_eq!(freeze(slept, None), Some((Sleeping, 290)));
        assert_eq!(freeze(slept, Some(Stopped)), Some((Stopped, 290)));
        assert_eq!(freeze(slept, Some(Io)), Some((Io, 290)));
        assert_eq!(freeze(Usage { major_faults: 1, ..slept }, Some(Io)), Some((PageFaults, 290)));
        assert_eq!(freeze(Usage { sleeps: 0, ..slept }, None), Some((Preempted, 290)));
        assert_eq!(freeze(Usage { sleeps: 3000, ..slept }, None), None);
        let yielded = Usage { queued_ns: 290 * MS, sleeps: 0, preemptions: 90, ..slept };
        assert_eq!(freeze(yielded, None), None);
        assert_eq!(freeze(yielded, Some(Preempted)), Some((Preempted, 200)));
        let both = Usage { queued_ns: 80 * MS, sleeps: 1, ..yielded };
        assert_eq!(freeze(both, Some(Stopped)), Some((Stopped, 210)));
    }
}
