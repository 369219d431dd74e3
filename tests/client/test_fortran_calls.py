"""Arguments and results that gfortran passes in odd ways."""

import numpy as np
import pytest

from open_bugs.expecting import expect, open_bug
from support import whole_steps
from support.build import BUILD, run_program
from support.writing import published

simulation = whole_steps.simulation
PROGRAM = """
use tidepool
use tidepool_results
character(*), parameter :: folder = "{folder}", name = "{name}"
type(tidepool_pool) :: pool
type(tidepool_sim) :: sim
type(tidepool_step) :: step
{body}
contains
  subroutine check(status)
    integer :: status
    if (status /= 0) error stop tidepool_last_error()
  end subroutine
  subroutine begin_step()
    call check(pool%connect(folder))
    call check(pool%open(sim, name, run="r", writer=0, writers=1))
    call check(sim%step(step, 0))
  end subroutine
  subroutine submit_or_print(status)
    integer :: status
    if (status /= 0) print "(a)", tidepool_last_error()
    if (status /= 0) call check(step%abandon())
    if (status == 0) call check(step%submit())
    ignored = pool%close()
  end subroutine
end
"""


@pytest.fixture
def output_of(simulation, tmp_path):
    def run(body):
        source = PROGRAM.format(folder=simulation.pool.dir, name=simulation.name, body=body)
        (tmp_path / "calls.f90").write_text(source)
        run_program("gfortran", "-ffree-line-length-none", "calls.f90", f"-I{BUILD}/fortran",
                    f"-L{BUILD}/lib", "-ltidepool_fortran", "-ltidepool", f"-Wl,-rpath,{BUILD}/lib",
                    cwd=tmp_path)
        return run_program(tmp_path / "a.out").stdout

    return run


def test_a_fortran_series_may_start_at_a_component(simulation, output_of):
    simulation.write([0], lambda step: step.put("u", np.float32([[11, 12, 13], [21, 22, 23]])))
    value = float(output_of("""
type axis; integer :: first = 1, halo = 1, at; end type
type(axis) :: axes(2)
type(tidepool_store) :: store
type(tidepool_results_run) :: run
real :: series(1)
axes%at = [3, 2]
call check(store%open(folder))
call check(store%run(run, name))
call check(run%series("u", [0_8], series, axes%at))
print *, series"""))
    assert value == 23, value


def test_fortran_threads_share_no_length_of_a_text():
    """The race itself shows only now and then, so this looks for the variables."""
    symbols = run_program("nm", BUILD / "lib/libtidepool_fortran.a").stdout.split()
    shared = [name for name in symbols if name.startswith("slen.")]
    assert not shared, shared


def test_fortran_appends_an_empty_expression(simulation, output_of):
    refusal = output_of("""
type(tidepool_rows) :: rows
real :: x(5) = 1
call begin_step()
call rows%add("x", pack(x, x > 9))
call submit_or_print(step%append("ions", rows))""")
    assert not refusal, refusal
    published(simulation.pool, simulation.name, 0)


def test_fortran_puts_the_real_part_of_a_component(simulation, output_of):
    refusal = output_of("""
type wave; complex(8), allocatable :: psi(:); end type
type(wave) :: state
state%psi = cmplx([1, 2, 3], -1, 8)
call begin_step()
call submit_or_print(step%put(tidepool_field("u", [3]), [1], state%psi%re))""")
    assert not refusal, refusal
    assert published(simulation.pool, simulation.name, 0)["u"][...].tolist() == [1, 2, 3]


@pytest.mark.parametrize("form", ["transpose(z%im)", "transpose(transpose(z%im))"])
def test_imaginary_parts_are_never_taken_for_the_real_ones(simulation, output_of, form):
    refusal = output_of(f"""
complex(8) :: z(2, 2) = (1, 5)
call begin_step()
call submit_or_print(step%put(tidepool_field("u", [2, 2]), [1, 1], {form}))""")
    assert "aimag(z)" in refusal or (published(simulation.pool, simulation.name, 0)["u"][...] == 5).all()


