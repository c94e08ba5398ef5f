cmake_minimum_required(VERSION 3.25)
project(tickgrid VERSION 0.1.0 LANGUAGES CXX)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Embed.cmake)

# All that a model's author sees.
add_library(tickgrid_api INTERFACE)
file(GLOB_RECURSE public_headers CONFIGURE_DEPENDS include/tickgrid/*.hpp)
target_sources(tickgrid_api INTERFACE FILE_SET HEADERS BASE_DIRS include FILES ${public_headers})
set_target_properties(tickgrid_api PROPERTIES VERIFY_INTERFACE_HEADER_SETS ON)
target_compile_features(tickgrid_api INTERFACE cxx_std_20)
# A fused multiply-add rounds differently, and only some processors have one.
target_compile_options(tickgrid_api INTERFACE -ffp-contract=off -fno-math-errno -Wno-psabi)

# A layer is a folder of src/, and may use only the layers named before it.
function(tickgrid_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  if(NOT sources)
    add_library(tickgrid_${name} INTERFACE)
    target_link_libraries(tickgrid_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(tickgrid_${name} STATIC ${sources})
  target_include_directories(tickgrid_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(tickgrid_${name} PUBLIC ${ARGN})
endfunction()

tickgrid_layer(base tickgrid_api tickgrid_dependencies)
tickgrid_layer(grid tickgrid_base)
tickgrid_layer(partition tickgrid_grid)
tickgrid_layer(protocol tickgrid_partition)
tickgrid_layer(runtime tickgrid_protocol)
tickgrid_layer(supervisor tickgrid_runtime)
tickgrid_layer(etcd tickgrid_supervisor)
tickgrid_layer(host tickgrid_etcd)
tickgrid_layer(http tickgrid_host)
tickgrid_layer(cli tickgrid_http)
tickgrid_embed_text(tickgrid_cli ${PROJECT_SOURCE_DIR}/src cli/write_rasters.py)
target_compile_definitions(tickgrid_cli PRIVATE TICKGRID_VERSION="${PROJECT_VERSION}")

include(cmake/Web.cmake)

set_source_files_properties(src/base/hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
set_source_files_properties(src/base/hash_avx512.cpp PROPERTIES COMPILE_OPTIONS "-mavx512f;-Wno-uninitialized")

add_subdirectory(models)
include(cmake/Install.cmake)

option(TICKGRID_TESTS "Build the tests" ON)
if(TICKGRID_TESTS)
  enable_testing()
  add_subdirectory(bench/balancer)
  add_subdirectory(tests)
endif()
