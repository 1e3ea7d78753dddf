! Each step formats numbers for strings in `labels`, and for a file in `report`.
module text
contains
  subroutine labels()
    character(64) label
    do i = 1, 30000; write (label, '(es20.10)') i * 1.1d0; end do
  end subroutine
  subroutine report()
    rewind (20)
    write (20, '(5es20.10)') (i * 1.1d0, i = 1, 30000)
  end subroutine
end module

program formats
  use mpi
  use text
  call MPI_Init(ierror)
  open (20, file='field.txt')
  do istep = 1, 30
    call MPI_Pcontrol(7001)
    call labels()
    call report()
    call MPI_Barrier(MPI_COMM_WORLD, ierror)
  end do
  call MPI_Finalize(ierror)
end
