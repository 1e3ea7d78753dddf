//! Makes a change to a program, as its author would.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::program::{Call, Instruction, Message, Mode, Pattern, Program};

/// No generated request or tag has such a number.
const FIRST_NUMBER: u32 = 1 << 21;

fn is_in(path: &str, region: &str) -> bool {
    path.split('/').any(|name| name == region)
}

fn is_wait(call: &Call) -> bool {
    matches!(call, Call::Waitall(_) | Call::Waitany(_) | Call::Testall(..) | Call::Cancel(_))
}

fn is_collective(call: &Call) -> bool {
    matches!(call, Call::Collective(it, _) if !matches!(it.pattern, Pattern::Fence | Pattern::WriteAll))
}

fn is_point_to_point(call: &Call) -> bool {
    use Call::*;
    is_wait(call) || matches!(call, Send(..) | Recv(..) | Sendrecv(..) | Start(..) | Probe(..))
}

/// Whether the rank makes no call for it, having nothing to start or to wait for.
fn is_empty(call: &Call) -> bool {
    match call {
        Call::Waitall(requests) | Call::Waitany(requests) | Call::Testall(requests, _) => {
            requests.is_empty()
        }
        Call::Start(sends, receives, _) => sends.is_empty() && receives.is_empty(),
        _ => false,
    }
}

/// A rank's exchanges in a region: its calls there in a row, through the waits that end them. A collective is one too.
fn exchanges(code: &[Instruction], region: &str) -> Vec<Range<usize>> {
    let (mut all, mut is_open, mut has_requests, mut has_waited) =
        (Vec::<Range<usize>>::new(), false, false, false);
    for (at, Instruction { call, region: own }) in code.iter().enumerate() {
        if !is_in(own, region) || !is_point_to_point(call) && !is_collective(call) {
            is_open &= has_requests && matches!(call, Call::Compute(_));
            continue;
        }
        let goes_on = is_open && !is_collective(call) && (is_wait(call) || !has_waited);
        match all.last_mut().filter(|_| goes_on) {
            Some(last) => last.end = at + 1,
            None => {
                all.push(at..at + 1);
                has_requests = false;
            }
        }
        let posts = matches!(
            call,
            Call::Send(_, _, Some(_))
                | Call::Recv(_, Some(_))
                | Call::Start(..)
                | Call::Collective(_, Some(_))
        );
        has_waited = is_wait(call) || is_collective(call) && !posts;
        (is_open, has_requests) = (true, posts || has_requests && !has_waited);
    }
    all.retain(|own| !code[own.clone()].iter().all(|it| is_empty(&it.call)));
    all
}

/// The calls in a region do not block, and are waited for after a share of the compute that follows them.
pub(super) fn overlap(program: &mut Program, region: &'static str, share: f64) {
    for code in &mut program.code {
        let (old, mut next) = (std::mem::take(code), FIRST_NUMBER);
        let mut copied = 0;
        for exchange in exchanges(&old, region) {
            code.extend_from_slice(&old[copied..exchange.start]);
            let mut waits = Vec::new();
            for instruction in &old[exchange.clone()] {
                let (started, count) = match instruction.call.clone() {
                    wait if is_wait(&wait) => {
                        waits.push(wait);
                        continue;
                    }
                    Call::Probe(..) => continue,
                    Call::Send(mode, to, None) if mode != Mode::Buffered => {
                        (Call::Send(mode, to, Some(next)), 1)
                    }
                    Call::Recv(from, None) => (Call::Recv(from, Some(next)), 1),
                    Call::Sendrecv(to, from) => (Call::Start(vec![to], vec![from], next), 2),
                    Call::Collective(collective, None) => {
                        (Call::Collective(collective, Some(next)), 1)
                    }
                    other => (other, 0),
                };
                code.push(Instruction { call: started, ..*instruction });
                waits.push(Call::Waitall((next..next + count).collect()));
                next += count;
            }
            let (mut rests, is_work) = (Vec::new(), |it: &&Instruction| {
                matches!(it.call, Call::Compute(_) | Call::Step(_))
            });
            copied = exchange.end;
            for instruction in old[exchange.end..].iter().take_while(is_work) {
                let mut first = instruction.clone();
                if let Call::Compute(ns) = &mut first.call {
                    let rest_ns = *ns - (*ns as f64 * share) as i64;
                    *ns -= rest_ns;
                    rests.extend(
                        (rest_ns > 0).then_some(Instruction {
                            call: Call::Compute(rest_ns),
                            ..*instruction
                        }),
                    );
                }
                code.push(first);
                copied += 1;
            }
            code.extend(waits.into_iter().map(|call| Instruction { call, region }).chain(rests));
        }
        code.extend_from_slice(&old[copied..]);
    }
}

