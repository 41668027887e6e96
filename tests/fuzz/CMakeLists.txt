# One libFuzzer program for each file here but the entry point. scripts/fuzz builds and runs them. In an
# ordinary build they are only compiled, so that they cannot rot.
file(GLOB targets CONFIGURE_DEPENDS *.cpp)
list(FILTER targets EXCLUDE REGEX "/entry\\.cpp$")
foreach(source IN LISTS targets)
  cmake_path(GET source STEM name)
  if(TIDEGATE_SANITIZE MATCHES fuzzer)
    add_executable(fuzz_${name} ${source} entry.cpp)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT ${source})
  endif()
  target_link_libraries(fuzz_${name} PRIVATE tidegate_admin tidegate_daemon tidegate_ports tidegate_sim)
endforeach()
