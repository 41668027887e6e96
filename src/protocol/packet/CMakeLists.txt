tidegate_component(packet LINK tidegate_base absl::hash)

# The tests of concurrent readers once more, under the thread sanitizer, where that runs.
if(TIDEGATE_TESTS_RACES)
  add_executable(packet_races_test address_table.cpp dense_table.cpp quiescence.cpp table_arena.cpp table_memory.cpp
                                   ${PROJECT_SOURCE_DIR}/tests/packet/shared_table_test.cpp)
  target_compile_options(packet_races_test PRIVATE -fsanitize=thread)
  target_link_options(packet_races_test PRIVATE -fsanitize=thread)
  target_link_libraries(packet_races_test PRIVATE tidegate_base GTest::gtest_main)
  add_test(NAME packet_races COMMAND packet_races_test)
endif()
