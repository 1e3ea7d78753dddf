//! MPI functions that an event keeps by name, because their parts do not tell them apart.

use serde::{Deserialize, Serialize};

macro_rules! functions {
    ($($variant:ident $word:literal)*) => {
        /// A function for [`Op::Named`](crate::Op::Named). Chunks store its place in this list.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Function { $($variant),* }

        impl Function {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// MPI's name in lower case, without `MPI_`.
            pub const fn word(self) -> &'static str {
                match self { $(Self::$variant => $word),* }
            }
        }
    };
}

functions! {
    WinFence "win_fence"
    WinCreate "win_create"
    WinCreateDynamic "win_create_dynamic"
    WinAllocate "win_allocate"
    WinAllocateShared "win_allocate_shared"
    WinFree "win_free"
    FileOpen "file_open"
    FileClose "file_close"
    FileSync "file_sync"
    FileSetView "file_set_view"
    FileSetSize "file_set_size"
    FileSetInfo "file_set_info"
    FileSetAtomicity "file_set_atomicity"
    FilePreallocate "file_preallocate"
    FileSeekShared "file_seek_shared"
    FileReadAll "file_read_all"
    FileReadAtAll "file_read_at_all"
    FileReadOrdered "file_read_ordered"
    FileWriteAll "file_write_all"
    FileWriteAtAll "file_write_at_all"
    FileWriteOrdered "file_write_ordered"
    FileReadAllBegin "file_read_all_begin"
    FileReadAtAllBegin "file_read_at_all_begin"
    FileReadOrderedBegin "file_read_ordered_begin"
    FileWriteAllBegin "file_write_all_begin"
    FileWriteAtAllBegin "file_write_at_all_begin"
    FileWriteOrderedBegin "file_write_ordered_begin"
    FileReadAllEnd "file_read_all_end"
    FileReadAtAllEnd "file_read_at_all_end"
    FileReadOrderedEnd "file_read_ordered_end"
    FileWriteAllEnd "file_write_all_end"
    FileWriteAtAllEnd "file_write_at_all_end"
    FileWriteOrderedEnd "file_write_ordered_end"
    FileIreadAll "file_iread_all"
    FileIreadAtAll "file_iread_at_all"
    FileIwriteAll "file_iwrite_all"
    FileIwriteAtAll "file_iwrite_at_all"
    CommDup "comm_dup"
    CommSplit "comm_split"
    CommSplitType "comm_split_type"
    CommCreate "comm_create"
    CartCreate "cart_create"
    CartSub "cart_sub"
    IntercommCreate "intercomm_create"
    IntercommMerge "intercomm_merge"
}

impl Function {
    pub fn is_on_file(self) -> bool {
        self.word().starts_with("file_")
    }

    /// Reads `win_fence` or `MPI_Win_fence`, in any case.
    pub fn named(name: &str) -> Option<Self> {
        let lower = name.to_ascii_lowercase();
        let word = lower.strip_prefix("mpi_").unwrap_or(&lower);
        Self::ALL.iter().copied().find(|function| function.word() == word)
    }
}
