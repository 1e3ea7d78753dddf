//! Tests of the build, through a plain replay of its tiles.

mod clocks;
mod components;
mod costs;
mod ends;
mod forward;
mod generated;
mod habits;
mod jumps;
mod killed;
mod layout;
mod matching;
mod meaning;
mod random;
mod real;
mod replay;
mod shares;
mod snapshots;
mod steps;
mod tables;
mod true_clocks;
mod vain;
mod waits;
mod warm_ups;
