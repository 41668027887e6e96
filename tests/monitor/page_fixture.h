#pragma once

#include "monitor/browser.h"
#include "monitor/watched_cluster.h"

namespace tidegate::monitor {

class StatusPage : public WatchedCluster {
 protected:
  testing::AssertionResult holds(const std::string& condition) {
    if (wait_until(kPatience, [&] { return browser.evaluate(condition) == true; }))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << browser.evaluate("document.body.innerText");
  }

  testing::AssertionResult shows(const std::string& text) {
    return holds("document.body.innerText.includes(" + nlohmann::json(text).dump() + ")");
  }

  testing::AssertionResult reads(const std::string& selector, const std::string& pattern) {
    return holds("/" + pattern + "/.test(document.querySelector('" + selector + "').textContent)");
  }

  void sign_in(const std::string& link = "", std::size_t replica = 0) {
    browser.open(cluster->manifest().allocators[replica].admin + "/" + link);
    ASSERT_TRUE(shows("Sign in"));
    browser.type_and_enter("#token", cluster->manifest().token);
    ASSERT_TRUE(shows("Busiest groups"));
  }

  void add_neighbour() {
    GroupDefinition group = group_with_cap(Rate{10'000'000});
    group.name = "globex";
    group.members = {parse_prefix("100.64.1.0/24").value()};
    ASSERT_TRUE(cluster->wait_until_settled(api->put_group(group).value(), kPatience).ok());
  }

  void TearDown() override {
    EXPECT_THAT(browser.faults(), testing::IsEmpty());
    WatchedCluster::TearDown();
  }

  ScratchDir profile;
  Browser browser{profile.path()};
};

}  // namespace tidegate::monitor
