! Rank 1 loses a second in step 10.
module ocean
  use mpi
contains
  subroutine physics(late)
    logical :: late
    if (late) call sleep(1)
    call MPI_Barrier(MPI_COMM_WORLD, ierror) ! physics
  end subroutine
end module

program lines
  use ocean
  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, ierror)
  do i = 1, 20
    call MPI_Pcontrol(7001)
    call physics(me == 1 .and. i == 10) ! to physics
  end do
  call MPI_Finalize(ierror)
end program
