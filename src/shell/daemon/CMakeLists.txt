find_package(PkgConfig REQUIRED)
pkg_check_modules(Bpf REQUIRED IMPORTED_TARGET GLOBAL libbpf>=1.1)

tidegate_component(daemon LINK tidegate_http tidegate_monitor tidegate_net tidegate_node tidegate_packet tidegate_store
  PkgConfig::Bpf
  TEST_LINK tidegate_client tidegate_cluster)
tidegate_test_needs_program(daemon)
tidegate_test_preloads(daemon few_threads)

# The slice threads' tests once more, under the thread sanitizer, where that runs. It watches the code that
# threads share.
if(TIDEGATE_TESTS_RACES)
  set(protocol ${PROJECT_SOURCE_DIR}/src/protocol)
  file(GLOB_RECURSE sessions CONFIGURE_DEPENDS ${protocol}/session/*.cpp)
  add_executable(slice_races_test ${sessions} ${protocol}/allocate/accounts.cpp slice_threads.cpp ../net/transport.cpp
                                  ../net/event_loop.cpp ../net/routes.cpp ${PROJECT_SOURCE_DIR}/tests/daemon/slice_threads_test.cpp)
  target_include_directories(slice_races_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(slice_races_test PRIVATE -fsanitize=thread)
  target_link_options(slice_races_test PRIVATE -fsanitize=thread)
  target_link_libraries(slice_races_test PRIVATE tidegate_net tidegate_session GTest::gtest_main)
  add_test(NAME slice_races COMMAND slice_races_test)
endif()

# An attached server's program for the kernel. Clang compiles it for BPF, with the same system headers as the
# rest, and attach/program.cpp embeds it. The kernel accepts it only with calls inlined and short loops unrolled.
find_program(TIDEGATE_BPF_COMPILER NAMES clang++-19 REQUIRED)
set(bpf_folder ${CMAKE_CURRENT_SOURCE_DIR}/attach/bpf)
set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/program.bpf.o)
list(TRANSFORM TIDEGATE_LAYERS PREPEND -I OUTPUT_VARIABLE bpf_includes)
foreach(folder IN LISTS CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES)
  if(folder MATCHES "/c\\+\\+/")
    list(APPEND bpf_includes -isystem${folder})
  elseif(NOT folder MATCHES "/lib/")
    list(APPEND bpf_includes -idirafter${folder})
  endif()
endforeach()
add_custom_command(OUTPUT ${bpf_object} DEPENDS ${bpf_folder}/program.cc DEPFILE ${bpf_object}.d
  COMMAND ${TIDEGATE_BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -g -fstandalone-debug -DNDEBUG -Wall -Wextra -Wno-missing-field-initializers
          -fno-strict-aliasing -mllvm -inline-threshold=100000 -mllvm -unroll-threshold=100000 -mllvm -unroll-full-max-count=4
          -mllvm -inline-cold-callsite-threshold=100000
          -D_GNU_SOURCE -D__${CMAKE_SYSTEM_PROCESSOR}__ ${bpf_includes} -include ${bpf_folder}/prelude.h
          -MD -MF ${bpf_object}.d -c ${bpf_folder}/program.cc -o ${bpf_object})
set_source_files_properties(attach/program.cpp PROPERTIES
  OBJECT_DEPENDS ${bpf_object} COMPILE_DEFINITIONS TIDEGATE_BPF_OBJECT="${bpf_object}")

if(BUILD_TESTING)
  add_test(NAME bpf_limits COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tests/network/test_bpf_limits.py ${bpf_object})
  add_executable(load_programs ${PROJECT_SOURCE_DIR}/tests/network/load_programs.cpp)
  target_link_libraries(load_programs PRIVATE tidegate_daemon)
  add_executable(verdicts_test ${PROJECT_SOURCE_DIR}/tests/network/verdicts_test.cpp
                               ${PROJECT_SOURCE_DIR}/tests/network/verdicts.cpp)
  target_link_libraries(verdicts_test PRIVATE tidegate_daemon GTest::gmock)
  add_test(NAME bpf_verdicts COMMAND verdicts_test)
  set_tests_properties(bpf_verdicts PROPERTIES SKIP_RETURN_CODE 77)
endif()
