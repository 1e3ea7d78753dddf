//! The binary interfaces of MPI: Open MPI's, MPICH's with its derivatives, and MPI 5's standard.
//!
//! Nothing is compiled against mpi.h. The interface is recognised when the job starts, and only
//! local queries are ever made of it: the recorder sends no message, so it cannot hang a job in
//! which some ranks are not recorded.

use std::ffi::{CStr, c_int};
use std::mem::transmute;

use crate::sizes::Sizes;
use crate::{linker, stubs};

/// A communicator, datatype, group, request or message: a pointer or a 32-bit number.
pub type Handle = u64;

/// What a receive matched.
#[derive(Clone, Copy, Default)]
pub struct Status {
    pub source: i32,
    pub tag: i32,
    pub bytes: u64,
    pub cancelled: bool,
}

/// One of MPI's functions whose arguments are all integers or pointers.
#[derive(Clone, Copy)]
pub struct Query(unsafe extern "C" fn(usize, usize, usize, usize, usize, usize, usize) -> c_int);

impl Query {
    fn named(name: &CStr) -> Option<Self> {
        Self::at(stubs::function(name))
    }

    fn at(address: usize) -> Option<Self> {
        // SAFETY: a function ignores the arguments that it does not declare.
        unsafe { transmute::<usize, Option<_>>(address) }.map(Self)
    }

    /// The functions that the program reaches under these names, unless both are MPI's own.
    fn of_tool(names: [&CStr; 2]) -> Option<[Self; 2]> {
        let [first, second] = names.map(linker::variable);
        let is_tools = |at| linker::imports(at, &[b"PMPI_Comm_"]);
        ([first, second] != names.map(stubs::function) && is_tools(first) | is_tools(second))
            .then_some([Self::at(first)?, Self::at(second)?])
    }

    /// The arguments must be those that the function declares.
    #[inline(always)]
    pub unsafe fn call<const N: usize>(self, arguments: [usize; N]) {
        let at = |index| arguments.get(index).copied().unwrap_or(0);
        unsafe { self.0(at(0), at(1), at(2), at(3), at(4), at(5), at(6)) };
    }

    /// The one number that the function writes about `handle`.
    pub unsafe fn number(self, handle: Handle) -> i32 {
        let mut number = 0;
        unsafe { self.call([handle as usize, out(&mut number)]) };
        number
    }
}

/// The argument through which MPI writes `value`.
pub fn out<T: ?Sized>(value: &mut T) -> usize {
    std::ptr::from_mut(value).cast::<u8>() as usize
}

#[derive(Clone, Copy, PartialEq)]
pub enum Abi {
    OpenMpi,
    /// Its handles have 32 bits, but for a file's.
    Mpich,
    Standard,
}

impl Abi {
    /// Told by the handle that MPI gives for "no parent", which is the only one that can be had
    /// without passing one in. A name would not do: MPICH calls itself the same in both of its own.
    fn recognise() -> Option<(Self, Handle)> {
        let mut none: Handle = 0;
        // SAFETY: no handle is wider than 64 bits.
        unsafe { Query::named(c"PMPI_Comm_get_parent")?.call([out(&mut none)]) };
        let abi = match none {
            0 => return None,
            0x0400_0000 => Self::Mpich,
            0x100 => {
                let (mut major, mut minor) = (0i32, 0i32);
                let version = Query::named(c"PMPI_Abi_get_version")?;
                // SAFETY: it writes two numbers.
                unsafe { version.call([out(&mut major), out(&mut minor)]) };
                (major == 1).then_some(Self::Standard)?
            }
            _ => {
                (none == linker::variable(c"ompi_mpi_comm_null") as u64).then_some(Self::OpenMpi)?
            }
        };
        Some((abi, none))
    }
}

