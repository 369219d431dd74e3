"""Derived fields, declared by the engine's parameters."""

import pytest

from support.windows import closed_windows, wait_for_steps

WRITE = """
with adios2.Stream(io, 'flow.bp', 'w') as out:
    out.begin_step()
    out.write('u', np.array([1.0, 2, 4, 7]), [4], [0], [4])
    out.end_step()
"""


def test_parameters_declare_them(site):
    site.use_pool(Name="flow", AbsError="Slope:1e-3", **{
        "Derive.Slope": "ddx(u)", "Derive.big": "maximum(u, 2)",
        "DeriveOptions.big": "store:false features_above:3"})
    site.python(WRITE)
    step = closed_windows(site.pool.store, "flow.derived")[0]
    assert list(step["Slope"][...]) == pytest.approx([1, 1.5, 2.5, 3], abs=1e-3)
    assert step["Slope"].info.error == 1e-3
    assert step.analysis["big"]["min"] == 2 and step.analysis["big"]["features"]["count"] == 1


def test_a_parameter_drops_steps_by_a_condition(site):
    site.use_pool(Name="flow", KeepIf="max(u) > 50")
    site.python(WRITE)
    run = closed_windows(site.pool.store, "flow")
    wait_for_steps(run, [])
    assert run.summary(0)["u"]["max"] == 7


@pytest.mark.parametrize("parameters, cause", [
    ({"KeepIf": "max(u) >"}, "keep_if: at its end"),
    ({"Derive.a": "u +"}, "at its end"), ({"DeriveOptions.a": "store:false"}, "needs a parameter Derive"),
    ({"Derive.a": "u", "DeriveOptions.a": "colour:red"}, "must be one of")])
def test_a_bad_one_is_named(site, parameters, cause):
    site.use_pool(**parameters)
    done = site.python(WRITE, check=False)
    assert done.returncode != 0 and cause in done.stderr