/// Only each `keep`th collective of a communicator in a step is made.
pub(super) fn drop(program: &mut Program, region: &str, keep: Option<u32>) {
    for code in &mut program.code {
        let (mut turns, mut unmade) = (BTreeMap::<usize, u32>::new(), None);
        code.retain(|instruction| match &instruction.call {
            Call::Step(_) => {
                turns.clear();
                true
            }
            call @ &Call::Collective(collective, request)
                if instruction.region == region && is_collective(call) =>
            {
                let turn = turns.entry(collective.comm).or_default();
                *turn += 1;
                let is_kept = keep.is_some_and(|keep| *turn % keep == 0);
                unmade = request.filter(|_| !is_kept);
                is_kept
            }
            Call::Waitall(requests) => unmade.take_if(|it| *requests == [*it]).is_none(),
            _ => true,
        });
    }
}

pub(super) fn sends(call: &mut Call) -> &mut [Message] {
    match call {
        Call::Send(_, to, _) | Call::Sendrecv(to, _) => std::slice::from_mut(to),
        Call::Start(all, ..) => all,
        _ => &mut [],
    }
}

/// Each `every` exchanges in a region are one. `None` if ranks make unequally many.
pub(super) fn merge(program: &mut Program, region: &'static str, every: usize) -> Option<()> {
    let all = Vec::from_iter(program.code.iter().map(|code| exchanges(code, region)));
    let mut counts = all.iter().map(Vec::len).filter(|&count| count > 0);
    let count = counts.next()?;
    counts.all(|other| other == count).then_some(())?;
    // By group and rank: the calls for peers that the group's last exchange does not have.
    let mut others = BTreeMap::<(usize, u32), Vec<Call>>::new();
    for ((rank, code), exchanges) in (0..).zip(&mut program.code).zip(&all) {
        for (group, own) in exchanges.chunks(every).enumerate() {
            let mut bytes = BTreeMap::<u32, u64>::new();
            for message in code[own[0].start..own[own.len() - 1].end]
                .iter_mut()
                .filter(|it| is_in(it.region, region))
                .flat_map(|it| sends(&mut it.call))
            {
                *bytes.entry(message.peer).or_default() += message.bytes;
            }
            for message in
                code[own[own.len() - 1].clone()].iter_mut().flat_map(|it| sends(&mut it.call))
            {
                message.bytes = bytes.remove(&message.peer).unwrap_or(0);
            }
            for (peer, bytes) in bytes {
                let to = Message { peer, tag: FIRST_NUMBER as i32, comm: 0, bytes };
                others.entry((group, rank)).or_default().push(Call::Send(Mode::Standard, to, None));
                others
                    .entry((group, peer))
                    .or_default()
                    .push(Call::Recv(Message { peer: rank, ..to }, None));
            }
        }
    }
    for ((rank, code), exchanges) in (0..).zip(&mut program.code).zip(&all) {
        let (old, mut copied) = (std::mem::take(code), 0);
        for (group, own) in exchanges.chunks(every).enumerate() {
            let (last, postponed) = own.split_last()?;
            let is_made = |&at: &usize| {
                !is_in(old[at].region, region) || !postponed.iter().any(|it| it.contains(&at))
            };
            code.extend((copied..last.start).filter(is_made).map(|at| old[at].clone()));
            let mut more = others.remove(&(group, rank)).unwrap_or_default();
            for (number, call) in (FIRST_NUMBER..).zip(&mut more) {
                if let Call::Send(_, _, request) | Call::Recv(_, request) = call {
                    *request = Some(number);
                }
            }
            let wait = Call::Waitall((FIRST_NUMBER..).take(more.len()).collect());
            code.extend(more.into_iter().map(|call| Instruction { call, region }));
            code.extend_from_slice(&old[last.clone()]);
            code.push(Instruction { call: wait, region });
            copied = last.end;
        }
        code.extend_from_slice(&old[copied..]);
    }
    others.is_empty().then_some(())
}