pub struct Mpi {
    abi: Abi,
    pub name: String,
    pub world: Handle,
    pub own: Handle,
    pub no_comm: Handle,
    pub no_request: Handle,
    pub no_group: Handle,
    pub no_datatype: Handle,
    pub proc_null: i32,
    pub any_source: i32,
    pub in_place: usize,
    pub status_ignore: usize,
    pub cartesian: i32,
    pub graph: i32,
    /// Whether several threads may be in MPI at once.
    pub is_concurrent: bool,
    error_class: Option<Query>,
    sizes: Sizes,
    elements: Query,
    cancelled: Query,
    request_status: Query,
    pub comm_rank: Query,
    pub comm_size: Query,
    /// `MPI_Comm_rank` and `MPI_Comm_size`, if a profiling tool answers either.
    pub tools_place: Option<[Query; 2]>,
    pub comm_remote_size: Option<Query>,
    pub comm_is_inter: Query,
    pub comm_group: Query,
    pub comm_remote_group: Query,
    pub group_size: Query,
    pub group_translate: Query,
    pub group_free: Query,
    pub topology: Query,
    pub cart_dimensions: Query,
    pub cart_shift: Query,
    pub graph_degree: Query,
    pub graph_neighbours: Query,
    pub dist_degrees: Query,
    pub dist_neighbours: Query,
}

impl Mpi {
    /// None also in a spawned job.
    pub fn recognise() -> Option<Self> {
        let (abi, no_comm) = Abi::recognise()?;
        let (mut text, mut length) = (vec![0u8; 1 << 14], 0i32);
        let version = Query::named(c"PMPI_Get_library_version")?;
        // SAFETY: the buffer is longer than any MPI's longest version string.
        unsafe { version.call([out(&mut text[..]), out(&mut length)]) };
        let text = CStr::from_bytes_until_nul(&text).ok()?.to_string_lossy();
        let name = text.split([',', '\n']).next()?.split_whitespace().collect::<Vec<_>>().join(" ");
        let handle = |symbol, mpich, standard| match abi {
            Abi::OpenMpi => linker::variable(symbol) as u64,
            Abi::Mpich => mpich,
            Abi::Standard => standard,
        };
        let pick = |values: [i32; 3]| values[abi as usize];
        let mut level = 0i32;
        // SAFETY: it writes one number.
        Query::named(c"PMPI_Query_thread")
            .inspect(|query| unsafe { query.call([out(&mut level)]) });
        Some(Self {
            abi,
            name,
            world: handle(c"ompi_mpi_comm_world", 0x4400_0000, 0x101),
            own: handle(c"ompi_mpi_comm_self", 0x4400_0001, 0x102),
            no_comm,
            no_request: handle(c"ompi_request_null", 0x2c00_0000, 0x180),
            no_group: handle(c"ompi_mpi_group_null", 0x0800_0000, 0x108),
            no_datatype: handle(c"ompi_mpi_datatype_null", 0x0c00_0000, 0x200),
            proc_null: pick([-2, -1, -3]),
            any_source: pick([-1, -2, -1]),
            in_place: pick([1, -1, 1]) as usize,
            status_ignore: pick([0, 1, 0]) as usize,
            cartesian: pick([1, 2, 211]),
            graph: pick([2, 1, 212]),
            is_concurrent: level == pick([3, 3, 4096]),
            error_class: Query::named(c"PMPI_Error_class"),
            sizes: Sizes::new(abi, Query::named(c"PMPI_Type_size_x")?),
            elements: Query::named(c"PMPI_Get_elements_x")?,
            cancelled: Query::named(c"PMPI_Test_cancelled")?,
            request_status: Query::named(c"PMPI_Request_get_status")?,
            comm_rank: Query::named(c"PMPI_Comm_rank")?,
            comm_size: Query::named(c"PMPI_Comm_size")?,
            tools_place: Query::of_tool([c"MPI_Comm_rank", c"MPI_Comm_size"]),
            comm_remote_size: Query::named(c"PMPI_Comm_remote_size"),
            comm_is_inter: Query::named(c"PMPI_Comm_test_inter")?,
            comm_group: Query::named(c"PMPI_Comm_group")?,
            comm_remote_group: Query::named(c"PMPI_Comm_remote_group")?,
            group_size: Query::named(c"PMPI_Group_size")?,
            group_translate: Query::named(c"PMPI_Group_translate_ranks")?,
            group_free: Query::named(c"PMPI_Group_free")?,
            topology: Query::named(c"PMPI_Topo_test")?,
            cart_dimensions: Query::named(c"PMPI_Cartdim_get")?,
            cart_shift: Query::named(c"PMPI_Cart_shift")?,
            graph_degree: Query::named(c"PMPI_Graph_neighbors_count")?,
            graph_neighbours: Query::named(c"PMPI_Graph_neighbors")?,
            dist_degrees: Query::named(c"PMPI_Dist_graph_neighbors_count")?,
            dist_neighbours: Query::named(c"PMPI_Dist_graph_neighbors")?,
        })
    }

