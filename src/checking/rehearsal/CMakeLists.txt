tidegate_component(rehearsal LINK tidegate_lab)
target_include_directories(tidegate_rehearsal PUBLIC ${PROJECT_SOURCE_DIR}/include)

# `tidegate lab rehearse` looks for this program beside its own.
add_executable(tidegate-rehearsal-server main.cpp)
target_link_libraries(tidegate-rehearsal-server PRIVATE tidegate_rehearsal tidegate_library)
target_link_options(tidegate-rehearsal-server PRIVATE LINKER:--as-needed)
add_dependencies(tidegate tidegate-rehearsal-server)

tidegate_test_needs_program(rehearsal)
if(TEST rehearsal)
  set_tests_properties(rehearsal PROPERTIES RUN_SERIAL ON)
endif()
