# Everything is linked statically or is header-only, so that the program runs where nothing is installed.
set(Boost_USE_STATIC_LIBS ON)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS json url)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
find_library(DEFLATE libdeflate.a REQUIRED)
find_library(IPSEC_MB libIPSec_MB.a REQUIRED)
find_library(LZ4 liblz4.a REQUIRED)
find_library(MSGPUCK libmsgpuck.a REQUIRED)

add_library(tickgrid_dependencies INTERFACE)
target_link_libraries(tickgrid_dependencies INTERFACE
  Boost::json Boost::url OpenSSL::SSL Threads::Threads ${DEFLATE} ${IPSEC_MB} ${LZ4} ${MSGPUCK})
target_link_options(tickgrid_dependencies INTERFACE -static-libstdc++ -static-libgcc -Wl,--build-id)
