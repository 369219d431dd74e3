"""Every argument of the Fortran module, as a section, a component or a pointer.

The programs are written here, since each form is tried with each type. gfortran passes some forms in other
ways when it optimises.
"""

import itertools

import numpy as np
import pytest

import tidepool
from support.build import BUILD, run_program

TYPES = {"float32": "real(4)", "float64": "real(8)",
         **{f"int{8 * size}": f"integer({size})" for size in (1, 2, 4, 8)}}

# For a type and a rank, variables that hold the values `given` in many ways. Their other cells hold 99.
HOLDERS = """
module {module}
  implicit none
  type cell
    real(8) :: before = 99
    {type} :: x = 99, after = 99
  end type
  type, extends(cell) :: larger_cell
    real(8) :: more = 99
  end type
  type table
    {type}, pointer :: p({any})
    {type}, allocatable :: a({any})
    {type} :: fixed({shape})
  end type
  {type}, target :: plain({shape}), ghosted({wide}), backwards({shape}), flat(product([{shape}]))
  {type}, allocatable :: made({any})
  type(cell), target :: cells({shape}), ghosted_cells({wide})
  class(cell), allocatable :: any_cells({any})
  complex({complex_kind}) :: z_re({shape}), z_im({shape})
  {type}, pointer :: to_plain({any}), to_section({any}), to_flat({any}), from_c({any}), own({any})
  {type}, pointer :: to_x({any}), to_ghosted_x({any})
  type(table) :: tables(2)
contains
  subroutine hold(given)
    use iso_c_binding
    integer, intent(in) :: given(:)
    plain = reshape(given, [{shape}])
    ghosted = 99
    ghosted({inner}) = plain
    backwards({reversed}) = plain
    flat = given
    made = reshape(flat, [{shape}])
    cells%x = plain
    ghosted_cells({inner})%x = plain
    if (.not. allocated(any_cells)) allocate (larger_cell :: any_cells({shape}))
    select type (any_cells)
    type is (larger_cell)
      any_cells%x = plain
    end select
    z_re = cmplx(plain, 99)
    z_im = cmplx(99, plain)
    to_plain => plain
    to_section => ghosted({inner})
    to_flat({bounds}) => flat
    call c_f_pointer(c_loc(flat), from_c, [{shape}])
    allocate (own, source=plain)
    to_x => cells%x
    to_ghosted_x => ghosted_cells%x
    tables(2)%p => cells%x
    tables(1) = table(null(), plain, plain)
    tables(1)%p => ghosted({inner})
    tables(2)%a = plain
  end subroutine
  function x_of_cells()
    {type}, pointer :: x_of_cells({any})
    x_of_cells => cells%x
  end function
  function copied()
    {type}, allocatable :: copied({any})
    copied = plain
  end function
end module
"""
FORMS = ["plain", "ghosted({inner})", "backwards({reversed})", "made", "cells%x", "ghosted_cells({inner})%x",
         "any_cells%x", "to_plain", "to_section", "to_flat", "from_c", "own", "tables(1)%p", "tables(1)%a",
         "tables(2)%a", "tables(1)%fixed", "copied()", "reshape(flat, [{shape}])", "cshift(plain, 0)",
         "plain + plain - plain", "(to_x)", "(to_ghosted_x({inner}))", "named_x", "named_section"]
POINTERS_TO_COMPONENTS = ["to_x", "to_ghosted_x({inner})", "tables(2)%p", "x_of_cells()"]

PROGRAM = """
{modules}
program forms
  use tidepool
  implicit none
  type(tidepool_pool) :: pool
  type(tidepool_sim) :: sim, other
  call check(pool%connect("{pool}"))
{body}
  call check(pool%close())
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_OK) error stop tidepool_last_error()
  end subroutine
  logical function again(status)
    integer, intent(in) :: status
    again = status == TIDEPOOL_BUSY .or. status == TIDEPOOL_IN_DOUBT
    if (.not. again) call check(status)
  end function
  subroutine refused(status)
    integer, intent(in) :: status
    if (status /= TIDEPOOL_INVALID) error stop "a call was not refused"
    if (index(tidepool_last_error(), "pointer to a component") == 0) error stop tidepool_last_error()
  end subroutine
end program
"""


