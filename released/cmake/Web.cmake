# Bundles the map page, and has src/http/assets.cpp take it into the program. npm's packages stay in the build folder.
find_program(NPM npm REQUIRED)
set(web_source ${PROJECT_SOURCE_DIR}/web)
set(web_build ${PROJECT_BINARY_DIR}/web)
set(web_manifests ${web_source}/package.json ${web_source}/package-lock.json)
file(MAKE_DIRECTORY ${web_build})
file(GLOB web_modules CONFIGURE_DEPENDS ${web_source}/src/*)

add_custom_command(
  OUTPUT ${web_build}/node_modules/.package-lock.json
  COMMAND ${CMAKE_COMMAND} -E copy ${web_manifests} .
  COMMAND ${NPM} ci --ignore-scripts --prefer-offline --no-audit --no-fund --no-update-notifier --loglevel=error
  DEPENDS ${web_manifests}
  WORKING_DIRECTORY ${web_build}
  COMMENT "Installing the map page's packages")

add_custom_command(
  OUTPUT ${web_build}/map.js ${web_build}/map.css
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${web_build}/node_modules node_modules/.bin/esbuild ${web_source}/src/main.js
    --bundle --minify --format=esm --loader:.woff2=dataurl --outfile=map.js --metafile=bundle.json --log-level=warning
  DEPENDS ${web_build}/node_modules/.package-lock.json ${web_modules}
  WORKING_DIRECTORY ${web_build}
  COMMENT "Bundling the map page")
# Without a target of their own, these would wait for the lower layers to be linked, and so would every source above.
add_custom_target(map_page DEPENDS ${web_build}/map.js ${web_build}/map.css)
add_dependencies(tickgrid_http map_page)

set_source_files_properties(src/http/assets.cpp PROPERTIES
  COMPILE_DEFINITIONS "TICKGRID_WEB_SOURCE=\"${web_source}\";TICKGRID_WEB_BUILD=\"${web_build}\""
  OBJECT_DEPENDS "${web_build}/map.js;${web_build}/map.css;${web_source}/index.html;${web_source}/openapi.json")
# It defines symbols in assembly, which the link-time optimiser cannot see.
set_source_files_properties(src/http/assets.cpp PROPERTIES COMPILE_OPTIONS -fno-lto)
