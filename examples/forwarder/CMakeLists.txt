cmake_minimum_required(VERSION 3.16)
project(forwarder C)

find_package(tidegate 0.4 REQUIRED)
add_executable(forwarder forwarder.c)
target_link_libraries(forwarder PRIVATE tidegate::tidegate)
