# What `cmake --install` and the Debian package hold. Every installed file finds the others by a relative path.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(TIDEPOOL_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING "Where the Python package goes in the prefix")
set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Tidepool)
set(fortran_dir ${CMAKE_INSTALL_INCLUDEDIR}/tidepool/fortran)

function(tidepool_install_pkg_config name)
  file(RELATIVE_PATH libdir_to_includedir ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  configure_file(packaging/${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

install(TARGETS tidepool tidepool-netcdf tidepool-plugin-host)
install(TARGETS tidepool-uplink DESTINATION ${CMAKE_INSTALL_LIBDIR})
install(TARGETS tidepool_library EXPORT Tidepool INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/ TYPE INCLUDE)
tidepool_install_pkg_config(tidepool)
if(TARGET tidepool_fortran)
  install(TARGETS tidepool_fortran EXPORT Tidepool INCLUDES DESTINATION ${fortran_dir})
  # The sources too, for other compilers.
  install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ bindings/fortran/ DESTINATION ${fortran_dir}
    FILES_MATCHING PATTERN *.mod PATTERN *.f90 PATTERN *.inc)
  tidepool_install_pkg_config(tidepool-fortran)
endif()
install(DIRECTORY ${PROJECT_BINARY_DIR}/python/ DESTINATION ${TIDEPOOL_INSTALL_PYTHONDIR} USE_SOURCE_PERMISSIONS
  PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs examples DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/tidepool USE_SOURCE_PERMISSIONS
  PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/tidepool)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME tidepool.conf)

install(EXPORT Tidepool NAMESPACE Tidepool:: FILE TidepoolConfig.cmake DESTINATION ${package_dir})
write_basic_package_version_file(TidepoolConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/TidepoolConfigVersion.cmake DESTINATION ${package_dir})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tidepool)
set(CPACK_PACKAGE_CONTACT "The Tidepool project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Elastic in-transit staging for simulation output")
set(CPACK_PACKAGE_DESCRIPTION "Simulations push blocks of fields into a pool of helpers, which compress,
analyse and publish each timestep. This package has the tidepool program
and the libraries for C, C++, Fortran and Python.")
set(CPACK_PRE_BUILD_SCRIPTS ${PROJECT_SOURCE_DIR}/packaging/modes.cmake)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "python3 (>= 3.10), python3-numpy, systemd | systemd-sysusers")
# Not Depends: only `tidepool up` needs etcd, and a compute node should not run that package's service.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS python3-xarray)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA triggers postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/)
include(CPack)
