//! Names call sites after the function that makes the call.
//!
//! The name comes from the file's symbols, so it is the same on every rank and in every run.

use ripplecast_trace::{Function, MpiCall, Unmodelled};

use crate::events::Events;
use crate::stacks::RawFrame;
use crate::symbols::Symbols;
use crate::tail_calls::{Maker, TailCalls};

const UNTRACED: &str = "not modelled: tail calls from an unknown function, whose sites have taken the MPI call's name as their region";

pub struct Site {
    /// Such as `MPI_Send`.
    pub call: String,
    /// The function that makes the call.
    pub caller: String,
    /// If events keep that name.
    pub function: Option<Function>,
    /// What the call is taken for if a trace cannot describe it.
    pub family: Unmodelled,
    /// Whether it finds requests complete without freeing them.
    pub peeks: bool,
    /// Of the call, and of the compute that leads up to it.
    pub regions: ripplecast_timeline::Site,
}

#[derive(Default)]
pub struct Sites {
    sites: Vec<Site>,
    symbols: Symbols,
    tail_calls: TailCalls,
}

impl Sites {
    pub fn get(&self, number: u32) -> Option<&Site> {
        self.sites.get(number as usize)
    }

    /// Adds the frame that a tail call has left out of a call's stack, if only one jump can have made it.
    pub fn with_maker(&mut self, mut frames: Vec<RawFrame>, call: Option<&str>) -> Vec<RawFrame> {
        if let Some(RawFrame::Native { file, address }) = frames.first()
            && let Maker::Jumps(file, ends) = self.tail_calls.maker(file, *address, call)
            && let [address] = ends[..]
        {
            frames.insert(0, RawFrame::Native { file, address });
        }
        frames
    }

    /// `address` is the call's return address, in the terms of `path`'s symbols.
    pub fn add(&mut self, call: &str, path: &str, address: u64, events: &mut Events) -> &Site {
        let Events { writer, listing, .. } = events;
        // All of a Python program's calls come from mpi4py, which says nothing about the program.
        let name = if path.is_empty() || path.contains("/mpi4py/") {
            call.to_owned()
        } else {
            match self.tail_calls.maker(path, address, Some(call)) {
                Maker::Caller => self.symbols.function(path, address),
                Maker::Jumps(file, ends) => self.symbols.function(&file, ends[0]),
                Maker::Unknown => {
                    // It often ends `main`, and no scenario changes it.
                    if call != "MPI_Finalize" {
                        writer.count(UNTRACED, 1);
                    }
                    call.to_owned()
                }
            }
        };
        let (region, before) = (writer.region(&name), writer.region(&format!("before {name}")));
        let frames = vec![RawFrame::Native { file: path.into(), address }];
        let stack = listing.stacks.add(self.with_maker(frames, Some(call)));
        let regions = ripplecast_timeline::Site { region, before, stack };
        let function = Function::named(call);
        let family = MpiCall::named(call).unwrap_or(MpiCall::UNKNOWN).family();
        let peeks = call.starts_with("MPI_Request_get_status");
        self.sites.push_mut(Site {
            call: call.to_owned(),
            caller: name,
            function,
            family,
            peeks,
            regions,
        })
    }
}
