# The bundled models see include/ and nothing else of the runtime.
file(GLOB sources CONFIGURE_DEPENDS */*.cpp)
add_library(tickgrid_models STATIC ${sources})
target_include_directories(tickgrid_models PUBLIC .)
target_compile_options(tickgrid_models PRIVATE -O3)
target_link_libraries(tickgrid_models PUBLIC tickgrid_api)
foreach(part bands barriers canopy fuels ignitions kml landscape layers margins messages places sources terrain values vectors weather weather_labels weather_times coordinates netcdf)
  tickgrid_embed_text(tickgrid_models ${CMAKE_CURRENT_SOURCE_DIR} wildfire/import_${part}.py)
endforeach()

add_executable(tickgrid main.cpp)
target_link_libraries(tickgrid PRIVATE tickgrid_models tickgrid_cli)
