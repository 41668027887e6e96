add_executable(tidegate main.cpp override_command.cpp reference.cpp region_commands.cpp)
target_compile_definitions(tidegate PRIVATE TIDEGATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidegate PRIVATE tidegate_cluster tidegate_commands tidegate_lab tidegate_sim absl::time)
