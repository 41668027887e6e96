// The files that an operator writes for a node.
#include <string>

#include "client/token_file.h"
#include "daemon/region_file.h"
#include "input.h"
#include "net/keyring.h"

void tidegate::fuzz(std::string_view input) {
  std::ignore = parse_region_file(input, "/region");
  std::ignore = parse_tokens(std::string(input));
  std::ignore = Keyring::parse(input);
}
