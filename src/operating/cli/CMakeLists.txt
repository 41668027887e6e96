add_library(tidegate_cli STATIC allocator_daemon.cpp command_line.cpp node_commands.cpp override_command.cpp reference.cpp)
target_compile_definitions(tidegate_cli PRIVATE TIDEGATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidegate_cli PUBLIC tidegate_admin tidegate_commands tidegate_daemon absl::time)

add_executable(tidegate main.cpp)
target_link_libraries(tidegate PRIVATE tidegate_cli)
