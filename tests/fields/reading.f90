! Reads the runs that test_reading_in_fortran.py has written to the store that the first argument names.
program reading
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use tidepool
  use tidepool_results
  implicit none
  type(tidepool_store) :: store
  type(tidepool_results_run) :: run
  type(tidepool_results_step) :: step
  type(tidepool_field_info) :: info
  character(TIDEPOOL_NAME_LENGTH), allocatable :: names(:)
  character(:), allocatable :: text
  character(4096) :: path

  call get_command_argument(1, path)
  call refused(store%simulations(names), TIDEPOOL_INVALID, "null")
  call check(store%open(path))
  call check(store%runs("declared", names))
  call expect(size(names) == 1 .and. names(1) == "first", "runs")
  call refused(store%run(run, "nope"), TIDEPOOL_NOT_FOUND, "nope")
  call check(store%run(run, "declared", run="first"))
  call read_declared()
  call run%close()
  call check(store%timeline_source(run, "whole", 41))
  call store%close()
  call read_whole_steps()
  call run%close()
  call check(store%open(path))
  call refused(store%wait(run, "nope", timeout=0.1), TIDEPOOL_TIMEOUT, "nope")
  call check(store%wait(run, "without-its-first"))
  call refused(run%wait(step, 0), TIDEPOOL_NOT_FOUND, "skip_deleted")
  call check(run%wait(step, 0, skip_deleted=.true.))
  call expect(step%number == 1, "the step after a deleted one")
  call step%close()
  call run%close()
  call store%close()
  deallocate (names, text, info%shape, info%levels)

contains

  subroutine read_declared()
    integer :: expected(2, 5, 4, 3, 2), f(2, 5, 4, 3, 2), ghosted(2, 0:6, 0:5, 3, 2), plane(2, 2, 3), n
    complex :: psi(2)
    logical :: wet(3)
    real(real64), allocatable :: reals(:)
    real(real64) :: time

    call check(run%wait(step, 0, timeout=60.))
    expected = reshape([(n, n=0, size(f) - 1)], shape(f))
    call check(step%info("f", info))
    call expect(all(info%shape == [5, 4, 3, 2]) .and. info%components == 2 .and. nint(info%max) == 239, "info")
    call check(step%read("f", f))
    call expect(all(f == expected), "the whole field")
    ghosted = -1
    call check(step%read("f", ghosted(:, 1:5, 4:1:-1, :, :)))
    call expect(all(ghosted(:, 1:5, 4:1:-1, :, :) == expected) .and. count(ghosted >= 0) == size(f), "a section")
    call check(step%read("f", plane, start=[2, 2, 3, 2], stride=[3, 1, 1, 1]))
    call expect(all(plane == expected(:, 2::3, 2:, 3, 2)), "a plane")
    call check(step%read("psi", psi, start=[1_int64]))
    wet = .true.
    call check(step%read("wet", wet))
    call expect(nint(aimag(psi(2))) == 2 .and. all(wet .eqv. [.true., .false., .true.]), "other types")
    call check(run%series("f", [0_int64], ghosted(:, 1:2, 1:1, 1, 1), start=[2, 2, 3, 2], stride=[3, 1, 1, 1]))
    call expect(all(ghosted(:, 1:2, 1, 1, 1) == expected(:, 2::3, 2, 3, 2)), "a series of vectors")
    call refused(step%read("f", plane), TIDEPOOL_INVALID, "another shape")
    call refused(step%read("psi", wet), TIDEPOOL_INVALID, "another type")
    call refused(step%read("f", plane, start=[5, 1, 1, 1]), TIDEPOOL_INVALID, "do not lie in")
    call refused(step%read("wet", wet, start=[0]), TIDEPOOL_INVALID, "from 1")
    call refused(step%time(time), TIDEPOOL_NOT_FOUND, "no time")
    call check(step%attribute("species", text))
    call check(step%attribute("range", reals, field="f"))
    call expect(text == "e"//new_line("a")//"ion" .and. all(nint(reals) == [0, 239]), "attributes")
    call refused(step%attribute("species", reals), TIDEPOOL_INVALID, "another type")
    call step%close()
    call refused(run%wait(step, 1, timeout=0.), TIDEPOOL_TIMEOUT, "")
  end subroutine

  subroutine read_whole_steps()
    type(tidepool_results_step) :: fine
    integer(int64), allocatable :: numbers(:), starts(:, :), shapes(:, :)
    real(real64) :: dt, time, box(2, 1), none(0)
    integer(int64) :: ids(3)
    type(tidepool_sample), allocatable :: samples(:)

    call check(run%wait(step, 8))
    call check(run%steps(numbers))
    call check(step%fields(names))
    call expect(step%number == 41 .and. all(numbers == [7, 41]) .and. names(2) == "ions/id", "steps")
    call check(run%series("ions/id", numbers, ids(::2), start=[2]))
    call check(run%series("rho", numbers, box(:, 1), start=[6_int64, 4_int64], level=2))
    call check(run%statistics("rho", numbers, samples, level=2))
    call expect(all(ids(::2) == 6) .and. all(nint(box) == 9) .and. all(nint(samples%min) == 8), "series")
    call expect(all(nint(2*samples%time) == numbers) .and. all(samples%has_field), "statistics")
    call refused(run%series("ions/id", numbers, ids, start=[2]), TIDEPOOL_INVALID, "last dimension")
    call refused(run%series("ions/id", numbers, ids(:2), start=[4]), TIDEPOOL_INVALID, "do not lie in")
    call check(step%read("dt", dt))
    call check(step%time(time))
    call check(step%read("ions/id", ids))
    call check(step%read("none/x", none))
    call check(step%text("phase", text))
    call check(step%attribute("seen", numbers))
    call expect(all(nint([4*dt, 2*time]) == [1, 41]) .and. all(ids == [5, 6, 7]) .and. text == "late", "values")
    call check(step%info("rho", info))
    call expect(all(info%levels == [0, 2]) .and. info%kind == TIDEPOOL_KIND_BOXES .and. numbers(1) == 41, "levels")
    call check(step%level(fine, 2))
    call step%close()
    call check(fine%boxes("rho", starts, shapes))
    call check(fine%read("rho", box, start=starts(:, 1)))
    call expect(all([starts, shapes] == [5, 4, 2, 1]) .and. all(nint(box(:, 1)) == [8, 9]), "a box")
    call fine%close()
  end subroutine

  subroutine check(status)
    integer, intent(in) :: status
    call expect(status == TIDEPOOL_OK, tidepool_last_error())
  end subroutine

  subroutine refused(status, expected, cause)
    integer, intent(in) :: status, expected
    character(*), intent(in) :: cause
    call expect(index(tidepool_last_error(), cause) > 0 .and. status == expected, "not refused: "//cause)
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop what
  end subroutine

end program
