"""C++ that initialises a field's members as one does a std::array."""

import re

from support.build import ROOT, run_program

DOUBLE_BRACES = """
#include <tidepool/tidepool.hpp>
int main() {
  const tidepool::Field field{.origin = {{1., 2.}}, .spacing = {{0.5, 0.25}}, .axes = {{"lat", "lon"}}};
  return field.origin[1] == 2 && field.spacing[1] == 0.25 && field.axes[1] == "lon" ? 0 : 1;
}
"""


def test_cpp_takes_origin_spacing_and_axes_in_double_braces(tmp_path):
    def build_and_run(source):
        return run_program("sh", "-c", 'c++ -std=c++20 -I "$0" -x c++ - && ./a.out', ROOT / "include",
                           input=source, cwd=tmp_path, check=False)

    single = build_and_run(re.sub("{({.*?})}", r"\1", DOUBLE_BRACES))
    assert single.returncode == 0, single.stderr
    double = build_and_run(DOUBLE_BRACES)
    assert double.returncode == 0, double.stderr
