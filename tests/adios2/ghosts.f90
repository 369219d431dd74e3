! Writes u(i, j, k) = i + 10 j + 100 k from inside uneven ghost layers, with the engine of adios2.xml.
program ghosts
  use adios2
  implicit none
  type(adios2_adios) :: adios
  type(adios2_io) :: io
  type(adios2_engine) :: file
  type(adios2_variable) :: variable
  integer(8), parameter :: cells(3) = [5, 4, 3], origin(3) = 0
  real :: u(-1:7, 0:5, 1:4)
  integer :: i, j, k, error
  forall (i=-1:7, j=0:5, k=1:4) u(i, j, k) = i + 10*j + 100*k
  call adios2_init(adios, "adios2.xml"//char(0), error)  ! Without MPI, ADIOS2 does not end the name itself.
  call adios2_declare_io(io, adios, "output", error)
  call adios2_define_variable(variable, io, "u", adios2_type_real, 3, cells, origin, cells, .true., error)
  call adios2_set_memory_selection(variable, 3, [2_8, 1_8, 0_8], shape(u, 8), error)
  call adios2_open(file, io, "ghosts.bp", adios2_mode_write, error)
  call adios2_put(file, variable, u, error)
  call adios2_close(file, error)
  if (error /= 0) error stop
  call adios2_finalize(adios, error)
end program
