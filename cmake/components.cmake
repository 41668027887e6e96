# The libraries that most components use, and the function that declares a component.
include(CTest)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
endif()

# Whether tests of threads are built a second time, under the thread sanitizer.
if(BUILD_TESTING AND NOT TIDEGATE_SANITIZE)
  include(CheckCXXSourceRuns)
  set(CMAKE_REQUIRED_FLAGS -fsanitize=thread)
  check_cxx_source_runs("int main() {}" TIDEGATE_THREAD_SANITIZER_RUNS)
  unset(CMAKE_REQUIRED_FLAGS)
  set(TIDEGATE_TESTS_RACES ${TIDEGATE_THREAD_SANITIZER_RUNS})
endif()

# Each layer is an include root, so a header is known by its component: "lease/server/renewer.h".
set(TIDEGATE_LAYERS protocol shell operating checking)
list(TRANSFORM TIDEGATE_LAYERS PREPEND ${PROJECT_SOURCE_DIR}/src/)
# Only what links a component of this layer can include it, so no protocol can come to depend on a database.
set(TIDEGATE_ACCOUNTING ${PROJECT_SOURCE_DIR}/src/accounting)

# Gives each test of the current folder cores that no other test uses meanwhile: two, unless it names a number.
function(tidegate_pin_tests)
  get_directory_property(tests TESTS)
  foreach(test IN LISTS tests)
    get_test_property(${test} PROCESSORS cores)
    if(NOT cores)
      set(cores 2)
    endif()
    set_tests_properties(${test} PROPERTIES PROCESSORS ${cores} PROCESSOR_AFFINITY ON)
  endforeach()
endfunction()

# Deals the cases of NAME_test among the tests NAME.1 to NAME.COUNT, which can run side by side.
function(tidegate_add_test_shards name count)
  foreach(shard RANGE 1 ${count})
    math(EXPR index "${shard} - 1")
    add_test(NAME ${name}.${shard} COMMAND ${name}_test)
    set_tests_properties(${name}.${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# tidegate_component(NAME [LINK libs...] [TEST_LINK libs...] [TEST_SHARDS count])
#
# Builds src/LAYER/NAME as the library tidegate_NAME, and tests/NAME as the program NAME_test.
# TEST_SHARDS is for tests that take long, or that spend their time waiting for real processes.
function(tidegate_component name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "TEST_SHARDS" "LINK;TEST_LINK")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(tidegate_${name} STATIC ${sources})
  set_target_properties(tidegate_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  # Otherwise GCC inlines no public function of position-independent code, even within its own file.
  target_compile_options(tidegate_${name} PRIVATE -fno-semantic-interposition)
  target_include_directories(tidegate_${name} PUBLIC "$<BUILD_INTERFACE:${TIDEGATE_LAYERS}>")
  if(CMAKE_CURRENT_SOURCE_DIR STREQUAL "${TIDEGATE_ACCOUNTING}/${name}")
    target_include_directories(tidegate_${name} PUBLIC "$<BUILD_INTERFACE:${TIDEGATE_ACCOUNTING}>")
  endif()
  target_link_libraries(tidegate_${name} PUBLIC ${arg_LINK})

  cmake_language(DEFER CALL tidegate_pin_tests)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_test PRIVATE TIDEGATE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE tidegate_${name} GTest::gmock GTest::gtest_main ${arg_TEST_LINK})
    if(arg_TEST_SHARDS)
      tidegate_add_test_shards(${name} ${arg_TEST_SHARDS})
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
endfunction()

# Gives NAME_test the path of the `tidegate` program as the macro TIDEGATE_PROGRAM, and builds the program first.
function(tidegate_test_needs_program name)
  if(TARGET ${name}_test)
    add_dependencies(${name}_test tidegate)
    target_compile_definitions(${name}_test PRIVATE TIDEGATE_PROGRAM="$<TARGET_FILE:tidegate>")
  endif()
endfunction()

# Builds tests/NAME/LIBRARY.c, for tests/support/preloaded_cluster.h.
function(tidegate_test_preloads name library)
  if(TARGET ${name}_test)
    add_library(${library} MODULE ${PROJECT_SOURCE_DIR}/tests/${name}/${library}.c)
    add_dependencies(${name}_test ${library})
    target_compile_definitions(${name}_test PRIVATE TIDEGATE_PRELOAD="$<TARGET_FILE:${library}>")
  endif()
endfunction()