class Holders:
    def __init__(self, dtype, shape):
        self.dtype, self.shape = dtype, shape
        self.name = "_".join([dtype, *map(str, shape)])
        axes = {"any": ":", "shape": "{0}", "wide": "{1}", "inner": "3:{1}:2", "reversed": "{0}:1:-1",
                "bounds": "0:{0}-1"}
        self._words = {key: ",".join(axis.format(n, 2 * n + 1) for n in shape) for key, axis in axes.items()}
        self.source = HOLDERS.format(module=f"m{self.name}", type=TYPES[dtype],
                                     complex_kind=4 if dtype == "float32" else 8, **self._words)

    def spell(self, forms):
        return {f"f{number}": form.format(**self._words) for number, form in enumerate(forms)}

    def block(self, values, *lines):
        names = "named_x => cells%x, named_section => ghosted({inner})".format(**self._words)
        return "\n".join(["block", f"use m{self.name}", f"call hold({list(values)})", f"associate ({names})",
                          *lines, "end associate", "end block"])


def field(name, shape="[1]", dtype="float32", more=""):
    return f"tidepool_field('{name}', {shape}, TIDEPOOL_{dtype.upper()}, 1, lossless=.true.{more})"


def constructor(items):
    return "[" + ", &\n".join(items) + "]"


def opening(name, fields, attributes=None, outcome="check"):
    more = f", attributes={attributes}" if attributes else ""
    return f"call {outcome}(pool%open(sim, '{name}', {fields}{more}))"


def put_and_send(name, start, data):
    return (f"call check(sim%put(0, '{name}', 0, {start}, {data}))\n"
            f"do while (again(sim%send(1, '{name}', 0, {start}, {data}))); end do")


@pytest.fixture(params=["-O0", "-O2"])
def fortran(request, shared_pool, tmp_path):
    """Runs a program, and returns a function that gives the run of a simulation."""
    def run(body, modules=()):
        (tmp_path / "forms.f90").write_text(
            PROGRAM.format(modules="".join(modules), pool=shared_pool.file, body="\n".join(body)))
        run_program("gfortran", request.param, "-w", "-ffree-line-length-none", "forms.f90",
                    f"-I{BUILD}/fortran", f"-L{BUILD}/lib", "-ltidepool_fortran", "-ltidepool",
                    f"-Wl,-rpath,{BUILD}/lib", cwd=tmp_path)
        run_program("env", f"TIDEPOOL_RUN={tmp_path.name}", tmp_path / "a.out")
        return lambda name: tidepool.results(shared_pool.store).run(name, tmp_path.name)

    return run


def test_shapes_and_starts(fortran):
    kinds = [Holders(dtype, [3]) for dtype in ("int32", "int64")]
    forms = kinds[0].spell(FORMS)
    fields = constructor(field(name, form, more=", holes=.true.") for name, form in forms.items())
    cell = "reshape([7.0], [1, 1, 1])"
    sends = [put_and_send(name, form, cell) for name, form in forms.items()]
    pointers = kinds[0].spell(POINTERS_TO_COMPONENTS).values()
    refusals = [f"call refused({call})" for form in pointers for call in (
        f"sim%put(0, 'f0', 0, {form}, {cell})", f"sim%send(0, 'f0', 0, {form}, {cell})",
        f"pool%open(other, 'refused', [{field('u', form)}])")]
    run_of = fortran([kind.block([2, 3, 5], opening(kind.name, fields), *refusals, *sends) for kind in kinds],
                     [kind.source for kind in kinds])
    for kind, number, (name, form) in itertools.product(kinds, (0, 1), forms.items()):
        values = run_of(kind.name).wait(number, timeout=30)[name][...]
        assert (values.shape, np.argwhere(values == 7).tolist()) == ((5, 3, 2), [[4, 2, 1]]), form