def test_a_reader_s_steps_and_strides_may_be_components_and_its_values_a_real_part(simulation, output_of):
    simulation.write([0, 1, 2], lambda step: step.put("u", np.arange(5.0)[None] + 10 * step.number))
    values = output_of("""
type axis; integer(8) :: other = 1, step; integer :: halo = 1, stride = 3; end type
type wave; complex(8), allocatable :: psi(:, :, :); end type
type(axis) :: axes(2)
type(wave) :: state
type(tidepool_store) :: store
type(tidepool_results_run) :: run
axes%step = [0, 2]
allocate (state%psi(2, 1, 2), source=(7d0, 7d0))
call check(store%open(folder))
call check(store%run(run, name))
call check(run%series("u", axes%step, state%psi%re, [2_8, 1_8], axes(1:)%stride))
print *, real(state%psi), aimag(state%psi)""")
    assert list(map(float, values.split())) == [1, 4, 21, 24, 7, 7, 7, 7]


def test_fortran_puts_an_empty_section(simulation, output_of):
    assert not output_of("""
real :: u(2, 3) = 1
call begin_step()
call check(step%put(tidepool_field("u", [2, 3]), [1, 1], u))
call submit_or_print(step%put(tidepool_field("u", [2, 3]), [1, 1], u(3:0, 3:command_argument_count())))""")
    assert published(simulation.pool, simulation.name, 0)["u"][...].sum() == 6


def test_a_column_that_points_to_a_component_is_read_rightly_or_refused(simulation, output_of):
    """gfortran copies such a pointer's values only in the routine that has aimed it."""
    refusal = output_of("""
type ion; real(8) :: mass; integer :: id; end type
type table; integer, pointer :: ids(:); complex(8), allocatable :: psi(:); end type
type(ion), target :: ions(3) = [ion(1, 5), ion(2, 6), ion(3, 7)]
type(table) :: aimed, held
type(tidepool_rows) :: rows
integer, pointer :: ids(:)
ids => ions%id
aimed%ids => ions%id
held = aimed
held%psi = cmplx([1, 2, 3], -1, 8)
call begin_step()
call rows%add("id", held%ids)
call submit_or_print(step%append("ions", rows))
call begin_step()
call rows%add("id", ids)
call rows%add("aimed", aimed%ids)
call rows%add("re", held%psi%re)
call check(step%append("ions", rows))
call rows%add("id", ids(3:2:-1))
call rows%add("aimed", aimed%ids(3:2:-1))
call rows%add("re", held%psi(3:2:-1)%re)
call submit_or_print(step%append("ions", rows))""")
    assert refusal.count("pointer to a component") == 1
    step = published(simulation.pool, simulation.name, 0)
    assert list(step["ions/aimed"][...]) == [5, 6, 7, 7, 6]
    assert [list(step[f"ions/{name}"][...]) for name in ("id", "re")] == [[5, 6, 7, 7, 6], [1, 2, 3, 3, 2]]


@open_bug("gfortran 12 describes the whole complex array as one of reals")
def test_fortran_puts_imaginary_parts_that_have_an_associate_name(simulation, output_of):
    refusal = output_of("""
type wave; complex(8) :: z(4) = (1, 5); end type
type(wave) :: state
call begin_step()
associate (q => state%z%im)
  call submit_or_print(step%put(tidepool_field("u", [4]), [1], q))
end associate""")
    if not refusal:
        values = list(published(simulation.pool, simulation.name, 0)["u"][...])
        expect(values == [5] * 4, f"the values are {values}")


class Refused(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Refused, reason="gfortran 12 passes either part alike")
def test_fortran_puts_the_real_part_of_a_matrix_in_a_component(output_of):
    if "aimag(z)" in output_of("""
type wave; complex(8), allocatable :: psi(:, :); end type
type(wave) :: state
allocate (state%psi(2, 2), source=(1d0, 5d0))
call begin_step()
call submit_or_print(step%put(tidepool_field("u", [2, 2]), [1, 1], state%psi%re))"""):
        raise Refused


@pytest.mark.xfail(strict=True, raises=Refused, reason="gfortran 12 passes the cells, and not the component")
def test_fortran_puts_a_transposed_component(output_of):
    if "transpose(cells%x)" in output_of("""
type cell; real(8) :: x = 1, y = 2; end type
type(cell) :: cells(3, 4)
call begin_step()
call submit_or_print(step%put(tidepool_field("u", [4, 3]), [1, 1], transpose(cells%y)))"""):
        raise Refused
