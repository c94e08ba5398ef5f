# The bundled models see include/ and nothing else of the runtime.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp */*/*.cpp)
list(REMOVE_ITEM sources ${tickgrid_reader_sources})
add_library(tickgrid_models STATIC ${sources})
target_include_directories(tickgrid_models PUBLIC .)
target_compile_options(tickgrid_models PRIVATE -O3)
target_link_libraries(tickgrid_models PUBLIC tickgrid_readers)

add_executable(tickgrid main.cpp)
target_link_libraries(tickgrid PRIVATE tickgrid_models tickgrid_cli)
