# The installed plug-in example does not build by itself

**Found by** a tester.

**How it shows.** A CMake build of the installed `examples/plugin` fails.

**Cause.** Its `CMakeLists.txt` is a part of the source tree's build, and links `tp_plugin_api`, which only that has.

**Fix.** By itself it finds the installed package, and takes its headers.

**Test.** `test_the_installed_plugin_example_builds_by_itself`.
