# A program that poses as the next release. It differs from tidegate-check in one object file.
add_executable(tidegate-next next_level.cpp $<TARGET_OBJECTS:tidegate-check>)
target_link_libraries(tidegate-next PRIVATE $<TARGET_PROPERTY:tidegate-check,LINK_LIBRARIES>)
add_dependencies(tidegate-next tidegate-check)

add_test(NAME upgrade
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_rolling.py $<TARGET_FILE:tidegate-check> $<TARGET_FILE:tidegate-next>)
set_tests_properties(upgrade PROPERTIES PROCESSORS 3)
add_test(NAME formats COMMAND ${PROJECT_SOURCE_DIR}/scripts/record-formats --check)
tidegate_pin_tests()
