//! When the waits of a row will end, for the queue. It moves no clock.

use ripplecast_tile::program::{Code, Mask};

use crate::engine::causes::causes;
use crate::engine::memory::{Memory, Width, either};
use crate::engine::prices::Prices;
use crate::engine::tape::{Cursor, Tape};
use crate::engine::tile_run::TileRun;
use crate::span::latest_ns;
use crate::vector::{Lanes, Single, Vector, Vectorised};

/// For each lane, the end of its wait and no more work than the program shows from then until its
/// next post or wait. A lane whose causes are not all known has any.
pub(super) type Foresight = [Lanes; 2];

/// The row from the cursor to `until`. If `PART`, only one lane is wanted, and else all have come to it.
pub(super) struct Foresee<'a, const PART: bool> {
    pub run: &'a mut TileRun,
    pub cursor: &'a Cursor,
    pub until: u32,
    pub lane: Mask,
}

impl Vectorised for Foresee<'_, false> {
    type Output = Foresight;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Foresight {
        let Self { run: TileRun { program, memory, state, .. }, cursor, until, lane } = self;
        let tape = Tape::<false>::new(program, cursor, until, lane);
        match memory {
            Width::Narrow(own) => on_clock(foresee::<V::Narrow, false>(tape, own, &state.prices)),
            Width::Wide(own) => on_clock(foresee::<V, false>(tape, own, &state.prices)),
        }
    }
}

impl Foresee<'_, true> {
    #[inline(always)]
    pub fn alone(self) -> [i64; 2] {
        let Self { run: TileRun { program, memory, state, .. }, cursor, until, lane } = self;
        let tape = Tape::<true>::new(program, cursor, until, lane);
        either!(memory, own => {
            let (zero_ns, [ready, work]) = foresee::<Single<_>, true>(tape, own, &state.prices);
            [zero_ns.wrapping_add(ready.get(0)), work.get(0)]
        })
    }
}

#[inline(always)]
fn on_clock<V: Vector>((zero_ns, [ready, work]): (i64, [V; 2])) -> Foresight {
    [ready.lanes().map(|ns| ns.wrapping_add(zero_ns)), work.lanes().map(|ns| ns)]
}

/// Also gives the lanes' zero.
#[inline(always)]
fn foresee<V: Vector, const PART: bool>(
    mut tape: Tape<'_, PART>,
    Memory { bundles, slots, link_ns, by_kind, .. }: &mut Memory<V::Word>,
    prices: &Prices,
) -> (i64, [V; 2]) {
    let row = tape.next().expect("it is at a row");
    let wait = tape.next().expect("a row has its wait");
    tape.times::<V::Narrow>(wait.mask);
    let (bundle, tables) =
        (&bundles[row.operand as usize], [&slots.times[..], link_ns, &slots.origins]);
    let start = V::load(&bundle.clock, wait.mask);
    let causes =
        causes::<V, PART, false>(&mut tape, (tables, prices), (bundle, wait), start, by_kind);
    let (mut work_ns, mut working) = (V::splat(0), wait.mask);
    while working != 0 && tape.code() != Code::Row {
        let own = tape.take();
        if own.code == Code::Post {
            working &= !own.mask;
        } else {
            let counted = if own.code == Code::Work { working } else { 0 };
            let more_ns = tape.times::<V>(own.mask).only(counted);
            work_ns = (work_ns + more_ns).min(V::splat(latest_ns::<V::Word>() / 2));
        }
    }
    (slots.zero_ns, [causes.ready, work_ns])
}
