# What `cmake --install` and `make package` deliver: the program, an etcd for it, and all that an outside model needs.
include(GNUInstallDirs)

install(TARGETS tickgrid)
find_program(ETCD etcd)
if(ETCD)
  file(REAL_PATH ${ETCD} etcd_program)
  install(PROGRAMS ${etcd_program} DESTINATION libexec/tickgrid RENAME etcd)
endif()

# The runtime comes with the libraries that it was built against, so a model's author needs only a compiler.
set(runtime lib/tickgrid)
install(DIRECTORY include/tickgrid TYPE INCLUDE)
install(TARGETS ${tickgrid_layers} ARCHIVE DESTINATION ${runtime})
install(FILES $<TARGET_FILE:Boost::json> $<TARGET_FILE:Boost::url> $<TARGET_FILE:Boost::container>
              $<TARGET_FILE:OpenSSL::SSL> $<TARGET_FILE:OpenSSL::Crypto> ${IPSEC_MB} ${LZ4} ${MSGPUCK}
        DESTINATION ${runtime})

include(CMakePackageConfigHelpers)
get_target_property(model_options tickgrid_api INTERFACE_COMPILE_OPTIONS)
get_target_property(link_options tickgrid_dependencies INTERFACE_LINK_OPTIONS)
configure_package_config_file(cmake/tickgridConfig.cmake.in tickgridConfig.cmake INSTALL_DESTINATION lib/cmake/tickgrid)
write_basic_package_version_file(tickgridConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/tickgridConfig.cmake ${PROJECT_BINARY_DIR}/tickgridConfigVersion.cmake
        DESTINATION lib/cmake/tickgrid)

install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(FILES deploy/debian/sysusers.conf DESTINATION lib/sysusers.d RENAME tickgrid.conf)
install(DIRECTORY scenarios examples deploy/slurm deploy/prometheus deploy/grafana
        DESTINATION share/tickgrid USE_SOURCE_PERMISSIONS)
install(DIRECTORY docs/ TYPE DOC)
include(${CMAKE_CURRENT_LIST_DIR}/Licences.cmake)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_FILE_NAME tickgrid-${PROJECT_VERSION}-linux-x86_64)
set(CPACK_PACKAGE_CONTACT "The tickgrid project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "runtime that keeps a growing, sharded grid simulation balanced")
set(CPACK_PACKAGE_DESCRIPTION "Steps a grid in lockstep ticks on many machines, and moves regions between them as it runs.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3-gdal)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "cmake, g++")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst)
include(CPack)
