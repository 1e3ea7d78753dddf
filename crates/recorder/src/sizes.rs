//! The sizes of datatypes. Those of predefined ones are remembered, since their handles are never reused.

use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::linker;
use crate::mpi::{Abi, Handle, Query, out};

const OPEN_MPIS_COMMONEST: [&CStr; 12] = [
    c"ompi_mpi_byte",
    c"ompi_mpi_char",
    c"ompi_mpi_packed",
    c"ompi_mpi_int",
    c"ompi_mpi_long",
    c"ompi_mpi_float",
    c"ompi_mpi_double",
    c"ompi_mpi_integer",
    c"ompi_mpi_real",
    c"ompi_mpi_real8",
    c"ompi_mpi_dblprec",
    c"ompi_mpi_dblcplex",
];

pub struct Sizes {
    abi: Abi,
    query: Query,
    open_mpis: [Handle; OPEN_MPIS_COMMONEST.len()],
    /// By a hash of the handle: the handle, over its size in 8 bits.
    known: [AtomicU64; 32],
}

impl Sizes {
    pub fn new(abi: Abi, query: Query) -> Self {
        let handle = |name| if abi == Abi::OpenMpi { linker::variable(name) as Handle } else { 0 };
        Self { abi, query, open_mpis: OPEN_MPIS_COMMONEST.map(handle), known: Default::default() }
    }

    #[inline(always)]
    pub unsafe fn of(&self, datatype: Handle) -> i64 {
        let place = &self.known[(datatype.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 59) as usize];
        match place.load(Relaxed) {
            known if known >> 8 == datatype => (known as u8).into(),
            _ => unsafe { self.ask(datatype, place) },
        }
    }

    #[inline(never)]
    unsafe fn ask(&self, datatype: Handle, place: &AtomicU64) -> i64 {
        let mut size = 0i64;
        unsafe { self.query.call([datatype as usize, out(&mut size)]) };
        let is_predefined = match self.abi {
            Abi::OpenMpi => self.open_mpis.contains(&datatype),
            Abi::Mpich => datatype >> 30 == 1,
            Abi::Standard => datatype < 1024,
        };
        if is_predefined && (0..256).contains(&size) {
            place.store(datatype << 8 | size as u64, Relaxed);
        }
        size
    }
}
