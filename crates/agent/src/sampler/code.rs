//! The few x86-64 instructions by which a frame is found when its pointer is not known.

const ENDBR: [u8; 4] = [0xf3, 0x0f, 0x1e, 0xfa];

/// Where a call or a jump leads, in bytes from a given place.
#[derive(Debug, PartialEq, Eq)]
pub enum Target {
    At(i64),
    /// Its address is stored there.
    StoredAt(i64),
    Unknown,
}

/// The call that `code` ends with, counted from that end.
pub fn call_before(code: &[u8]) -> Option<Target> {
    let is_indirect = |length: usize| matches!(code[code.len().saturating_sub(length)..], [0xff, how, ..] if how & 0x38 == 0x10);
    let (start, distance) = code.split_last_chunk()?;
    match start {
        [.., 0xe8] => Some(Target::At(i32::from_le_bytes(*distance).into())),
        [.., 0xff, 0x15] => Some(Target::StoredAt(i32::from_le_bytes(*distance).into())),
        _ => [2, 3, 4, 6, 7].into_iter().any(is_indirect).then_some(Target::Unknown),
    }
}

/// If `code` starts with an entry of the procedure linkage table, how far on its address is stored.
pub fn linkage_slot(code: &[u8]) -> Option<i64> {
    let rest = code.strip_prefix(&ENDBR).unwrap_or(code);
    let rest = rest.strip_prefix(&[0xf2]).unwrap_or(rest).strip_prefix(&[0xff, 0x25])?;
    let (distance, rest) = rest.split_first_chunk()?;
    Some((code.len() - rest.len()) as i64 + i64::from(i32::from_le_bytes(*distance)))
}

/// How many bytes the function that `code` starts with has at least below its frame pointer.
pub fn least_frame_bytes(code: &[u8]) -> u64 {
    const SET_FRAME_POINTER: [u8; 4] = [0x55, 0x48, 0x89, 0xe5];
    let code = code.strip_prefix(&ENDBR).unwrap_or(code);
    let (mut rest, mut pushed) = (code.strip_prefix(&SET_FRAME_POINTER).unwrap_or_default(), 0);
    while let [0x53, next @ ..] | [0x41, 0x54..=0x57, next @ ..] = rest {
        (rest, pushed) = (next, pushed + 8);
    }
    let subtracted = match *rest {
        [0x48, 0x83, 0xec, bytes, ..] => (bytes as i8).into(),
        [0x48, 0x81, 0xec, a, b, c, d, ..] => i32::from_le_bytes([a, b, c, d]),
        _ => 0,
    };
    pushed + u64::try_from(subtracted).unwrap_or(0)
}

#[test]
fn calls_and_prologues_are_read() {
    assert_eq!(call_before(&[0x90, 0xe8, 0xfb, 0xff, 0xff, 0xff]), Some(Target::At(-5)));
    assert_eq!(call_before(&[0x90, 0x90, 0x90, 0xff, 0xd0]), Some(Target::Unknown));
    assert_eq!(call_before(&[0x90; 8]), None);
    assert_eq!(linkage_slot(&[0xff, 0x25, 10, 0, 0, 0, 0x68]), Some(16));
    assert_eq!(least_frame_bytes(&[0x55, 0x48, 0x89, 0xe5, 0x53, 0x48, 0x83, 0xec, 24]), 32);
}
