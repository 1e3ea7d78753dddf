//! Memory that one slab leaves to the next of the same graph, in any run.
//!
//! On a virtual machine, fresh pages can cost as much as all the unpacking that fills them. Nothing that
//! is kept here changes a result.

use std::sync::{Mutex, MutexGuard, PoisonError};

use ripplecast_tile::Decoder;

use super::pricing::Priced;
use super::prune::Pruner;
use super::router::Router;
use crate::Model;
use crate::engine::memory::Spares;

/// What one unpacker works with.
pub(super) struct Tools {
    pub decoder: Decoder,
    pub spares: Spares,
    pub priced: Priced,
    pub router: Router,
    pub pruner: Pruner,
}

#[derive(Default)]
struct Kept {
    tools: Vec<Tools>,
    buffers: Vec<Vec<u8>>,
    bytes: usize,
}

/// It must serve one graph only.
#[derive(Default)]
pub struct Scratch(Mutex<Kept>);

impl Scratch {
    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn take_tools(&self, model: &Model) -> Tools {
        let kept = self.lock().tools.pop();
        kept.unwrap_or_else(|| {
            let (decoder, spares, priced, pruner) = Default::default();
            Tools { decoder, spares, priced, pruner, router: Router::new(model) }
        })
    }

    pub(super) fn keep_tools(&self, tools: Tools) {
        self.lock().tools.push(tools);
    }

    /// An empty one with room for so many bytes, and not much more.
    pub(super) fn take_buffer(&self, bytes: usize) -> Vec<u8> {
        let mut kept = self.lock();
        let fits = |own: &Vec<u8>| (bytes..=bytes + bytes / 4).contains(&own.capacity());
        let Some(at) = kept.buffers.iter().rposition(fits) else {
            return Vec::with_capacity(bytes + bytes / 16);
        };
        kept.bytes -= kept.buffers[at].capacity();
        kept.buffers.swap_remove(at)
    }

    /// It keeps no more than `most_bytes` of them, and none so small that the allocator would.
    pub(super) fn keep_buffers(&self, all: impl Iterator<Item = Vec<u8>>, most_bytes: usize) {
        for mut buffer in all.filter(|own| own.capacity() >= 1 << 18) {
            let mut kept = self.lock();
            if kept.bytes + buffer.capacity() <= most_bytes {
                buffer.clear();
                kept.bytes += buffer.capacity();
                kept.buffers.push(buffer);
            }
        }
    }
}
