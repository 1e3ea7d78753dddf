//! Feeds bytes to the decoder that `DECODER` names. It may refuse them, but not panic, hang or swell.

#![no_main]

mod decoders;
mod seeds;
mod stored;

use std::path::Path;
use std::sync::LazyLock;

type Decoder = fn(&[u8]);

static DECODER: LazyLock<Decoder> = LazyLock::new(|| {
    let name = std::env::var("DECODER").expect("DECODER is set");
    let (decode, seeds): (Decoder, Vec<Vec<u8>>) = match name.as_str() {
        "backup" => (stored::backup, seeds::backup()),
        "batch" => (decoders::batch, seeds::batch()),
        "bundle" => (decoders::bundle, seeds::bundle()),
        "chunk" => (decoders::chunk, seeds::chunk()),
        "hosts" => (decoders::hosts, seeds::hosts()),
        "otf2" => (decoders::otf2, seeds::otf2()),
        "pack" => (decoders::pack, seeds::pack()),
        "paraver" => (decoders::paraver, seeds::paraver()),
        "peer" => (decoders::peer, seeds::peer()),
        "raft" => (decoders::raft, seeds::raft()),
        "reports" => (decoders::reports, seeds::reports()),
        "scenario" => (decoders::scenario, seeds::scenario()),
        "spool" => (decoders::spool, seeds::spool()),
        "summary" => (stored::summary, seeds::summary()),
        "table" => (decoders::table, seeds::table()),
        "tallies" => (stored::tallies, seeds::tallies()),
        "text" => (decoders::text, seeds::text()),
        "tile" => (decoders::tile, seeds::tile()),
        "topology" => (decoders::topology, seeds::topology()),
        _ => panic!("there is no decoder {name:?}"),
    };
    for (number, seed) in seeds.iter().enumerate() {
        let path = Path::new("corpus").join(&name).join(format!("seed-{number}"));
        std::fs::write(path, seed).expect("fuzz/run has made the folder");
    }
    decode
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&DECODER), |bytes: &[u8]| DECODER(bytes));
