# The wildfire's readers of files and shapes. They are part of the runtime, since `--places` uses them for any model.
set(tickgrid_reader_sources events/geojson.cpp events/labels.cpp events/positions.cpp geometry/nesting.cpp
    geometry/polyline.cpp geometry/shape.cpp geometry/stencil.cpp importer/importer.cpp land/mesh.cpp place_area.cpp
    weather/calendar.cpp weather/clock_changes.cpp)
list(TRANSFORM tickgrid_reader_sources PREPEND ${PROJECT_SOURCE_DIR}/models/wildfire/)
add_library(tickgrid_readers STATIC ${tickgrid_reader_sources})
target_include_directories(tickgrid_readers PUBLIC ${PROJECT_SOURCE_DIR}/models)
target_compile_options(tickgrid_readers PRIVATE -O3)
target_link_libraries(tickgrid_readers PUBLIC tickgrid_api PRIVATE $<LINK_ONLY:tickgrid_base>)
list(APPEND tickgrid_layers tickgrid_readers)

file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/models models/wildfire/importer/*.py)
foreach(module IN LISTS modules)
  tickgrid_embed_text(tickgrid_readers ${PROJECT_SOURCE_DIR}/models ${module})
endforeach()
