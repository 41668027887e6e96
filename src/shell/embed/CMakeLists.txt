# The workers' calls, which the wire server runs too.
add_library(tidegate_workers OBJECT duties.cpp whole_batch.cpp workers.cpp)
target_link_libraries(tidegate_workers PUBLIC tidegate_daemon)
target_include_directories(tidegate_workers PUBLIC ${PROJECT_SOURCE_DIR}/include)
set_target_properties(tidegate_workers PROPERTIES
  POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)

# libtidegate exports the C interface alone, so its users need none of its dependencies' headers.
add_library(tidegate_library SHARED library.cpp library_log.cpp)
target_link_libraries(tidegate_library PRIVATE tidegate_workers)
# mold would also take in archive members that nothing calls, and with them libraft and libcsv.
target_link_options(tidegate_library PRIVATE -fuse-ld=bfd LINKER:--exclude-libs,ALL LINKER:--as-needed)
# Its log goes through a queue, whose thread may be stuck for good: see library_log.cpp.
target_link_options(tidegate_library PRIVATE LINKER:--wrap=_ZN6spdlog18default_logger_rawEv LINKER:-z,nodelete)
target_include_directories(tidegate_library PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
set_target_properties(tidegate_library PROPERTIES
  OUTPUT_NAME tidegate EXPORT_NAME tidegate VERSION ${PROJECT_VERSION} SOVERSION 0
  CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)

if(BUILD_TESTING)
  # A test also builds it the way a user would, against an installed copy.
  add_executable(example_forwarder ${PROJECT_SOURCE_DIR}/examples/forwarder/forwarder.c)
  target_link_libraries(example_forwarder PRIVATE tidegate_library)
endif()
