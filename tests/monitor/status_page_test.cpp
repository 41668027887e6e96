#include "monitor/browser.h"
#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using testing::IsEmpty;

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

  ScratchDir profile;
  Browser browser{profile.path()};
};

TEST_F(StatusPage, NeedsATokenAndThenFollowsTheRegion) {
  const std::array flows = {flow(0, 10), flow(1, 10)};
  browser.open(cluster->manifest().allocators[0].admin);
  ASSERT_TRUE(shows("Sign in"));
  browser.type_and_enter("#token", "wrong");
  ASSERT_TRUE(shows("not known"));
  EXPECT_EQ(browser.evaluate("document.body.textContent.includes('acme')"), false);

  browser.type_and_enter("#token", cluster->manifest().token);
  ASSERT_TRUE(shows("Healthy"));
  EXPECT_TRUE(shows("more than its cap"));
  EXPECT_TRUE(holds("document.querySelector('#busiest button').textContent == 'acme'"));
  EXPECT_TRUE(holds("document.querySelector('#rate-plot .cap-label').textContent == 'cap 10 Mbps'"));
  EXPECT_TRUE(holds("document.querySelectorAll('#slice-plot .slice').length == 2"));
  browser.evaluate(
      "window.curve = () => document.querySelector('.curve').getAttribute('points'); window.old = curve()");
  EXPECT_TRUE(holds("curve() != old"));

  ASSERT_TRUE(api->edit_group("acme", {.shadow = true}).ok());
  EXPECT_TRUE(holds(
      "['#busiest', '#group-name'].every((id) => document.querySelector(id).innerText.includes('shadow'))"));

  fault({"kill", "s1"});
  EXPECT_TRUE(shows("1 server without a lease"));
  EXPECT_TRUE(shows("Data is missing from s1"));

  browser.type_and_enter("#subject", "<b id=planted>x</b>");
  EXPECT_TRUE(shows("<b id=planted>"));
  EXPECT_EQ(browser.evaluate("document.getElementById('planted') == null"), true);

  EXPECT_EQ(
      browser.evaluate("performance.getEntriesByType('resource').every((r) => r.name.startsWith(origin))"),
      true);
  fault({"kill", "a0"});
  EXPECT_TRUE(shows("does not answer"));
  EXPECT_THAT(browser.faults(), IsEmpty());
}

}  // namespace
}  // namespace tidegate::monitor
