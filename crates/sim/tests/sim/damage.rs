//! Damaged tiles, frames and checkpoints are refused or taken, and never cause a panic.

use std::sync::Arc;

use fastrand::Rng;
use ripplecast_sim::{
    Checkpoint, Frame, MemoryGraph, Model, Partition, Poll, Protocol, Task, partition, run_task,
};
use ripplecast_synth::Pattern;
use ripplecast_tile::{Part, Tile, WindowId};

use crate::support::{generated, laid_out, read, scenario, tiles};

fn damaged(good: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = good.to_vec();
    for _ in 0..rng.u8(1..4) {
        // Counts and lengths come first.
        let at = rng.usize(..good.len()) >> rng.u8(..6);
        bytes[at] = rng.u8(..) >> rng.u8(..8);
    }
    bytes.truncate(rng.usize(..8 * good.len()));
    bytes
}

fn recording(pattern: Pattern) -> (MemoryGraph, Arc<Model>) {
    let graph = laid_out(&generated(pattern), Some(3_000), 5);
    let model = Model::new(graph.plan.clone(), &scenario("")).unwrap();
    (graph, Arc::new(model))
}

/// The tile with damage inside the compressed structure of its program or of its detail, which the codec
/// would mostly notice.
fn damaged_inside(good: &[u8], rng: &mut Rng) -> Vec<u8> {
    let ends = [Part::Program, Part::Inputs, Part::Detail].map(|part| part.end(good).unwrap());
    let at = if rng.bool() { 13 } else { ends[1] };
    let size = u32::from_le_bytes(good[at + 4..at + 8].try_into().unwrap()) as usize;
    let (structure, rest) = good[at + 8..].split_at(size);
    let (plain, structure) = if at < ends[0] {
        let plain = damaged(&lz4::block::decompress(structure, Some(1 << 16)).unwrap(), rng);
        (plain.len(), lz4::block::compress(&plain, None, false).unwrap())
    } else {
        let plain = damaged(&zstd::decode_all(structure).unwrap(), rng);
        (plain.len(), zstd::bulk::compress(&plain, 1).unwrap())
    };
    let sizes = [plain, structure.len()].map(|size| (size as u32).to_le_bytes());
    let ends = ends.map(|end| if at < end { end + structure.len() - size } else { end } as u32);
    let ends = ends.map(u32::to_le_bytes);
    [&good[..1], ends.as_flattened(), &good[13..at], sizes.as_flattened(), &structure, rest]
        .concat()
}

#[test]
fn a_damaged_tile_is_refused_or_whole() {
    let (mut rng, mut refused, mut taken) = (Rng::with_seed(1), 0, 0);
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        let tiles = tiles(&recording(pattern).0, WindowId(1));
        for _ in 0..10_000 {
            let good = rng.choice(&tiles).unwrap();
            let damage = if rng.bool() { damaged } else { damaged_inside };
            let Ok(tile) = Tile::decode(&damage(good, &mut rng).into()) else {
                refused += 1;
                continue;
            };
            let edges: u32 = (0..tile.entries()).map(|entry| tile.action_of(entry).edges).sum();
            assert_eq!(tile.track_spans().last().unwrap().1.end, tile.residual.len());
            assert!((0..edges as usize).all(|edge| tile.edge_slot[edge] < tile.slots()));
            taken += 1;
        }
    }
    assert!(refused > 5000 && taken > 500, "{refused} refused, {taken} taken");
}

/// One of two partitions, once it can do nothing more without the other.
fn idle(graph: &MemoryGraph, model: &Arc<Model>, task: &Arc<Task>, at: u32) -> Box<dyn Partition> {
    let mut member = partition(model, task, at, None).unwrap();
    loop {
        match member.advance().unwrap() {
            Poll::Worked => {}
            Poll::Needs(reads) => member.handle_tiles(read(graph, &reads)).unwrap(),
            Poll::Idle | Poll::Done => return member,
        }
    }
}

#[test]
fn a_damaged_frame_is_refused_or_taken() {
    let ((graph, model), mut rng) = (recording(Pattern::Ocean), Rng::with_seed(2));
    for protocol in [Protocol::Ahead, Protocol::Ordered] {
        let task = Arc::new(Task { protocol, ..Task::new(&model, 0..1, 2) });
        let (_, frame) = idle(&graph, &model, &task, 0).poll_frames(true).remove(0);
        let (good, mut outcomes) = (postcard::to_stdvec(&frame).unwrap(), [0; 2]);
        for _ in 0..1000 {
            if let Ok(frame) = postcard::from_bytes::<Frame>(&damaged(&good, &mut rng)) {
                let mut member = idle(&graph, &model, &task, 1);
                let taken = member.handle_frame(frame).and_then(|()| member.advance());
                outcomes[usize::from(taken.is_ok())] += 1;
            }
        }
        assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
    }
}

#[test]
fn a_damaged_checkpoint_is_refused_or_taken() {
    let ((graph, model), mut rng) = (recording(Pattern::Split), Rng::with_seed(3));
    let end = run_task(&model, Task::new(&model, 0..1, 1), None, &graph).unwrap().0.end;
    let (good, mut outcomes) = (postcard::to_stdvec(&end.unwrap()).unwrap(), [0; 2]);
    // About 2 in 100 decode and are then refused.
    for _ in 0..3000 {
        if let Ok(start) = postcard::from_bytes::<Checkpoint>(&damaged(&good, &mut rng)) {
            let run = run_task(&model, Task::new(&model, 1..2, 1), Some(&start), &graph);
            outcomes[usize::from(run.is_ok())] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 20), "{outcomes:?}");
}

#[test]
fn the_engine_survives_any_structure_that_decodes() {
    let ((graph, model), mut rng) = (recording(Pattern::Coupled), Rng::with_seed(4));
    let tiles = tiles(&graph, WindowId(0));
    let task = Arc::new(Task::new(&model, 0..1, 1));
    let (mut finished, mut refused) = (0, 0);
    for _ in 0..4000 {
        let (mut tiles, at) = (tiles.clone(), rng.usize(..graph.plan.shards.len()));
        tiles[at] = damaged_inside(&tiles[at], &mut rng).into();
        let mut member = partition(&model, &task, 0, None).unwrap();
        member.handle_tiles(tiles).unwrap();
        let mut polls = std::iter::repeat_with(|| member.advance());
        match polls.find(|poll| !matches!(poll, Ok(Poll::Worked))).unwrap() {
            Ok(Poll::Done) => finished += 1,
            _ => refused += 1,
        }
    }
    assert!(finished > 0 && refused > 0, "{finished} finished and {refused} did not");
}
