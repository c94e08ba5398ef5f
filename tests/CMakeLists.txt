find_package(GTest REQUIRED)
include(GoogleTest)

# One program for each folder of unit/, which mirrors the layers.
function(tickgrid_unit_tests folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  if(NOT sources)
    return()
  endif()
  add_executable(${folder}_tests ${sources})
  target_include_directories(${folder}_tests PRIVATE .)
  target_compile_definitions(${folder}_tests PRIVATE TICKGRID_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${folder}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${folder}_tests DISCOVERY_MODE PRE_TEST)
endfunction()

tickgrid_unit_tests(base tickgrid_base)
tickgrid_unit_tests(grid tickgrid_models tickgrid_runtime)
tickgrid_unit_tests(partition tickgrid_balancing rapidcheck)
tickgrid_unit_tests(protocol tickgrid_models tickgrid_protocol simulated_cluster)
tickgrid_unit_tests(runtime tickgrid_runtime)
tickgrid_unit_tests(host tickgrid_http)
tickgrid_unit_tests(cli tickgrid_models tickgrid_cli)
tickgrid_unit_tests(models tickgrid_models tickgrid_grid)

add_executable(faulty_model cluster/faulty_model.cpp)
target_link_libraries(faulty_model PRIVATE tickgrid_cli)

add_executable(sink_model cluster/sink_model.cpp)
target_link_libraries(sink_model PRIVATE tickgrid_cli)

add_executable(frost_model cluster/frost_model.cpp)
target_include_directories(frost_model PRIVATE .)
target_link_libraries(frost_model PRIVATE tickgrid_cli)

add_library(physics SHARED cluster/library_physics.cpp)
add_executable(library_model cluster/library_model.cpp)
target_link_libraries(library_model PRIVATE tickgrid_cli physics)

add_subdirectory(simulation)
add_subdirectory(transcripts)
add_subdirectory(fuzz)
