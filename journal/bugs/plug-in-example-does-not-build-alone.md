# The installed plug-in example does not build by itself

**Found by** a tester.

**How it shows.** A CMake build of the installed `examples/plugin` fails.

**Cause.** Its `CMakeLists.txt` is a part of the source tree's build, and links `tp_plugin_api`, which only that has.

**Not fixed.** No fix has been tried.

**Test.** `test_the_installed_plugin_example_builds_by_itself` in `tests/open_bugs/test_setting_up.py` is expected to fail.
