! An attribute's callback makes a collective while its communicator is freed.
subroutine drain(comm, key, value, state, error)
  use mpi
  integer :: comm, key, error
  integer(MPI_ADDRESS_KIND) :: value, state
  call MPI_Barrier(MPI_COMM_WORLD, error)
  error = MPI_SUCCESS
end subroutine

program attribute
  use mpi
  external drain
  integer :: comm, key, error
  integer(MPI_ADDRESS_KIND) :: zero = 0
  call MPI_Init(error)
  call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, drain, key, zero, error)
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, error)
  call MPI_Comm_set_attr(comm, key, zero, error)
  call MPI_Comm_free(comm, error)
  call MPI_Finalize(error)
end program
