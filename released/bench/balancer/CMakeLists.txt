# The balancer apart from the cluster. Its unit tests run the same trials, small.
add_library(tickgrid_balancing STATIC fire.cpp network.cpp processor.cpp trial.cpp)
target_include_directories(tickgrid_balancing PUBLIC ..)
target_link_libraries(tickgrid_balancing PUBLIC tickgrid_protocol)

add_executable(balancer_bench main.cpp)
target_compile_definitions(balancer_bench PRIVATE TICKGRID_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(balancer_bench PRIVATE tickgrid_balancing)
