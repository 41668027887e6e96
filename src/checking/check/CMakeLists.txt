add_executable(tidegate-check main.cpp cluster_commands.cpp)
target_link_libraries(tidegate-check PRIVATE tidegate_cli tidegate_cluster tidegate_lab tidegate_rehearsal tidegate_sim)
# Aligns their code for huge pages: see daemon/process.cpp.
foreach(program tidegate tidegate-check)
  target_link_options(${program} PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)
endforeach()
add_dependencies(tidegate tidegate-check)  # `tidegate lab`, `sim` and `cluster` run it.
