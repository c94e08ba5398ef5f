cmake_minimum_required(VERSION 3.25)
project(blight LANGUAGES CXX)

find_package(tickgrid REQUIRED)

add_executable(blight blight.cpp)
target_link_libraries(blight PRIVATE tickgrid::tickgrid)
