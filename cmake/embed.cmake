# cmake -DFROM=FILE -DTO=FILE -P embed.cmake writes a file's bytes as a C++ std::string_view literal.
file(READ ${FROM} bytes HEX)
string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
file(WRITE ${TO} "\"${bytes}\"sv\n")
