"""The build tells of a Fortran compiler that gives wrong values in any program."""

from support.build import ROOT, run_program


def test_the_build_warns_exactly_if_the_compiler_mixes_real_and_imaginary_parts(tmp_path):
    run_program("gfortran", ROOT / "bindings/fortran/compiler_check.f90", cwd=tmp_path)
    is_faulty = "has mixed" in run_program(tmp_path / "a.out", check=False).stderr
    configured = run_program("cmake", "-S", ROOT, "-B", tmp_path / "build", "-G", "Ninja",
                             "-DTIDEPOOL_TESTS=OFF", "-DCMAKE_Fortran_COMPILER=gfortran")
    assert ("gives wrong values" in " ".join(configured.stderr.split())) == is_faulty
