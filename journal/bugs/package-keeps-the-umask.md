# The package keeps its builder's umask

**Found by** the tester of installing and deploying.

**How it shows.** After `cpack` with umask 027, the CMake files, the manual and the Slurm scripts are in folders of mode 0750. So is the
Python package, if the checkout has that umask too.

**Cause.** `cmake/Install.cmake` uses the sources' permissions, and sets no default ones for folders.

**Fix.** CPack sets the modes of the whole tree before it packs it. `CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS` did not help, since the umask applies to it too.

**Test.** `test_a_package_that_was_built_with_a_strict_umask_is_for_all_users`.
