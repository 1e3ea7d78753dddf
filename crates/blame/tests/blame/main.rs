//! Answers on hand-built, generated and real traces.

mod books;
mod carriers;
mod decoys;
mod diagnosed;
mod doctored;
mod frequent;
mod growing;
mod in_memory;
mod job;
mod judged;
mod layout;
mod losses;
mod moving;
mod overlapping;
mod real;
mod regions;
mod seeded;
mod shapes;
mod sizes;
mod statements;
mod sums;
mod support;
mod tables;
mod together;
mod unlinked;
mod waves;
