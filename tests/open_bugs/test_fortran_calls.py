"""Fortran calls that are refused, or answered wrongly."""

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
    call check(pool%open(sim, name, writer=0, writers=1))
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


@open_bug("gfortran passes the whole array of the derived type as the start")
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
    expect(value == 23, value)


@open_bug("gfortran keeps the length of a function's text in a static variable of the caller")
def test_fortran_threads_share_no_length_of_a_text():
    """The race itself shows only now and then, so this looks for the variables."""
    symbols = run_program("nm", BUILD / "lib/libtidepool_fortran.a").stdout.split()
    shared = [name for name in symbols if name.startswith("slen.")]
    expect(not shared, shared)


@open_bug("the extent of an empty temporary is taken as -1")
def test_fortran_appends_an_empty_expression(simulation, output_of):
    refusal = output_of("""
type(tidepool_rows) :: rows
real :: x(5) = 1
call begin_step()
call rows%add("x", pack(x, x > 9))
call submit_or_print(step%append("ions", rows))""")
    expect(not refusal, refusal)
    published(simulation.pool, simulation.name, 0)


@open_bug("its descriptor is taken for that of a pointer to a component")
def test_fortran_puts_the_real_part_of_a_component(simulation, output_of):
    refusal = output_of("""
type wave; complex(8), allocatable :: psi(:); end type
type(wave) :: state
state%psi = cmplx([1, 2, 3], -1, 8)
call begin_step()
call submit_or_print(step%put(tidepool_field("u", [3]), [1], state%psi%re))""")
    expect(not refusal, refusal)
    assert published(simulation.pool, simulation.name, 0)["u"][...].tolist() == [1, 2, 3]
