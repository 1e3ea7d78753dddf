//! Names call sites after the function that makes the call.
//!
//! The name comes from the file's symbols, so it is the same on every rank and in every run.

use ripplecast_trace::{Function, MpiCall, Unmodelled};

use crate::events::Events;
use crate::expendable::Oracle;
use crate::loaded;
use crate::stacks::RawFrame;
use crate::symbols::{self, Symbols};
use crate::tail_calls::{Maker, TailCalls};

const UNTRACED: &str = "not modelled: tail calls from an unknown function, whose sites have taken the MPI call's name as their region";
const UNREAD: &str =
    "call sites whose code could not be read, and whose regions are named by their addresses";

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

/// A call's return address in the terms of a file's symbols, and the call's name if that is known.
type Question = (String, u64, Option<String>);

/// Who made the call. If it is a site, also that function's name, unless it is unknown.
fn maker_of(
    (symbols, tail_calls): &mut (Symbols, TailCalls),
    (path, address, call): Question,
) -> Option<(Maker, Option<String>)> {
    loaded::reading(|| {
        let maker = tail_calls.maker(&path, address, call.as_deref());
        let name = call.and_then(|_| match &maker {
            Maker::Caller => Some(symbols.function(&path, address)),
            Maker::Jumps(file, ends) => Some(symbols.function(file, ends[0])),
            Maker::Unknown => None,
        });
        (maker, name)
    })
}

/// Adds the frame that a tail call has left out of a call's stack, if only one jump can have made it.
fn with_jump(mut frames: Vec<RawFrame>, maker: Option<Maker>) -> Vec<RawFrame> {
    if let Some(Maker::Jumps(file, ends)) = maker
        && let [address] = ends[..]
    {
        frames.insert(0, RawFrame::Native { file, address });
    }
    frames
}

#[derive(Default)]
pub struct Sites {
    sites: Vec<Site>,
    makers: Option<Oracle<Question, (Maker, Option<String>)>>,
}

impl Sites {
    pub fn get(&self, number: u32) -> Option<&Site> {
        self.sites.get(number as usize)
    }

    fn maker(
        &mut self,
        path: &str,
        address: u64,
        call: Option<&str>,
    ) -> Option<(Maker, Option<String>)> {
        let question = (path.to_owned(), address, call.map(str::to_owned));
        self.makers.get_or_insert_with(|| Oracle::start(maker_of)).ask(question)
    }

    /// A call's whole stack.
    pub fn with_maker(&mut self, frames: Vec<RawFrame>) -> Vec<RawFrame> {
        let Some(RawFrame::Native { file, address }) = frames.first() else { return frames };
        let maker = self.maker(file, *address, None);
        with_jump(frames, maker.map(|it| it.0))
    }

    /// `address` is the call's return address, in the terms of `path`'s symbols.
    pub fn add(&mut self, call: &str, path: &str, address: u64, events: &mut Events) -> &Site {
        let Events { writer, listing, .. } = events;
        // All of a Python program's calls come from mpi4py, which says nothing about the program.
        let (maker, name) = match path.is_empty() || path.contains("/mpi4py/") {
            true => (None, Some(call.to_owned())),
            false => match self.maker(path, address, Some(call)) {
                Some((maker, name)) => (Some(maker), name),
                None => {
                    writer.count(UNREAD, 1);
                    (None, Some(symbols::bare(path, address)))
                }
            },
        };
        // It often ends `main`, and no scenario changes it.
        if name.is_none() && call != "MPI_Finalize" {
            writer.count(UNTRACED, 1);
        }
        let name = name.unwrap_or_else(|| call.to_owned());
        let (region, before) = (writer.region(&name), writer.region(&format!("before {name}")));
        let frames = vec![RawFrame::Native { file: path.into(), address }];
        let stack = listing.stacks.add(with_jump(frames, maker));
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
