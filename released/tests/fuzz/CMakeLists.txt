# One libFuzzer program for each decoder, fuzz_NAME, and a test that runs it briefly. For longer, run it by hand.
set(TICKGRID_FUZZ_SECONDS 15 CACHE STRING "How long each fuzz test runs")

file(GLOB targets CONFIGURE_DEPENDS targets/*.cpp)

# Other builds only compile the targets, so that a change which breaks one is noticed at once.
if(NOT TICKGRID_SANITIZE MATCHES fuzzer)
  add_library(fuzz_targets OBJECT ${targets})
  target_include_directories(fuzz_targets PRIVATE ..)
  target_compile_definitions(fuzz_targets PRIVATE TICKGRID_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(fuzz_targets PRIVATE tickgrid_models tickgrid_http)
  return()
endif()

add_custom_target(fuzzers)
foreach(source IN LISTS targets)
  cmake_path(GET source STEM name)
  add_executable(fuzz_${name} ${source} driver.cpp)
  target_include_directories(fuzz_${name} PRIVATE ..)
  target_compile_definitions(fuzz_${name} PRIVATE TICKGRID_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(fuzz_${name} PRIVATE tickgrid_models tickgrid_http)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  add_test(NAME fuzz_${name}
    COMMAND fuzz_${name} -max_total_time=${TICKGRID_FUZZ_SECONDS} -max_len=65536 -timeout=60 -verbosity=0)
endforeach()
