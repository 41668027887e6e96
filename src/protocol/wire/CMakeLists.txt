find_package(zstd REQUIRED)
tidegate_component(wire LINK tidegate_base protobuf::libprotobuf-lite zstd::libzstd_shared)

file(GLOB protos CONFIGURE_DEPENDS *.proto)
set(generated_root ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_root})
set(generated)
foreach(proto IN LISTS protos)
  cmake_path(GET proto STEM stem)
  list(APPEND generated ${generated_root}/wire/${stem}.pb.cc ${generated_root}/wire/${stem}.pb.h)
endforeach()
add_custom_command(OUTPUT ${generated} DEPENDS ${protos}
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src/protocol --cpp_out=${generated_root} ${protos})
set(descriptors ${generated_root}/wire/descriptors)
add_custom_command(OUTPUT ${descriptors}.inc BYPRODUCTS ${descriptors}.pb DEPENDS ${protos}
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src/protocol --descriptor_set_out=${descriptors}.pb ${protos}
  COMMAND ${CMAKE_COMMAND} -DFROM=${descriptors}.pb -DTO=${descriptors}.inc -P ${PROJECT_SOURCE_DIR}/cmake/embed.cmake)
target_sources(tidegate_wire PRIVATE ${generated} ${descriptors}.inc)
target_include_directories(tidegate_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_root}>)
