# Compiler and linker settings shared by every target.
# Sanitizers find faults that tests pass over, such as journal/bugs/roster-outgrows-records.md. Off, as they
# slow the code so that timed tests miss the floor; by how much was not measured. Turn them on in a second
# build folder, after a change to parsing, memory or threads.
set(TIDEGATE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(TIDEGATE_SANITIZE)
  # The check of dynamic types opens a pipe, so it raises false alarms in tests that run out of descriptors.
  add_compile_options(-fsanitize=${TIDEGATE_SANITIZE} -fno-sanitize=vptr -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TIDEGATE_SANITIZE})
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
