add_library(tidegate_cli STATIC command_line.cpp node_commands.cpp override_command.cpp reference.cpp)
target_compile_definitions(tidegate_cli PRIVATE TIDEGATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidegate_cli PUBLIC tidegate_commands tidegate_daemon absl::time)

add_executable(tidegate main.cpp)
target_link_libraries(tidegate PRIVATE tidegate_cli)

add_executable(tidegate-check check_main.cpp cluster_commands.cpp)
target_link_libraries(tidegate-check PRIVATE tidegate_cli tidegate_cluster tidegate_lab tidegate_rehearsal tidegate_sim)
# Aligns their code for huge pages: see daemon/process.cpp.
foreach(program tidegate tidegate-check)
  target_link_options(${program} PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)
endforeach()
add_dependencies(tidegate tidegate-check)  # `tidegate lab`, `sim` and `cluster` run it.
