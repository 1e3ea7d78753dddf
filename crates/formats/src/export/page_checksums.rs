//! Gives Parquet's pages their checksums, which the library checks but does not write.

use parquet::column::page::{CompressedPage, PageWriteSpec, PageWriter};
use parquet::errors::Result;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};

/// In Thrift's compact encoding: a 32-bit field whose number is the last one's plus 1.
const NEXT_I32: u8 = 0x15;
/// A header begins with the page's type and its two sizes. The checksum is field 4.
const FIELDS_BEFORE: usize = 3;

pub(super) struct ChecksummedPages<'a>(pub &'a mut Vec<u8>);

impl PageWriter for ChecksummedPages<'_> {
    fn write_page(&mut self, page: CompressedPage) -> Result<PageWriteSpec> {
        let (mut crc, mut plain) = (flate2::Crc::new(), TrackedWrite::new(Vec::new()));
        crc.update(page.data());
        let mut spec = SerializedPageWriter::new(&mut plain).write_page(page)?;
        let (plain, offset) = (plain.into_inner()?, self.0.len());
        let place = (0..FIELDS_BEFORE).fold(0, |at, _| {
            assert_eq!(plain[at], NEXT_I32, "a page's header begins with three numbers");
            at + 2 + plain[at + 1..].iter().take_while(|&&byte| byte >= 0x80).count()
        });
        let crc = crc.sum().cast_signed();
        self.0.extend_from_slice(&plain[..place]);
        self.0.push(NEXT_I32);
        prost::encoding::encode_varint((crc << 1 ^ crc >> 31).cast_unsigned().into(), self.0);
        // The next field's number now lies one nearer.
        self.0.push(plain[place] - 0x10);
        self.0.extend_from_slice(&plain[place + 1..]);
        let added = self.0.len() - offset - plain.len();
        (spec.offset, spec.bytes_written) = (offset as u64, (plain.len() + added) as u64);
        spec.compressed_size += added;
        spec.uncompressed_size += added;
        Ok(spec)
    }

    fn close(&mut self) -> Result<()> {
        Ok(())
    }
}
