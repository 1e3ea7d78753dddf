//! The hashes that name channels, messages and collectives, which every rank derives alike.

use crate::table::{mix, mix_first, mix_second};

/// A communicator and a tag, hashed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Line(u64);

impl Line {
    /// Collectives have no tag.
    #[inline]
    pub(super) fn new(comm: u64, tag: Option<i32>) -> Self {
        Self(mix_first(tag.map_or(comm, |tag| mix(comm, tag as u64))))
    }

    #[inline]
    pub fn channel(self, [from, to]: [u32; 2]) -> u64 {
        mix_second(self.0, u64::from(from) << 32 | u64::from(to))
    }
}

pub(super) const ALL_MEMBERS: [u32; 2] = [u32::MAX >> 1, u32::MAX];

pub(crate) fn collective_channel(comm: u64) -> u64 {
    Line::new(comm, None).channel(ALL_MEMBERS)
}

/// Names one side of a channel.
#[inline]
pub(crate) fn side_of(channel: u64, sends: bool) -> u64 {
    if sends { !channel } else { channel }
}

/// Names one message or collective in the whole trace.
pub(crate) fn key(channel: u64, number: u32) -> u64 {
    Keys::of(channel).key(number)
}

/// The part of [`key`] that depends on the channel alone.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Keys(u64);

impl Keys {
    #[inline]
    pub fn of(channel: u64) -> Self {
        Self(mix_first(channel))
    }

    #[inline]
    pub fn key(self, number: u32) -> u64 {
        mix_second(self.0, number.into())
    }
}