@pytest.mark.parametrize("dtype", ["float32", "float64", "int32", "int64"])
def test_origins_spacings_and_attributes(fortran, dtype):
    kind, is_real = Holders(dtype, [3]), dtype.startswith("float")
    forms = kind.spell(FORMS + ["z_re%re", "aimag(z_im)"] * is_real)
    grid = ", origin={0}, spacing={0}" * is_real
    fields = constructor(field(name, "[1, 1, 1]", more=grid.format(form)) for name, form in forms.items())
    attributes = constructor(f"tidepool_attribute('{name}', {form})" for name, form in forms.items())
    pointers = kind.spell(POINTERS_TO_COMPONENTS).values()
    refusals = [opening("no", f"[{field('u')}]", f"[tidepool_attribute('a', {form})]", "refused")
                for form in pointers]
    refusals += [opening("no", f"[{field('u', '[1, 1, 1]', more=f', {word}={form}')}]", outcome="refused")
                 for form in pointers for word in ["origin", "spacing"] * is_real]
    body = kind.block([2, 3, 5], opening("grid", fields, attributes), *refusals)
    run = fortran([body], [kind.source])("grid")
    for name, form in forms.items():
        assert list(run.attributes[name]) == [2, 3, 5], form
        assert not is_real or run.fields[name].origin == run.fields[name].spacing == (5, 3, 2), form


def test_data_is_read_rightly_or_refused(fortran):
    kinds = [*(Holders(dtype, [3, 2]) for dtype in TYPES),
             *(Holders("float64", shape) for shape in ([1], [3], [4, 3, 2], [2, 4, 3, 2]))]

    def forms_of(kind):
        return kind.spell(FORMS + ["z_re%re", "aimag(z_im)"] * kind.dtype.startswith("float"))

    def block(kind):
        domain, forms = kind.shape[-3:], forms_of(kind)
        components = ", components=2" * (len(kind.shape) == 4)
        fields = constructor(field(name, domain, kind.dtype, components) for name in forms)
        start = [1] * len(domain)
        return kind.block(
            range(np.prod(kind.shape)), opening(kind.name, fields),
            *(f"call refused(sim%{call}(0, 'f0', 0, {start}, {form}))"
              for form in kind.spell(POINTERS_TO_COMPONENTS).values() for call in ("put", "send")),
            *(put_and_send(name, start, form) for name, form in forms.items()))

    run_of = fortran(map(block, kinds), [kind.source for kind in kinds])
    for kind, number in itertools.product(kinds, (0, 1)):
        step = run_of(kind.name).wait(number, timeout=30)
        for name, form in forms_of(kind).items():
            assert step[name][...].ravel().tolist() == list(range(np.prod(kind.shape))), (kind.name, form)


OTHERS = """
module others
  use tidepool
  implicit none
  type setting
    real(8) :: before = 99
    character(12) :: text = "pressure"
    character(:), allocatable :: made
    integer :: one = 1, zero = 0
    integer(8) :: ten = 10
    real :: half = 0.5, minute = 60
    real(8) :: quarter = 0.25
    complex(8) :: z = (99, 2)
    logical :: yes = .true.
    type(tidepool_field) :: field
    type(tidepool_attribute) :: attribute
  end type
  type(setting), target :: settings(3)
  type(tidepool_field), pointer :: to_fields(:)
  type(tidepool_attribute), pointer :: to_attributes(:)
  integer(8), pointer :: to_tens(:)
  real(8), pointer :: to_quarters(:)
contains
  subroutine point()
    to_fields => settings%field
    to_attributes => settings%attribute
    to_tens => settings%ten
    to_quarters => settings%quarter
  end subroutine
  type(tidepool_field) function passed_on(name, origin, spacing)
    character(*), intent(in) :: name
    real(8), intent(in), optional :: origin(:), spacing(:)
    passed_on = tidepool_field(name, [1, 1], TIDEPOOL_INT8, 1, origin=origin, spacing=spacing)
  end function
end module
"""


