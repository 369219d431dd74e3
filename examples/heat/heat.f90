! The 3D heat equation with a pulsing source and cold walls, cut into slabs along z.
! Usage: mpirun heat_fortran POOL FOLDER RUN LAST_CYCLE PAUSE_MS
! It dumps each output to FOLDER too, and resumes from the checkpoint there, on any number of ranks.
program heat
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use tidepool
  implicit none

  integer, parameter :: nx = 48, ny = 32, nz = 24, output_every = 10, checkpoint_every = 50
  real(real64), parameter :: dt = 0.1_real64
  real(real64), allocatable :: u(:, :, :), inner(:, :, :)
  integer :: threading, rank, ranks, first, last, first_cycle, n
  type(MPI_File) :: checkpoint  ! Holds the cycle of the dump to resume from.
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim
  type(tidepool_field) :: field

  if (command_argument_count() /= 5) error stop "usage: heat_fortran POOL FOLDER RUN LAST_CYCLE PAUSE_MS"
  call MPI_Init_thread(MPI_THREAD_FUNNELED, threading)
  call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  if (ranks > nz) error stop "more ranks than planes"
  first = nz*rank/ranks + 1
  last = nz*(rank + 1)/ranks
  allocate (u(0:nx + 1, 0:ny + 1, first - 1:last + 1), inner(nx, ny, first:last), source=0.0_real64)

  first_cycle = 0
  call MPI_File_open(MPI_COMM_WORLD, argument(2)//"/checkpoint", MPI_MODE_RDWR + MPI_MODE_CREATE, &
                     MPI_INFO_NULL, checkpoint)
  call MPI_File_read_at(checkpoint, 0_MPI_OFFSET_KIND, first_cycle, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
  if (first_cycle > 0) call access_dump(first_cycle, MPI_MODE_RDONLY)

  field = tidepool_field("u", [nx, ny, nz], TIDEPOOL_FLOAT64, blocks=ranks, abs_error=1d-6, units="K", &
                         spacing=[0.1d0, 0.2d0, 0.3d0])
  call check(pool%connect(argument(1)))
  call check(pool%open(sim, "heat", [field], run=argument(3), first_step=first_cycle, step_stride=output_every))

  do n = first_cycle, number(4)
    if (mod(n, output_every) == 0) then
      call access_dump(n, MPI_MODE_WRONLY + MPI_MODE_CREATE)
      call check(sim%put(n, "u", rank, [1, 1, first], u(1:nx, 1:ny, first:last), time=n*dt))
      call pause_for(number(5))
    end if
    if (mod(n, checkpoint_every) == 0) then
      call check(sim%flush())  ! A restart will not send the earlier steps again.
      call MPI_Barrier(MPI_COMM_WORLD)
      if (rank == 0) call MPI_File_write_at(checkpoint, 0_MPI_OFFSET_KIND, n, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
    end if
    call advance(n)
  end do
  call check(pool%close())
  call pool%free()
  call MPI_File_close(checkpoint)
  call MPI_Finalize()

contains

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine

  subroutine advance(n)
    integer, intent(in) :: n
    integer :: below, above, i, j, k
    below = merge(rank - 1, MPI_PROC_NULL, rank > 0)
    above = merge(rank + 1, MPI_PROC_NULL, rank + 1 < ranks)
    call exchange(u(:, :, first), below, u(:, :, last + 1), above)
    call exchange(u(:, :, last), above, u(:, :, first - 1), below)
    do concurrent(k=first:last, j=1:ny, i=1:nx)
      inner(i, j, k) = u(i, j, k) + dt*(u(i - 1, j, k) + u(i + 1, j, k) + u(i, j - 1, k) + u(i, j + 1, k) &
        + u(i, j, k - 1) + u(i, j, k + 1) - 6*u(i, j, k) &
        + (1 + sin(0.05d0*n))*exp(-((i - 30)**2 + (j - 12)**2 + (k - 10)**2)/20d0))
    end do
    u(1:nx, 1:ny, first:last) = inner
  end subroutine

  subroutine exchange(sent, to, received, from)
    real(real64), intent(in), contiguous :: sent(:, :)
    real(real64), intent(inout), contiguous :: received(:, :)
    integer, intent(in) :: to, from
    call MPI_Sendrecv(sent, size(sent), MPI_REAL8, to, 0, received, size(received), MPI_REAL8, from, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  ! Writes or reads this slab's part of a raw file of the whole field.
  subroutine access_dump(n, mode)
    integer, intent(in) :: n, mode
    character(20) :: name
    type(MPI_File) :: file
    integer(MPI_OFFSET_KIND) :: offset
    write (name, '("/u-", i0, ".raw")') n
    offset = 8_MPI_OFFSET_KIND*nx*ny*(first - 1)
    call MPI_File_open(MPI_COMM_WORLD, argument(2)//trim(name), mode, MPI_INFO_NULL, file)
    if (mode == MPI_MODE_RDONLY) then
      call MPI_File_read_at(file, offset, inner, size(inner), MPI_REAL8, MPI_STATUS_IGNORE)
      u(1:nx, 1:ny, first:last) = inner
    else
      call MPI_File_write_at(file, offset, inner, size(inner), MPI_REAL8, MPI_STATUS_IGNORE)
    end if
    call MPI_File_close(file)
  end subroutine

  ! Stands for the work of a larger problem.
  subroutine pause_for(milliseconds)
    use, intrinsic :: iso_c_binding, only: c_int
    integer, intent(in) :: milliseconds
    interface
      subroutine usleep(microseconds) bind(c)
        import
        integer(c_int), value :: microseconds
      end subroutine
    end interface
    call usleep(1000*milliseconds)
  end subroutine

  function argument(position)
    integer, intent(in) :: position
    character(:), allocatable :: argument
    integer :: length
    call get_command_argument(position, length=length)
    allocate (character(length) :: argument)
    call get_command_argument(position, argument)
  end function

  integer function number(position)
    integer, intent(in) :: position
    character(20) :: text
    text = argument(position)
    read (text, *) number
  end function

end program
