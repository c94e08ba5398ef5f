set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 raises these falsely inside std::string and std::variant.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()

# The link-time optimiser is the only tool that sees all translation units at once, so it can tell that two of them
# define one name differently. Optimisation is off: it would take longer, and discard types before they are compared.
# It is off, since it gives no program that can run, and `make lint` turns it on (journal/ci-queue.md).
option(TICKGRID_CHECK_ODR "Fail to link a program that violates the one-definition rule (needs g++)" OFF)
if(TICKGRID_CHECK_ODR)
  set(CMAKE_CXX_FLAGS_RELEASE "-O0 -flto=auto")
  # Unoptimised, a model's flattened step is one huge function, and wildfire's took over a quarter of an hour to compile.
  add_compile_definitions(flatten=noinline)
  # A partial link compares the definitions and generates no code, which would take minutes on one core.
  add_link_options(-r -flinker-output=rel -Werror=odr -Werror=lto-type-mismatch)
endif()

# lld links in a fifth of the time, but cannot run g++'s link-time optimiser.
find_program(LLD ld.lld)
if(LLD AND NOT TICKGRID_CHECK_ODR)
  add_link_options(-fuse-ld=lld)
endif()

# Finds bad uses of memory, and races. Off, since it slows the program, by how much was not recorded. `make asan` and
# `make tsan` turn it on; do so too after a change to threads or lifetimes (journal/outside-checks.md).
set(TICKGRID_SANITIZE "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")
if(TICKGRID_SANITIZE)
  add_compile_options(-fsanitize=${TICKGRID_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS TICKGRID_SANITIZED)
  add_link_options(-fsanitize=${TICKGRID_SANITIZE})
endif()
if(TICKGRID_SANITIZE STREQUAL "thread")
  # Asio then counts references without a fence, which ThreadSanitizer cannot see and would take for a race.
  add_compile_definitions(BOOST_ASIO_DISABLE_STD_ATOMIC)
endif()