def test_scalars_and_arrays_of_fields_and_attributes(fortran):
    arrays = {"component": ("settings%field", "settings%attribute"),
              "copy": ("(to_fields)", "(to_attributes)"),
              "section": ("settings(3:1:-1)%field", "settings(3:1:-1)%attribute")}
    run_of = fortran(["""block
        use others
        real(8), allocatable :: none(:)
        call point()
        associate (s => settings(2))
        s%made = "made"
        settings(1)%field = tidepool_field(s%text(1:1), [1], settings(3)%zero, s%one, &
          abs_error=to_quarters(2), every=s%one, fill_value=s%z%im, holes=s%yes, units=s%made, &
          features_above=s%half, axes=s%text(7:), origin=[0.5], spacing=[2d0], &
          components=s%one, codec=s%one)
        settings(2)%field = passed_on("spaced", spacing=settings(1:2)%quarter)
        settings(3)%field = tidepool_field("placed", [1_8], TIDEPOOL_INT8, 1, origin=[3.0], spacing=none)
        settings%attribute = [tidepool_attribute(s%made, s%text(2:4)), tidepool_attribute("z", s%z%im), &
          tidepool_attribute("ten", to_tens(3), s%text(1:1))]""",
                      opening("no", "to_fields", outcome="refused"),
                      opening("no", "settings%field", "to_attributes", "refused"),
                      *(f"call check(pool%open(sim, '{name}', {fields}, attributes={attributes}, &\n"
                        "first_step=to_tens(2), step_stride=s%ten))"
                        for name, (fields, attributes) in arrays.items()), """
        call check(sim%put(to_tens(3), s%text(1:1), s%zero, [1], [4.0], s%ten, to_quarters(3), s%minute))
        call check(sim%put(s%ten, "spaced", 0, [1, 1], reshape([1_1], [1, 1])))
        call check(sim%put(s%ten, "placed", 0, [1], [1_1]))
        call check(sim%finish(to_tens(2), s%minute))
        end associate
        end block"""], [OTHERS])
    for run in map(run_of, arrays):
        p, spaced, placed = (run.fields[name] for name in ("p", "spaced", "placed"))
        assert (run.first_step, run.step_stride, run.attributes) == (10, 10, {"made": "res", "z": 2})
        assert (p.error, p.fill_value, p.holes, p.units, p.axes) == (0.25, 2, True, "made", ("re",))
        assert (p.origin, p.spacing, p.attributes) == ((0.5,), (2,), {"ten": 10})
        assert (spaced.origin, spaced.spacing) == ((0, 0), (0.25, 0.25))
        assert (placed.origin, placed.spacing) == ((3,), (1,))
    step = run_of("section").wait(10, timeout=30)
    assert (step.cycle, step.time) == (10, 0.25)


@pytest.mark.xfail(strict=True, raises=ChildProcessError,
                   reason="gfortran 12 crashes if z%im is passed to any typed argument of assumed rank")
def test_the_imaginary_part_of_an_array_compiles_as_data(tmp_path):
    body = "block\ncomplex :: z(3) = 1\ncall check(sim%put(0, 'u', 0, [1], z%im))\nend block"
    (tmp_path / "z.f90").write_text(PROGRAM.format(modules="", pool="", body=body))
    done = run_program("gfortran", "-c", "z.f90", f"-I{BUILD}/fortran", cwd=tmp_path, check=False)
    if "internal compiler error" in done.stderr:
        raise ChildProcessError(done.stderr)
    assert done.returncode == 0, done.stderr
