# A project of its own, as a solver's would be: cmake -S examples -B build-examples -DCMAKE_PREFIX_PATH=PREFIX
cmake_minimum_required(VERSION 3.25)
project(TidepoolExamples LANGUAGES C CXX Fortran)
set(CMAKE_CXX_STANDARD 20)

find_package(Tidepool REQUIRED)
set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX Fortran)

add_executable(minimal_c minimal/minimal.c)
target_link_libraries(minimal_c PRIVATE Tidepool::tidepool)
add_executable(heat_cpp heat/heat.cpp)
target_link_libraries(heat_cpp PRIVATE Tidepool::tidepool MPI::MPI_CXX)
add_executable(heat_fortran heat/heat.f90)
target_link_libraries(heat_fortran PRIVATE Tidepool::fortran MPI::MPI_Fortran)
