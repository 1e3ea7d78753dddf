//! The arguments that the examples share.

use std::error::Error;

use ripplecast_synth::Spec;
use ripplecast_trace::MemoryTrace;

/// As in the binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Takes `PATTERN RANKS STEPS`, or the path of a table or archive, and gives the other arguments too.
pub fn trace(arguments: &[String]) -> Result<(MemoryTrace, &[String]), Box<dyn Error>> {
    match arguments {
        [path, rest @ ..] if path.contains('.') => {
            let trace = MemoryTrace::default();
            ripplecast_formats::import(path.as_ref(), &Default::default(), &trace, &|_| {})?;
            Ok((trace, rest))
        }
        [pattern, ranks, steps, rest @ ..] => {
            Ok((Spec::new(pattern.parse()?, ranks.parse()?, steps.parse()?, 1).in_memory(), rest))
        }
        _ => Err("give PATTERN RANKS STEPS, or a trace's path".into()),
    }
}
