add_executable(tidegate main.cpp)
target_compile_definitions(tidegate PRIVATE TIDEGATE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidegate PRIVATE tidegate_base tidegate_lab)
