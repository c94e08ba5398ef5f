# Installs the licence notices of the other people's code that the packages contain.
set(licences ${CMAKE_INSTALL_DOCDIR}/licences)

# These are linked into the program, or shipped beside it.
foreach(package IN ITEMS etcd-server libboost1.81-dev libcli11-dev libfmt-dev libmsgpuck-dev libssl-dev libhowardhinnant-date-dev liblz4-dev
                         libipsec-mb-dev libstb-dev libtomlplusplus-dev libxxhash-dev libgcc-12-dev libstdc++-12-dev
                         libdeflate-dev libprotozero-dev libutfcpp-dev)
  if(EXISTS /usr/share/doc/${package}/copyright)
    file(REAL_PATH /usr/share/doc/${package}/copyright notice)
    install(FILES ${notice} DESTINATION ${licences} RENAME ${package})
  else()
    message(WARNING "The packages will lack the licence notice of ${package}, which is not installed.")
  endif()
endforeach()

# Debian's notices refer to these texts, and the tarball may be unpacked on a system that lacks them.
if(EXISTS /usr/share/common-licenses)
  install(DIRECTORY /usr/share/common-licenses DESTINATION ${licences})
endif()

# These are bundled into the map page. tests/cluster/test_deploy.py compares the list with what the bundler used.
foreach(notice IN ITEMS d3-array/LICENSE d3-contour/LICENSE ol/LICENSE.md quickselect/LICENSE rbush/LICENSE uplot/LICENSE
                        @fontsource-variable/inter/LICENSE)
  cmake_path(GET notice PARENT_PATH package)
  cmake_path(GET package FILENAME name)
  install(FILES ${PROJECT_BINARY_DIR}/web/node_modules/${notice} DESTINATION ${licences} RENAME npm-${name})
endforeach()

# etcd is one static Go program, and Debian installs no notices for the libraries inside it. tools/etcd_notices.py makes
# this file, and tests/cluster/test_deploy.py checks that it has every library.
install(FILES deploy/licences/etcd-server-libraries DESTINATION ${licences})