    /// False for a handle about which MPI is sure to complain. `none` is the null handle of its kind.
    pub fn may_be_valid(&self, handle: Handle, none: Handle) -> bool {
        const MPICH_KIND: Handle = 0x3c00_0000;
        ![0, none].contains(&handle) && (self.abi != Abi::Mpich || handle & MPICH_KIND == none)
    }

    /// A handle passed by value. Above a 32-bit one, the register holds anything.
    #[inline(always)]
    pub fn handle(&self, argument: usize) -> Handle {
        if self.abi == Abi::Mpich { u64::from(argument as u32) } else { argument as u64 }
    }

    #[inline(always)]
    pub unsafe fn handle_at(&self, array: usize, index: usize) -> Handle {
        unsafe {
            match self.abi {
                Abi::Mpich => (array as *const u32).add(index).read_unaligned().into(),
                _ => (array as *const u64).add(index).read_unaligned(),
            }
        }
    }

    /// The size and the cancelled flag are in private fields, which only the standard leaves open.
    #[inline(always)]
    pub unsafe fn status_at(&self, array: usize, index: usize) -> Status {
        match self.abi {
            Abi::OpenMpi => {
                let [source, tag, _, cancelled, low, high] =
                    unsafe { (array as *const [i32; 6]).add(index).read_unaligned() };
                let bytes = u64::from(high as u32) << 32 | u64::from(low as u32);
                Status { source, tag, bytes, cancelled: cancelled != 0 }
            }
            Abi::Mpich => {
                let [low, high, source, tag, _] =
                    unsafe { (array as *const [i32; 5]).add(index).read_unaligned() };
                let bytes = u64::from(high as u32 >> 1) << 32 | u64::from(low as u32);
                Status { source, tag, bytes, cancelled: high & 1 != 0 }
            }
            Abi::Standard => unsafe { self.standard_status_at(array, index) },
        }
    }

    #[inline(never)]
    unsafe fn standard_status_at(&self, array: usize, index: usize) -> Status {
        const BYTE: usize = 0x247;
        unsafe {
            let mut status = (array as *const [i32; 8]).add(index).read_unaligned();
            let (mut bytes, cancelled) = (0i64, self.cancelled.number(out(&mut status) as u64));
            self.elements.call([out(&mut status), BYTE, out(&mut bytes)]);
            let [source, tag, ..] = status;
            Status { source, tag, bytes: bytes.max(0) as u64, cancelled: cancelled != 0 }
        }
    }

    /// Only told for MPICH, whose handles say in their top bits whether they are built in.
    #[inline(always)]
    pub fn is_own_operation(&self, operation: Handle) -> bool {
        self.abi == Abi::Mpich && operation >> 30 != 1
    }

    /// Whether it skips a broadcast only for a count of 0, and not for an empty datatype.
    #[inline(always)]
    pub fn skips_by_count(&self) -> bool {
        self.abi == Abi::OpenMpi
    }

    /// Whether a window's members meet before its attributes are deleted. None if that is not known.
    pub fn meets_before_deleting(&self) -> Option<bool> {
        (self.abi != Abi::Standard).then_some(self.abi == Abi::OpenMpi)
    }

    /// Whether an error only says that a message was longer than its buffer. It has been received.
    #[cold]
    pub fn is_truncation(&self, code: c_int) -> bool {
        // SAFETY: it takes any number, and writes one.
        let class = self.error_class.map(|query| unsafe { query.number(code as u32 as u64) });
        class == Some(if self.abi == Abi::Mpich { 14 } else { 15 })
    }

    /// How a request has ended, if it has. It stays allocated.
    pub unsafe fn outcome(&self, request: Handle) -> Option<Status> {
        let (mut ended, mut status) = (0i32, [0u64; 4]);
        unsafe {
            self.request_status.call([request as usize, out(&mut ended), out(&mut status)]);
            (ended != 0).then(|| self.status_at(out(&mut status), 0))
        }
    }

    /// With a count of 0 the datatype may be null, so it is not looked at.
    #[inline(always)]
    pub unsafe fn bytes(&self, count: i64, datatype: Handle) -> u64 {
        let size = if count > 0 { unsafe { self.sizes.of(datatype) } } else { 0 };
        size.saturating_mul(count).max(0) as u64
    }
}
