find_package(GTest REQUIRED)
include(GoogleTest)

# One program for each folder of unit/, which mirrors the layers.
function(tickgrid_unit_tests folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${folder}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/host/harness.cpp$")
  if(NOT sources)
    return()
  endif()
  add_executable(${folder}_tests ${sources})
  target_include_directories(${folder}_tests PRIVATE .)
  target_compile_definitions(${folder}_tests PRIVATE TICKGRID_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${folder}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # Tests with threads, sockets or the real clock must not be starved. .ci/run gives all others only spare processor time.
  if(NOT folder MATCHES "^(base|partition|protocol|models)$")
    set(properties PROPERTIES LABELS real_time)
  endif()
  # tests/known_issues runs those that are left out.
  gtest_discover_tests(${folder}_tests TEST_FILTER "-KnownIssue.*" DISCOVERY_MODE PRE_TEST ${properties})
endfunction()

add_library(host_harness STATIC unit/host/harness.cpp)
target_include_directories(host_harness PRIVATE .)
target_link_libraries(host_harness PUBLIC tickgrid_host GTest::gmock)

tickgrid_unit_tests(base tickgrid_base)
tickgrid_unit_tests(grid tickgrid_models tickgrid_runtime)
tickgrid_unit_tests(partition tickgrid_balancing rapidcheck)
tickgrid_unit_tests(protocol tickgrid_models tickgrid_protocol simulated_cluster)
tickgrid_unit_tests(os tickgrid_os)
tickgrid_unit_tests(net host_harness)
tickgrid_unit_tests(runtime host_harness)
tickgrid_unit_tests(etcd host_harness)
tickgrid_unit_tests(host host_harness tickgrid_http)
tickgrid_unit_tests(http tickgrid_http)
tickgrid_unit_tests(cluster tickgrid_models tickgrid_cluster)
tickgrid_unit_tests(data tickgrid_data)
tickgrid_unit_tests(cli tickgrid_models tickgrid_cli)
tickgrid_unit_tests(models tickgrid_models tickgrid_grid)

add_executable(faulty_model cluster/faulty_model.cpp)
target_link_libraries(faulty_model PRIVATE tickgrid_cli)

add_executable(brittle_model cluster/brittle_model.cpp)
target_link_libraries(brittle_model PRIVATE tickgrid_cli)

add_executable(painter_model cluster/painter_model.cpp)
target_link_libraries(painter_model PRIVATE tickgrid_cli)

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

# No test runs these under a sanitizer.
if(TICKGRID_SANITIZE)
  foreach(target IN ITEMS balancer_bench fuzz_targets scenario_tests slow_machine_tests supervisor_tests)
    if(TARGET ${target})
      set_target_properties(${target} PROPERTIES EXCLUDE_FROM_ALL ON)
    endif()
  endforeach()
endif()
