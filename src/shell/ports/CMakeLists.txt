tidegate_component(ports LINK tidegate_net)
target_include_directories(tidegate_ports PUBLIC ${PROJECT_SOURCE_DIR}/include)
# Otherwise a prefetch for writing only reads.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(tidegate_ports PRIVATE -mprfchw)
endif()
