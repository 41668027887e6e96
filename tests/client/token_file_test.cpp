#include "client/token_file.h"

#include <gmock/gmock.h>

#include "net/secrets.h"

namespace tidegate {
namespace {

using ::testing::HasSubstr;

TEST(TokenFile, AStrayWordIsNoToken) {
  const std::string named = "grafana read fedcba9876543210\n";
  const std::string founding = random_secret() + "\n";
  const std::string commented = "# " + named;
  for (const std::string word : {"--------------------\n", "REVOKED-on-2024-01-01\n"}) {
    for (const std::string& text : {named + word, word + named, founding + word, commented + word})
      EXPECT_THAT(parse_tokens(text).status().ToString(), HasSubstr("NAME read|write SECRET")) << text;
  }
  EXPECT_FALSE(parse_tokens("--------------------\n").ok());
  EXPECT_FALSE(parse_tokens(named + founding).ok());
}

TEST(TokenFile, ASecretThatIsAllOfTheFileIsAToken) {
  EXPECT_EQ(write_tokens(parse_tokens("\n+chosen/by+the/operator=\r\n\r\n").value()),
            "admin write +chosen/by+the/operator=\n");
}

TEST(TokenFile, MayBeginWithAByteOrderMark) {
  const std::string text = "# Ours\ngrafana read fedcba9876543210\n";
  const std::string marked = kByteOrderMark + text;
  EXPECT_EQ(write_tokens(parse_tokens(marked).value(), marked), text);
  EXPECT_THAT(parse_tokens({"\xFF\xFE#\0", 4}).status().ToString(), HasSubstr("not ASCII or UTF-8"));
}

}  // namespace
}  // namespace tidegate
