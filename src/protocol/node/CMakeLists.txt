tidegate_component(node
  LINK tidegate_config tidegate_consensus tidegate_lease tidegate_packet tidegate_session
  TEST_LINK tidegate_client tidegate_cluster)
tidegate_test_needs_program(node)
tidegate_test_preloads(node stepped_clock)

# The workers' tests once more, under the thread sanitizer, where that runs.
if(TIDEGATE_TESTS_RACES)
  file(GLOB packet_path CONFIGURE_DEPENDS ../enforce/*.cpp ../policy/*.cpp ../datapath/*.cpp ../packet/*table*.cpp)
  add_executable(worker_races_test ${packet_path} ../packet/quiescence.cpp packet_outcomes.cpp held_addresses.cpp
                                   classifier.cpp held_lines.cpp slot_rests.cpp talker_sampler.cpp usage_tally.cpp worker.cpp
                                   worker_coordinator.cpp worker_releases.cpp
                                   ${PROJECT_SOURCE_DIR}/tests/node/worker_test.cpp)
  target_include_directories(worker_races_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(worker_races_test PRIVATE -fsanitize=thread)
  target_link_options(worker_races_test PRIVATE -fsanitize=thread)
  target_link_libraries(worker_races_test PRIVATE tidegate_base absl::hash GTest::gmock GTest::gtest_main)
  add_test(NAME worker_races COMMAND worker_races_test --gtest_filter=Worker.Threads*)
endif()
