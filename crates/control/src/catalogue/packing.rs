//! Compresses neighbouring entries together, since they have most of their text in common.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    // Making one takes longer than using it on a page of runs.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("1 is a level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = Decompressor::default().into();
}

pub(super) fn pack(bytes: &[u8]) -> Bytes {
    let packed =
        COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).expect("memory takes any bytes");
    // Its buffer is as large as the input.
    Bytes::copy_from_slice(&packed)
}

pub(super) fn unpack(packed: &[u8]) -> io::Result<Vec<u8>> {
    let size_bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let size_bytes = size_bytes.filter(|&it| it <= super::MAX_CATALOGUE_BYTES);
    let size_bytes = size_bytes.ok_or(io::ErrorKind::InvalidData)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, size_bytes as usize))
}
