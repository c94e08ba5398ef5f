# What `cmake --install` and `make package` deliver. The component `program` has an etcd too, and `dev` has what an
# outside model needs besides.
include(GNUInstallDirs)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME program)
install(TARGETS tickgrid)
find_program(ETCD etcd)
if(ETCD)
  file(REAL_PATH ${ETCD} etcd_program)
  install(PROGRAMS ${etcd_program} DESTINATION libexec/tickgrid RENAME etcd)
endif()

# The runtime comes with the libraries that it was built against, so a model's author needs only a compiler.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME dev)
set(runtime lib/tickgrid)
install(DIRECTORY include/tickgrid TYPE INCLUDE)
# Most of an archive is debugging information, which CPack strips only from programs.
set(installed_runtime "\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${runtime}")
install(DIRECTORY DESTINATION ${runtime})
foreach(layer IN LISTS tickgrid_layers)
  install(CODE "execute_process(COMMAND ${CMAKE_STRIP} --strip-debug \"$<TARGET_FILE:${layer}>\"
                  -o \"${installed_runtime}/$<TARGET_FILE_NAME:${layer}>\" COMMAND_ERROR_IS_FATAL ANY)")
endforeach()
install(FILES $<TARGET_FILE:Boost::json> $<TARGET_FILE:Boost::url> $<TARGET_FILE:Boost::container>
              $<TARGET_FILE:OpenSSL::SSL> $<TARGET_FILE:OpenSSL::Crypto> ${DEFLATE} ${IPSEC_MB} ${LZ4} ${MSGPUCK}
        DESTINATION ${runtime})

include(CMakePackageConfigHelpers)
get_target_property(model_options tickgrid_api INTERFACE_COMPILE_OPTIONS)
get_target_property(link_options tickgrid_dependencies INTERFACE_LINK_OPTIONS)
configure_package_config_file(cmake/tickgridConfig.cmake.in tickgridConfig.cmake INSTALL_DESTINATION lib/cmake/tickgrid)
write_basic_package_version_file(tickgridConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/tickgridConfig.cmake ${PROJECT_BINARY_DIR}/tickgridConfigVersion.cmake
        DESTINATION lib/cmake/tickgrid)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME program)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(FILES deploy/debian/sysusers.conf DESTINATION lib/sysusers.d RENAME tickgrid.conf)
install(DIRECTORY scenarios examples deploy/slurm deploy/prometheus deploy/grafana
        DESTINATION share/tickgrid USE_SOURCE_PERMISSIONS)
install(CODE "set(source \"${PROJECT_SOURCE_DIR}\")
              set(destination \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")
              include(\"${CMAKE_CURRENT_LIST_DIR}/InstallDocuments.cmake\")")
include(${CMAKE_CURRENT_LIST_DIR}/Licences.cmake)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_FILE_NAME tickgrid-${PROJECT_VERSION}-linux-x86_64)
set(CPACK_PACKAGE_CONTACT "The tickgrid project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "runtime that keeps a growing, sharded grid simulation balanced")
set(CPACK_PACKAGE_DESCRIPTION "Steps a grid in lockstep ticks on many machines, and moves regions between them as it runs.")
set(CPACK_STRIP_FILES ON)

# Both tarballs unpack into one folder.
set(CPACK_ARCHIVE_COMPONENT_INSTALL ON)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_LIST_DIR}/PackOptions.cmake)
set(CPACK_ARCHIVE_PROGRAM_FILE_NAME ${CPACK_PACKAGE_FILE_NAME})
set(CPACK_ARCHIVE_DEV_FILE_NAME tickgrid-dev-${PROJECT_VERSION}-linux-x86_64)

set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME tickgrid)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS "libc6 (>= 2.36)")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_RECOMMENDS "python3-gdal, tzdata")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst)
set(CPACK_DEBIAN_DEV_PACKAGE_NAME tickgrid-dev)
set(CPACK_DEBIAN_DEV_DESCRIPTION "The headers and libraries with which to build a model of your own.")
set(CPACK_DEBIAN_DEV_PACKAGE_DEPENDS "tickgrid (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_DEV_PACKAGE_SUGGESTS "cmake, g++")
# An earlier `tickgrid` has these files, under the same version.
set(CPACK_DEBIAN_DEV_PACKAGE_REPLACES tickgrid)
include(CPack)
