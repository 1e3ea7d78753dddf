! The calls of calls.c's later parts, on 2 ranks, through the binding that a macro picks.
program meaning
#if defined(F08)
    use mpi_f08
#define HANDLE(kind) type(kind)
#else
#if defined(OLD_MODULE)
    use mpi
#endif
#define HANDLE(kind) integer
#endif
    use iso_c_binding
    implicit none
#if defined(INCLUDE_FILE)
    include 'mpif.h'
#endif
    HANDLE(MPI_Message) :: message
    HANDLE(MPI_Request) :: request
    HANDLE(MPI_Win) :: window
    HANDLE(MPI_File) :: file
    HANDLE(MPI_Comm) :: alone, across
    integer :: rank, other, e, bytes, given(4), got(4), pool(1000), sent(2), taken(2)
    integer(MPI_ADDRESS_KIND) :: extent = 16
    type(c_ptr) :: address

    call MPI_Init(e)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
    other = 1 - rank
    given = rank
    call MPI_Buffer_attach(pool, 4000, e)
    call MPI_Bsend(given, 1, MPI_INTEGER, other, 1, MPI_COMM_WORLD, e)
    call MPI_Mprobe(other, 1, MPI_COMM_WORLD, message, MPI_STATUS_IGNORE, e)
    call MPI_Mrecv(got, 1, MPI_INTEGER, message, MPI_STATUS_IGNORE, e)
    call MPI_Bsend_init(given, 2, MPI_INTEGER, other, 2, MPI_COMM_WORLD, request, e)
    call MPI_Start(request, e)
    call MPI_Wait(request, MPI_STATUS_IGNORE, e)
    call MPI_Recv(got, 2, MPI_INTEGER, other, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE, e)
    call MPI_Buffer_detach(address, bytes, e)
    sent = [rank, 0]
    taken = [0, other]
    call MPI_Alltoallv(given, sent, [0, 1], MPI_INTEGER, got, taken, [0, 1], MPI_INTEGER, MPI_COMM_WORLD, e)
    call MPI_Win_create(got, extent, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window, e)
    call MPI_Win_fence(0, window, e)
    call MPI_Win_free(window, e)
    call MPI_File_open(MPI_COMM_WORLD, 'out', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file, e)
    call MPI_File_write_all(file, given, 1, MPI_INTEGER, MPI_STATUS_IGNORE, e)
    call MPI_File_close(file, e)
    call MPI_Comm_split(MPI_COMM_WORLD, rank, 0, alone, e)
    call MPI_Intercomm_create(alone, 0, MPI_COMM_WORLD, other, 3, across, e)
    call MPI_Bcast(given, 1, MPI_INTEGER, merge(MPI_ROOT, 0, rank == 0), across, e)
    call MPI_Finalize(e)
end program
